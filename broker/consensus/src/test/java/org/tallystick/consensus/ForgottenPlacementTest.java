package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * In a group that follows the governance log, a node that loses its disk learns from its peers which partitions it may have voted in.
 * So no honest peer on whose word it voted may lose that placement, and still say that it remembers. The node would prepare a rival of
 * what it forgot, which is evidence against it, and with two liars a fork (P2, P7).
 */
class ForgottenPlacementTest {
    private static final int GROUP = 1;
    private static final int OLD_PARTITION = 2;
    private static final int NEW_PARTITION = 4;

    private static final int LYING_LEADER = 4;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final int VICTIM = 0;
    private static final int WITNESS = 1;
    private static final int RESTORED = 2;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Set<Integer> informed = new HashSet<>(ALL);
    private final List<Leaf> prepared = new ArrayList<>();
    private final List<List<JournalRecord>> backups;

    ForgottenPlacementTest() {
        exchange.hearsParent = node -> informed.contains(node.member);
        exchange.network = (from, to, message) -> from.seat.groupId() != GROUP
                || informed.contains(to)
                || !(message instanceof HistoryReply reply
                        && reply.ranges().stream()
                                .anyMatch(range -> range.partition() == Catalog.GOVERNANCE_PARTITION));
        exchange.govern(new CreateTopic("old", 2, Retention.DEFAULT, false, 2));
        victim().submit(message(OLD_PARTITION, "early"));
        exchange.runFor(SECOND);
        backups = exchange.nodes(GROUP, ALL).stream().map(Node::journal).toList();
    }

    /** The restored member has cast no vote since its backup. All that it has said since is how much of the governance log it has. */
    @Test
    void aPeerThatWentBackToABackupIsNoWitness() {
        informed.retainAll(List.of(VICTIM, WITNESS, RESTORED, LYING_LEADER, 6));
        exchange.govern(new CreateTopic("new", 2, Retention.DEFAULT, false, 2));
        proposeToTheVictim(0, "one-story");
        assertThat(prepared).hasSize(1);

        informed.retainAll(List.of(VICTIM, WITNESS));
        LIARS.forEach(liar -> exchange.startLiar(GROUP, liar, backups.get(liar)));
        exchange.start(GROUP, RESTORED, backups.get(RESTORED));
        exchange.runFor(10 * SECOND);

        wipeTheVictimAndProposeARival(0);
        assertThat(prepared).hasSize(1);
    }

    /** The victim runs on, and hears of the recovery from its peers. The recovery has excused their loss of the governance log. */
    @Test
    void aQuorumThatHadThePlacementBeforeARecoveryNoLongerCounts() {
        exchange.govern(new CreateTopic("new", 2, Retention.DEFAULT, false, 2));
        informed.retainAll(List.of(VICTIM, WITNESS));
        long counter = Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
        var bases = new RecoveryBases(
                1,
                List.of(RecoveryBases.Base.of(
                        victim().log(OLD_PARTITION).getLast().certificate().leaf())));
        for (int reporter : ALL.subList(WITNESS + 1, MEMBERS)) {
            var journal = new ArrayList<>(backups.get(reporter));
            journal.add(exchange.enacted(GROUP, counter, bases));
            journal.add(new JournalRecord.Counter(counter));
            exchange.start(GROUP, reporter, journal);
        }
        exchange.runFor(3 * SECOND);
        long firstView = LeaderSchedule.firstViewOf(bases.number(), MEMBERS);
        assertThat(victim().replica.viewOf(NEW_PARTITION)).isEqualTo(firstView);
        proposeToTheVictim(firstView, "one-story");

        wipeTheVictimAndProposeARival(firstView);
        assertThat(prepared).hasSize(1);
    }

    private void wipeTheVictimAndProposeARival(long view) {
        informed.remove(VICTIM);
        exchange.start(GROUP, VICTIM, List.of());
        learnOnlyTheOldTopic();
        exchange.runFor(10 * SECOND);
        informed.addAll(ALL);
        exchange.runFor(SECOND);
        proposeToTheVictim(view, "another-story");
        exchange.runUntil(() -> exchange.nodes(GROUP, ALL).stream().allMatch(Node::votesEverywhere));
    }

    private void learnOnlyTheOldTopic() {
        // An empty node takes no governance from its peers in its first 3 s.
        exchange.runFor(4 * SECOND);
        Node liar = exchange.node(GROUP, LYING_LEADER);
        // It takes a range at once only from more than f of them.
        for (CertifiedRange range : liar.log(Catalog.GOVERNANCE_PARTITION)) {
            for (Node peer : exchange.nodes(GROUP, List.of(LYING_LEADER, LIARS.getLast(), RESTORED))) {
                peer.deliver(VICTIM, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(range)));
            }
            exchange.runFor(SECOND / 10);
        }
    }

    private void proposeToTheVictim(long view, String app) {
        Submission slice = message(NEW_PARTITION, app);
        Batch batch = Batch.after(
                ChainHead.genesis(exchange.roster.exchange(), NEW_PARTITION),
                GROUP,
                0,
                exchange.wallMillis(),
                victim().height(Catalog.GOVERNANCE_PARTITION),
                List.of(slice.slice()));
        exchange.node(GROUP, LYING_LEADER)
                .deliver(
                        VICTIM, new Proposal(List.of(new Proposal.Entry(view, batch, List.of(slice.authenticator())))));
        exchange.runFor(SECOND / 10);
        if (victim().journal().contains(new JournalRecord.Prepared(Leaf.of(view, batch)))) {
            prepared.add(Leaf.of(view, batch));
        }
    }

    private Node victim() {
        return exchange.node(GROUP, VICTIM);
    }

    private Submission message(int partition, String app) {
        return exchange.slice(GROUP, partition, exchange.app(0, app), 0, 0, new byte[1]);
    }
}
