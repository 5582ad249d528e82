package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Group 0 is recovered from backups that lack one decision, and without the copies of group 1. */
class FollowerOnALostBranchTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();
    private static final Retention BRIEF = new Retention(20_000, Retention.UNLIMITED);

    private MemoryExchange exchange = new MemoryExchange(2);

    /** The new log has two batches more than the backups, so the lost branch is shorter, as long, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void theNodesThatHoldLostDecisionsSaySoAndLogNothingOfAnAppThatHasBeenRevokedSince(int lostBatches) {
        lose(lostBatches);
        decide(new Revoke("member-0", "desk", null));

        assertThat(isLogged(GROUP, "desk")).isFalse();
        assertThat(exchange.nodes(GROUP, ALL))
                .allMatch(node -> node.replica.gauges().partitionsOnALostBranch() == 1);
        assertThat(exchange.node(GROUP, 0).replica.status().voters()).isZero();
    }

    /** The leader and one more hear no parent, so they do what two liars would. */
    @Test
    void norDoTheyVoteForItsMessages() {
        lose(1, _ -> true, _ -> false);
        int leader =
                LeaderSchedule.leader(PARTITION, exchange.node(GROUP, 0).replica.viewOf(PARTITION), MEMBERS);
        exchange.hearsParent = node -> node.member != leader && node.member != (leader + 1) % MEMBERS;
        decide(new Revoke("member-0", "desk", null));

        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
        exchange.node(GROUP, leader).submit(message);
        exchange.runFor(2 * SECOND);

        assertThat(exchange.node(GROUP, leader).timesLogged(message)).isZero();
    }

    @Test
    void norDoesAGroupThatFollowsThem() {
        exchange = new MemoryExchange(6);
        IntStream.of(2, 3, 4).forEach(group -> exchange.nodes(group, ALL).forEach(node -> node.isUp = false));
        lose(1);
        decide(new Revoke("member-0", "desk", null));

        assertThat(isLogged(5, "desk")).isFalse();
    }

    @Test
    void theyDoNotTrimByARetentionThatHasBeenLengthenedSince() {
        lose(12);
        MissedDecisionsTest.decide(exchange, new SetRetention("kept", Retention.DEFAULT));
        exchange.runFor(40 * SECOND);

        assertThat(exchange.node(GROUP, 0).log(PARTITION).stream().flatMap(range -> range.batches().stream()))
                .noneMatch(batch ->
                        batch.checkpoint() != null && batch.checkpoint().start().height() > 0);
    }

    @Test
    void thoseThatNeverHadItGoOnThoughEveryParentShowsItToThem() {
        CertifiedRange lost = lose(6, _ -> false, _ -> true);
        decide(new Revoke("member-0", "desk", null));
        Node follower = exchange.node(GROUP, 0);

        var rival = new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(lost));
        ALL.forEach(parent -> follower.hearFromParent(parent, rival));
        exchange.runFor(SECOND);

        assertThat(follower.height(LOG)).isEqualTo(exchange.node(0, 0).height(LOG));
        assertThat(follower.replica.gauges().partitionsOnALostBranch()).isZero();
        assertThat(isLogged(GROUP, "another-desk")).isTrue();
    }

    @Test
    void twoParentsAloneStopNoNode() {
        lose(1, _ -> true, _ -> false);
        decide(new Revoke("member-0", "desk", null));
        Node follower = exchange.node(GROUP, 0);

        var rival = new HistoryReply(
                HistoryQuery.Purpose.CATCH_UP,
                0,
                List.of(exchange.node(0, 0).log(LOG).get((int) follower.height(LOG))));
        List.of(5, 6, 5).forEach(parent -> follower.hearFromParent(parent, rival));
        exchange.runFor(SECOND);
        assertThat(follower.replica.gauges().partitionsOnALostBranch()).isZero();

        follower.hearFromParent(4, rival);
        exchange.runFor(SECOND);
        assertThat(follower.replica.gauges().partitionsOnALostBranch()).isOne();
    }

    @Test
    void theGroupGoesOnOnceItsNodesAreRebuilt() {
        lose(2);
        decide(new Revoke("member-0", "desk", null));
        rebuild();

        assertThat(exchange.nodes(GROUP, ALL)).allMatch(Node::votesEverywhere);
        assertThat(isLogged(GROUP, "desk")).isFalse();
        assertThat(isLogged(GROUP, "another-desk")).isTrue();
    }

    @Test
    @KnownBug("NEW-CORE-60")
    void evenIfATopicIsCreatedFirst() {
        lose(2);
        exchange.govern(new CreateTopic("new", 2, Retention.DEFAULT, false, 2));
        rebuild();

        exchange.runUntil(() -> exchange.nodes(GROUP, ALL).stream().allMatch(Node::votesEverywhere));
    }

    @Test
    void theyStayHaltedAfterARestartWhileTheirParentIsOutOfReach() {
        lose(1);
        decide(new Revoke("member-0", "desk", null));
        exchange.hearsParent = _ -> false;
        for (int member : ALL) {
            exchange.start(GROUP, member, exchange.node(GROUP, member).journal());
        }
        exchange.runFor(5 * SECOND);

        assertThat(isLogged(GROUP, "desk")).isFalse();
    }

    private void rebuild() {
        for (int member : ALL) {
            exchange.start(GROUP, member, List.of());
            exchange.runFor(5 * SECOND);
        }
    }

    private boolean isLogged(int group, String app) {
        Submission message = exchange.slice(group, group + 1, exchange.app(0, app), 0, 0, new byte[1]);
        exchange.node(group, 0).submit(message);
        exchange.runFor(2 * SECOND);
        return exchange.node(group, 0).timesLogged(message) > 0;
    }

    private void decide(Change change) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(change));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        exchange.runFor(4 * SECOND);
    }

    private void lose(int batches) {
        lose(batches, _ -> true, _ -> true);
    }

    /** Returns the last lost batch. */
    private CertifiedRange lose(int batches, Predicate<Node> hearsTheLostLog, Predicate<Node> hearsTheNewLog) {
        int groups = exchange.roster.groups().size();
        exchange.govern(new CreateTopic("kept", groups, BRIEF, false, groups));
        assertThat(isLogged(GROUP, "early-desk")).isTrue();
        List<List<JournalRecord>> backups =
                exchange.nodes(0, ALL).stream().map(Node::journal).toList();
        var bases = new RecoveryBases(
                1,
                List.of(RecoveryBases.Base.of(
                        exchange.node(0, 0).log(LOG).getLast().certificate().leaf())));
        exchange.hearsParent = hearsTheLostLog;
        for (int i = 0; i < batches; i++) {
            var motion = new Motion(0, i, Retention.UNLIMITED, "", List.of(new Revoke("member-0", "lost-" + i, null)));
            exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        }
        CertifiedRange lost = exchange.node(0, 0).log(LOG).getLast();

        for (int member : ALL) {
            long counter = Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
            var journal = new ArrayList<>(backups.get(member));
            journal.add(exchange.enacted(0, counter, bases));
            journal.add(new JournalRecord.Counter(counter));
            journal.add(new JournalRecord.Amnesia(false));
            exchange.start(0, member, journal);
        }
        exchange.hearsParent = hearsTheNewLog;
        exchange.runUntil(() -> exchange.nodes(0, ALL).stream().allMatch(Node::votesEverywhere));
        exchange.runFor(SECOND);
        return lost;
    }
}
