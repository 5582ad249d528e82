package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * Three members have changed their node keys, each change is complete, and the retired keys have leaked, as they may. A recovery then
 * loses a partition's rekey checkpoints. With their own keys two liars hold five, which must count for nothing in its views (P6, P8).
 */
class LostRekeyCheckpointTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final long PLACED_AT = 2;
    private static final int LYING_LEADER = 2;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final List<Integer> HONEST = List.of(0, 1, 3, 4, 5);
    private static final long FIRST_VIEW = LeaderSchedule.firstViewOf(1, MEMBERS);

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Roster founding = exchange.roster;
    private final ChainHead genesis = ChainHead.genesis(exchange.roster.exchange(), PARTITION);
    private final Map<Integer, SigningKey> heldKeys = new TreeMap<>();

    LostRekeyCheckpointTest() throws InvalidProofException {
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        LIARS.forEach(liar -> heldKeys.put(liar, exchange.signingKeyOf(GROUP, liar)));
        for (int member : List.of(0, 1, 3)) {
            heldKeys.put(member, exchange.rotate(GROUP, member));
            exchange.runUntil(() -> exchange.nodes(GROUP, HONEST).stream()
                    .allMatch(node -> node.height(PARTITION) == exchange.roster.epoch()));
        }
        recoverFromEmptyDisks();
    }

    @Test
    void theirLockPutsNoForgedMessageInTheLog() {
        Slice model = message().slice();
        Records records = Records.of(List.of(new byte[] {9}));
        var header = new SliceHeader(model.header().publisher(), PARTITION, 0, 0, 1, records.root());
        Batch forged = Batch.after(
                genesis,
                GROUP,
                0,
                exchange.wallMillis(),
                PLACED_AT,
                List.of(new Slice(header, model.authorship(), records)));
        Leaf leaf = Leaf.of(FIRST_VIEW + MEMBERS, forged);
        var bundle = new Bundle(List.of(leaf));
        List<SignedVote> votes =
                signedWithAllHeldKeys(new Statement.Vote(Phase.PREPARE, bundle.id(), LeafSet.ALL)).stream()
                        .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                        .toList();
        var lock = new LockChain(new QuorumProof(Phase.PREPARE, leaf, bundle.pathOf(0), votes), List.of(forged));
        HONEST.forEach(member -> liar().deliver(member, lock));

        exchange.runUntil(() -> home().height(PARTITION) > 0);
        assertThat(home().log(PARTITION).stream().flatMap(range -> range.batches().stream()))
                .as("the batches that are certified")
                .noneMatch(forged::isSameAs);
    }

    @Test
    void theirNewViewDoesNotSilenceThePartition() {
        long view = LeaderSchedule.firstViewOf(LeaderSchedule.MAX_RECOVERY, MEMBERS);
        var empty = new Leaf(PARTITION, 0, 0, genesis.hash());
        var change = new Statement.ViewChange(view, empty, List.of());
        List<Signed<Statement.ViewChange>> changes = signedWithAllHeldKeys(change).stream()
                .map(envelope -> new Signed<>(change, envelope.proofOf(0)))
                .toList();
        HONEST.forEach(
                member -> liar().deliver(member, new NewViews(List.of(new NewView(view, empty, null, changes)))));

        Submission message = message();
        home().submit(message);
        exchange.runUntil(() -> home().timesLogged(message) == 1);
    }

    /** The journals get what enacting adds to them. The liar leads the partition, and is in no hurry to make its checkpoint. */
    private void recoverFromEmptyDisks() throws InvalidProofException {
        var planner = new RecoveryPlanner(exchange.roster, GROUP, 1);
        for (int member = 0; member < MEMBERS; member++) {
            var report = new NodeReport(GROUP, member, 1, counterOf(member), List.of(), RecoveryBases.NONE);
            planner.addReport(
                    member, report.signedBy(exchange.signingKeyOf(GROUP, member), exchange.roster.exchange()));
        }
        RecoveryBases bases = planner.plan().bases();
        exchange.network = (from, _, message) ->
                from.seat.groupId() != GROUP || !LIARS.contains(from.member) || !(message instanceof Proposal);
        IntStream.range(0, MEMBERS)
                .forEach(member -> exchange.start(
                        GROUP,
                        member,
                        List.of(
                                exchange.enacted(GROUP, counterOf(member), bases),
                                new JournalRecord.Counter(counterOf(member)))));
        exchange.runFor(2 * SECOND);
        assertThat(exchange.nodes(GROUP, HONEST))
                .allMatch(node -> node.votesEverywhere() && node.height(PARTITION) == 0);
    }

    private long counterOf(int member) {
        return Statement.Progress.counterAt(exchange.roster.keyNumber(GROUP, member), exchange.wallMillis() + 1);
    }

    private List<Envelope> signedWithAllHeldKeys(Statement statement) {
        return heldKeys.entrySet().stream()
                .map(held -> Envelope.sign(founding, GROUP, held.getKey(), held.getValue(), List.of(statement)))
                .toList();
    }

    private Node liar() {
        return exchange.node(GROUP, LYING_LEADER);
    }

    private Node home() {
        return exchange.node(GROUP, 0);
    }

    private Submission message() {
        return exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
    }
}
