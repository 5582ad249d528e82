package org.tallystick.faults.lies;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.node.SwitchedHost;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** Seven members and one app, with no processes: enough to make true messages and to judge false ones. */
public final class TestMembers {
    final Roster roster;
    private final Path folder;
    private final ExchangeFolder files;
    private final List<PrivateKeys> nodeKeys;
    private final PrivateKeys appKeys;
    private final Credential credential;

    public TestMembers(Path folder) {
        files = Founding.onLoopback(folder, 7);
        var app = files.issue(0, "desk");
        this.folder = folder;
        roster = files.roster();
        nodeKeys = IntStream.range(0, 7)
                .mapToObj(member -> KeyFile.read(files.keyFile(member)))
                .toList();
        appKeys = app.keys();
        credential = app.credential();
    }

    /** {@code member}, telling this lie together with members 1 and 6. */
    Liar liar(int member, Fault fault) throws IOException {
        return new Liar(host(member, fault));
    }

    public SwitchedHost host(int member, Fault fault) throws IOException {
        FaultSwitches switches = switchesOf(member);
        switches.set(fault, BitSet.valueOf(new long[] {1 << 1 | 1 << 6}), 0);
        return new SwitchedHost(
                new Seat(roster, 0, member),
                nodeKeys.stream().map(PrivateKeys::signing).toList(),
                files.authority(member),
                switches);
    }

    public FaultSwitches switchesOf(int member) throws IOException {
        return new FaultSwitches(folder.resolve("switches-" + member));
    }

    Inspector inspector(int member) {
        return new Inspector(
                new Seat(roster, 0, member),
                new Seat(roster, 0, member)::roster,
                nodeKeys.get(member).agreement(),
                new SignatureCache(100),
                () -> 0);
    }

    Verifier verifier() {
        return new Verifier(roster, new SignatureCache(100));
    }

    /** The next batch, with a slice from each of two publishers. */
    Batch batchAfter(ChainHead head) {
        List<Slice> slices = List.of(slice(head, 0), slice(head, 1));
        return Batch.after(head, 0, 0, 1_000, 0, slices);
    }

    public Batch firstBatch(int partition) {
        return batchAfter(ChainHead.genesis(roster.exchange(), partition));
    }

    Proposal proposal(Batch batch) {
        var authenticator = new Authenticator(new byte[0]);
        return new Proposal(List.of(new Proposal.Entry(0, batch, List.of(authenticator, authenticator))));
    }

    Envelope envelope(int member, Statement statement) {
        return Envelope.sign(roster, 0, member, nodeKeys.get(member).signing(), List.of(statement));
    }

    CertifiedRange certified(List<Batch> batches) {
        var bundle = new Bundle(List.of(Leaf.of(0, batches.getLast())));
        var attestation = new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL);
        List<SignedVote> votes = IntStream.range(0, 5)
                .mapToObj(member -> new SignedVote(
                        LeafSet.ALL, envelope(member, attestation).proofOf(0)))
                .toList();
        return new CertifiedRange(batches, new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes));
    }

    /** The true state of a partition whose only batch is trimmed. */
    LogStart trimmedThrough(Batch first) {
        var history = new Accumulator();
        history.append(first.hash(), _ -> {});
        List<SequenceEntry> entries = first.slices().stream()
                .map(slice -> new SequenceEntry(slice.header().publisher(), 0, 1))
                .toList();
        var state = new Snapshot(
                first.head(), first.sizeBytes(), history.root(), entries.size(), new SequenceTable(entries).root());
        Batch checkpoint =
                Batch.checkpointAfter(first.head(), 0, 0, 2_000, 0, new Checkpoint(state, state, Retention.DEFAULT));
        return new LogStart(CertifiedCheckpoint.of(certified(List.of(checkpoint)), 0), history, entries);
    }

    private Slice slice(ChainHead head, int instance) {
        Records records = Records.of(List.of(("release " + instance).getBytes(StandardCharsets.UTF_8)));
        var header = new SliceHeader(
                new PublisherId(credential.app(), instance), head.partition(), 0, head.height(), 1, records.root());
        return new Slice(
                header,
                Authorship.sign(roster.exchange(), credential, appKeys.signing(), List.of(header))
                        .getFirst(),
                records);
    }
}
