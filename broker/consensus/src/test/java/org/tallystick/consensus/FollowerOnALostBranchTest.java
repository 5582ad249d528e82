package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;

/** Group 0 is recovered from backups that lack one decision, and without the copies of group 1. */
class FollowerOnALostBranchTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();

    private final MemoryExchange exchange = new MemoryExchange(2);

    @Test
    void theNodesThatHoldThatDecisionSayThatTheyAreOnALostBranch() {
        loseADecisionAndRevokeTheDesk(true);

        assertThat(exchange.nodes(GROUP, ALL)).allMatch(node -> node.replica.partitionsOnALostBranch() == 1);
    }

    @Test
    void thoseThatNeverHadItDoNotThoughEveryParentShowsItToThem() {
        CertifiedRange lost = loseADecisionAndRevokeTheDesk(false);
        Node follower = exchange.node(GROUP, 0);

        var rival = new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(lost));
        ALL.forEach(parent -> follower.hearFromParent(parent, rival));
        exchange.runFor(SECOND);

        assertThat(follower.height(LOG)).isEqualTo(exchange.node(0, 0).height(LOG));
        assertThat(follower.replica.partitionsOnALostBranch()).isZero();
    }

    @Test
    @KnownBug("NEW-OPERATOR-17")
    void theyLogNothingOfAnAppThatHasBeenRevokedSince() {
        loseADecisionAndRevokeTheDesk(true);

        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
        exchange.node(GROUP, 0).submit(message);
        exchange.runFor(2 * SECOND);

        assertThat(exchange.node(GROUP, 0).timesLogged(message)).isZero();
    }

    /** Returns the last lost batch. That branch is the longer one, unless the followers have heard of it. */
    private CertifiedRange loseADecisionAndRevokeTheDesk(boolean followersHearOfIt) {
        exchange.govern(new CreateTopic("kept", 2, Retention.DEFAULT, false, 2));
        List<List<JournalRecord>> backups =
                exchange.nodes(0, ALL).stream().map(Node::journal).toList();
        var bases = new RecoveryBases(
                1,
                List.of(RecoveryBases.Base.of(
                        exchange.node(0, 0).log(LOG).getLast().certificate().leaf())));
        exchange.hearsParent = _ -> followersHearOfIt;
        for (int i = 0; i < (followersHearOfIt ? 1 : 3); i++) {
            exchange.govern(new CreateTopic("lost-" + i, 1, Retention.DEFAULT, false, 1));
        }
        CertifiedRange lost = exchange.node(0, 0).log(LOG).getLast();

        for (int member : ALL) {
            long counter = Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
            var journal = new ArrayList<>(backups.get(member));
            journal.add(new JournalRecord.RecoveryStatus(bases.number(), counter, bases));
            journal.add(new JournalRecord.Counter(counter));
            journal.add(new JournalRecord.Amnesia(false));
            exchange.start(0, member, journal);
        }
        exchange.hearsParent = _ -> true;
        exchange.runUntil(() -> exchange.nodes(0, ALL).stream().allMatch(Node::votesEverywhere));
        exchange.runFor(SECOND);
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new Revoke("member-0", "desk", null)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        exchange.runFor(10 * SECOND);
        return lost;
    }
}
