package org.tallystick.node.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** A folder lacks the first batch of a log, and its excuse is a checkpoint under node keys that have all been retired since. */
class FolderAuditTest {
    private static final int PARTITION = 1;
    private static final int MEMBERS = 4;
    private static final Address ADDRESS = new Address("node.example", 7000);

    private final Random random = new Random(1);
    private final List<PrivateKeys> retiredKeys = newKeys();
    private final List<PrivateKeys> keysInUse = newKeys();
    private final Roster founding = Roster.founding(
            "harbour",
            IntStream.range(0, MEMBERS)
                    .mapToObj(i -> new Member(
                            "member-" + i, SigningKey.generate(random).verifyingKey()))
                    .toList(),
            List.of(new Group(retiredKeys.stream().map(FolderAuditTest::entryOf).toList())));
    private final Roster latest = withAllKeysChanged();
    private final ChainHead genesis = ChainHead.genesis(founding.exchange(), PARTITION);
    private final ChainHead first = batchAfter(genesis, genesis, 0).head();

    @Test
    void aTrimThatTheLogItselfHoldsIsSound() {
        CertifiedRange trim = certified(batchAfter(first, first, 0), retiredKeys);

        AuditReport.Summary summary = audit(trim, logThrough(trim));

        assertThat(summary.problems()).isEmpty();
        assertThat(summary.inconclusiveLogs()).isZero();
    }

    @Test
    void aTrimThatThievesHaveMadeUpInPlaceOfAnotherBatchIsAProblem() {
        CertifiedRange keepsAll = certified(batchAfter(first, genesis, 0), retiredKeys);

        AuditReport.Summary summary = audit(certified(batchAfter(first, first, 0), retiredKeys), logThrough(keepsAll));

        assertThat(summary.problems()).singleElement().asString().contains("gone without proof", "retired keys");
    }

    @Test
    void oneThatTheyHavePutBeyondTheLogsEndIsNotConclusive() {
        CertifiedRange keepsAll = certified(batchAfter(first, genesis, 0), retiredKeys);
        ChainHead madeUp = batchAfter(keepsAll.last().head(), first, 0).head();

        AuditReport.Summary summary = audit(certified(batchAfter(madeUp, first, 0), retiredKeys), logThrough(keepsAll));

        assertThat(summary.problems()).isEmpty();
        assertThat(summary.inconclusiveLogs()).isEqualTo(1);
    }

    /** Heights 2 and 3. The keys in use vouch for both. */
    private List<CertifiedRange> logThrough(CertifiedRange second) {
        return List.of(second, certified(batchAfter(second.last().head(), genesis, MEMBERS), keysInUse));
    }

    private AuditReport.Summary audit(CertifiedRange trim, List<CertifiedRange> log) {
        var stored = (History) Proxy.newProxyInstance(
                History.class.getClassLoader(), new Class<?>[] {History.class}, (_, method, arguments) -> {
                    boolean isHeld = arguments[0].equals(PARTITION);
                    return switch (method.getName()) {
                        case "startHeight" -> isHeld ? 1L : 0L;
                        case "height" -> isHeld ? log.getLast().last().height() : 0L;
                        case "read" -> Optional.of(log.get(((Long) arguments[1]).intValue() - 1));
                        case "checkpoint" -> Optional.of(CertifiedCheckpoint.of(trim, 0));
                        default -> throw new UnsupportedOperationException(method.getName());
                    };
                });
        var report = new AuditReport();
        new FolderAudit(stored, latest, report).checkAll(0, List.of(PARTITION));
        return report.summary();
    }

    /** A checkpoint. Each change of keys took one height of the governance log. */
    private static Batch batchAfter(ChainHead parent, ChainHead trimPoint, int epoch) {
        var checkpoint = new Checkpoint(snapshotAt(parent), snapshotAt(trimPoint), Retention.DEFAULT);
        return Batch.checkpointAfter(parent, 0, epoch, 1_800_000_000_000L, epoch, checkpoint);
    }

    private static Snapshot snapshotAt(ChainHead head) {
        return new Snapshot(head, 0, Accumulator.EMPTY_ROOT, 0, Accumulator.EMPTY_ROOT);
    }

    private CertifiedRange certified(Batch batch, List<PrivateKeys> keys) {
        Roster roster = keys.equals(retiredKeys) ? founding : latest;
        Leaf leaf = Leaf.of(0, batch);
        var bundle = new Bundle(List.of(leaf));
        var envelope = new MerkleTree(List.of(MerkleTree.leafHash(Phase.ATTEST.statement(bundle.id(), LeafSet.ALL))));
        var votes = new ArrayList<SignedVote>();
        for (int signer = 0; signer < 3; signer++) {
            var signature =
                    keys.get(signer).signing().sign(StatementProof.message(roster, 0, signer, 1, envelope.root()));
            votes.add(new SignedVote(LeafSet.ALL, new StatementProof(signer, envelope.path(0), signature)));
        }
        return new CertifiedRange(List.of(batch), new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes));
    }

    private Roster withAllKeysChanged() {
        Roster roster = founding;
        for (int member = 0; member < MEMBERS; member++) {
            var nodes = List.of(new SeatChange.Node(0, entryOf(keysInUse.get(member))));
            var change = new SeatChange(member + 1, member, founding.members().get(member), true, nodes);
            roster = roster.with(new Amendment(change, member + 1, null));
        }
        return roster;
    }

    private List<PrivateKeys> newKeys() {
        return Stream.generate(() -> PrivateKeys.generate(random))
                .limit(MEMBERS)
                .toList();
    }

    private static NodeEntry entryOf(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), ADDRESS, ADDRESS);
    }
}
