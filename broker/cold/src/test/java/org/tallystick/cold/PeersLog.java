package org.tallystick.cold;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;

/** One partition of an exchange of four, with real certificates, in the store of a peer that keeps all of it. */
final class PeersLog implements AutoCloseable {
    static final int PARTITION = 1;
    private static final int PUBLISHERS = 86;

    final Store store;
    final ChainHead genesis;
    final List<Batch> batches = new ArrayList<>();
    long clockMillis = 1_800_000_000_000L;
    final List<List<JournalRecord>> flushes = new ArrayList<>();
    long view;

    private final Random random = new Random(1);
    private final List<PrivateKeys> nodeKeys =
            Stream.generate(() -> PrivateKeys.generate(random)).limit(4).toList();
    private final List<Credential> apps = new ArrayList<>();
    private final long[] nextSequences = new long[PUBLISHERS];
    private final SequenceTable rows = new SequenceTable(List.of());
    private final Roster roster;
    private final LogSummary summary;

    PeersLog(Path folder) {
        var address = new Address("localhost", 1);
        roster = Roster.founding(
                "harbour",
                IntStream.range(0, 4)
                        .mapToObj(i -> new Member(
                                "member-" + i, SigningKey.generate(random).verifyingKey()))
                        .toList(),
                List.of(new Group(nodeKeys.stream()
                        .map(keys -> new NodeEntry(keys.publicKeys(), address, address))
                        .toList())));
        for (int i = 0; i < PUBLISHERS; i++) {
            apps.add(new Credential(
                    new AppId(i % 4, "app-" + i, PrivateKeys.generate(random).publicKeys()), signature()));
        }
        genesis = ChainHead.genesis(roster.exchange(), PARTITION);
        summary = LogSummary.empty(genesis);
        store = DataFolder.open(folder, new Seat(roster, 0, 0), _ -> {});
    }

    ChainHead head() {
        return batches.isEmpty() ? genesis : batches.getLast().head();
    }

    /** So many batches of one message each, with a certificate for each hundred. */
    void publish(int count, int payloadBytes) {
        for (int left = count; left > 0; left -= 100) {
            certify(Stream.generate(() -> add(message(payloadBytes)))
                    .limit(Math.min(left, 100))
                    .toList());
        }
    }

    void checkpoint(Retention retention) {
        Checkpoint checkpoint = summary.checkpointAt(clockMillis, head(), rows, retention, RowRemoval.NONE);
        certify(List.of(add(Batch.checkpointAfter(head(), 0, 0, clockMillis, 0, checkpoint))));
    }

    private Batch message(int payloadBytes) {
        int app = random.nextInt(PUBLISHERS);
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        Records records = Records.of(List.of(payload));
        var header = new SliceHeader(
                new PublisherId(apps.get(app).app(), 7), PARTITION, 1, nextSequences[app]++, 1, records.root());
        var authorship = new Authorship(
                new MerklePath(0, 1, List.of()), signature(), apps.get(app).issuerSignature());
        clockMillis += random.nextInt(5);
        return Batch.after(head(), 0, 0, clockMillis, 0, List.of(new Slice(header, authorship, records)))
                .atLevel(batches.size() < 3 ? FormatLevel.FIRST : FormatLevel.SECOND);
    }

    private Batch add(Batch batch) {
        batches.add(batch);
        summary.add(batch);
        rows.add(batch);
        return batch;
    }

    private void certify(List<Batch> range) {
        var records = new ArrayList<JournalRecord>();
        range.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(certificateOf(range.getLast(), 3)));
        append(records);
    }

    private void append(List<JournalRecord> records) {
        flushes.add(records);
        store.appendAndSync(records);
    }

    /** It keeps the log as it is now. */
    void recover() {
        var bases = new RecoveryBases(1, List.of(RecoveryBases.Base.of(Leaf.of(view, batches.getLast()))));
        append(List.of(new JournalRecord.RecoveryStatus(0, 0, bases)));
        view = LeaderSchedule.firstViewOf(1, 4);
    }

    /** Others recover from backups that hold only the first batch. */
    void beLeftAstrayBy(int recovery) {
        var bases = new RecoveryBases(recovery, List.of(RecoveryBases.Base.of(Leaf.of(0, batches.getFirst()))));
        append(List.of(new JournalRecord.RecoveryStatus(0, 0, bases)));
    }

    QuorumProof certificateOf(Batch batch, int signers) {
        var bundle = new Bundle(List.of(Leaf.of(view, batch)));
        List<Statement> attest = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = IntStream.range(0, signers)
                .mapToObj(member ->
                        Envelope.sign(roster, 0, member, nodeKeys.get(member).signing(), attest))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes);
    }

    private Signature signature() {
        byte[] bytes = new byte[Signature.BYTES];
        random.nextBytes(bytes);
        return new Signature(bytes);
    }

    Seat seat() {
        return new Seat(roster, 0, 0);
    }

    @Override
    public void close() {
        store.close();
    }
}
