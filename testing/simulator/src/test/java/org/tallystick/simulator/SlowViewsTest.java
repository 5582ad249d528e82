package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.world.Milestone;

/** P8 when views are slow to start: no wait has a ceiling, and view changes do not feed themselves. */
class SlowViewsTest extends SevenMemberStory {
    private static final long LONG_ENOUGH = 600 * SECOND;
    private static final int PARTITIONS = 2_100;

    private void viewsTakeToStart(long micros) {
        exchange.network().delay(micros, (_, _, message) -> startsAView(message));
    }

    /** A delayed envelope holds up all later votes, so delaying those of other partitions would lengthen this one's round trips. */
    private static boolean startsAViewOf(Topic topic, PeerMessage message) {
        return message instanceof NewViews
                || (message instanceof Envelope envelope
                        && envelope.statements().stream()
                                .anyMatch(said -> said instanceof Statement.LockHeight left
                                        && left.partition() == topic.partitionId(0)));
    }

    private void assertAcknowledgedInTheEnd(Publication publication) {
        assertThat(exchange.reaches(publication::isAcknowledged, LONG_ENOUGH)).isTrue();
    }

    private void assertThatEachViewWasOnlyRenewedOnce() {
        assertThat(member(CUSTOMS).views().values()).containsOnly(7L);
        assertThat(exchange.count(Milestone.VIEW_CHANGE))
                .isEqualTo(member(CUSTOMS).views().size());
    }

    /** Its one partition is led by the south port. */
    private Topic topicWithACheckpointToCome() {
        Topic brief = topicOf("brief", 1, new Retention(16_000, Retention.UNLIMITED));
        exchange.runUntil(desk.publish(brief, 0, "old", 10)::isAcknowledged);
        assertThat(endsInACheckpoint(brief)).isFalse();
        return brief;
    }

    private boolean endsInACheckpoint(Topic topic) {
        return exchange.context()
                        .messageRecord()
                        .log(topic.partitionId(0))
                        .getLast()
                        .checkpoint()
                != null;
    }

    @Test
    void theTimeoutGrowsUntilAViewCanStart() {
        viewsTakeToStart(25 * SECOND);
        member(NORTH_PORT).cutPower();

        assertAcknowledgedInTheEnd(publish("release"));
    }

    /** Only the new view messages are slow, so no round trip shows the delay, and no leader falls silent. */
    @Test
    void theTimeoutGrowsUntilAViewThatInheritsALockCanStart() {
        exchange.network().delay(25 * SECOND, (_, _, message) -> message instanceof NewViews);
        Runnable mend = loseVotes(Phase.COMMIT, exchange.machines());
        Publication release = publish("release");
        exchange.runFor(SECOND / 10);
        member(NORTH_PORT).cutPower();
        mend.run();

        assertAcknowledgedInTheEnd(release);
    }

    @Test
    void aLeaderIsGivenLongerForACheckpointUntilItsViewCanStart() {
        Topic brief = topicWithACheckpointToCome();
        viewsTakeToStart(20 * SECOND);
        member(SOUTH_PORT).cutPower();

        assertThat(exchange.reaches(() -> endsInACheckpoint(brief), LONG_ENOUGH))
                .isTrue();
    }

    /** A round trip takes 3 s, so a slice may wait 18 s. The margin that this topic allows for clocks is only 11 s. */
    @Test
    void aLeaderIsGivenAsLongForACheckpointAsRoundTripsShowThatItNeeds() {
        Topic brief = topicWithACheckpointToCome();
        // A batch whose certificate the cut took would be work of its own, and start the leader's time before the
        // checkpoint.
        exchange.runFor(SECOND);
        exchange.cutPowerEverywhere();
        exchange.network().delay(3 * SECOND / 2, (_, _, message) -> !startsAViewOf(brief, message));
        exchange.network().delay(12 * SECOND, (_, _, message) -> startsAViewOf(brief, message));
        exchange.startAll();

        assertThat(exchange.reaches(() -> endsInACheckpoint(brief), LONG_ENOUGH))
                .isTrue();
        assertThat(exchange.leaderOf(brief.partitionId(0))).isEqualTo(SOUTH_PORT);
        assertThat(member(CUSTOMS).views()).containsEntry(brief.partitionId(0), 7L);
        assertThatEachViewWasOnlyRenewedOnce();
    }

    /** Every checkpoint arrives too late for its date to be accepted, and the view in which it is proposed is then stuck. */
    @Test
    void checkpointsThatAreAllRefusedDoNotKeepRecordsOut() {
        Topic brief = topicWithACheckpointToCome();
        exchange.network().delay(4 * SECOND, (_, _, _) -> true);
        exchange.runFor(20 * SECOND);

        assertAcknowledgedInTheEnd(desk.publish(brief, 0, "new", 10));
        assertHappened(Milestone.VIEW_CHANGE);
    }

    @Test
    void slowNodesWithThousandsOfBusyPartitionsGetOverAPowerCut() {
        Topic wide = topicOf("wide", PARTITIONS);
        List<PublisherApp> desks = IntStream.range(0, 70)
                .mapToObj(i -> exchange.publisherAt(i % 7, true))
                .toList();
        exchange.cutPowerEverywhere();
        exchange.startAll();
        exchange.network().slowDownReceivers(SlowViewsTest::microsToTakeIn);
        long startedAt = nowMicros();

        for (int i = 0; i < PARTITIONS; i++) {
            desks.get(i % desks.size()).publish(wide, i, "trade " + i, 10);
        }
        exchange.runUntilAppsAreDone();

        assertThat(nowMicros() - startedAt).as("twice what the messages cost").isLessThan(30 * SECOND);
        assertThat(exchange.count(Milestone.VIEW_CHANGE))
                .as("about one for each partition")
                .isBetween((long) PARTITIONS, PARTITIONS * 11L / 10);
    }

    @Test
    void afterAPowerCutNoLeaderIsReplacedThoughNewViewsTakeFiveSeconds() {
        Topic wide = topicOf("wide", 35);
        exchange.cutPowerEverywhere();
        exchange.network().delay(5 * SECOND, (_, _, message) -> message instanceof NewViews);
        exchange.startAll();

        assertThatLeadersAreSparedOnlyWhileViewsAreRenewed(wide);
    }

    /** Each delayed envelope holds up its whole lane. So only the first are delayed, or the views would take far longer than that. */
    @Test
    void afterAPowerCutNoLeaderIsReplacedThoughLockHeightsTakeFiveSeconds() {
        Topic wide = topicOf("wide", 35);
        exchange.cutPowerEverywhere();
        long slowUntil = nowMicros() + 5 * SECOND;
        exchange.network().delay(5 * SECOND, (_, _, message) -> startsAView(message) && nowMicros() < slowUntil);
        exchange.startAll();

        assertThatLeadersAreSparedOnlyWhileViewsAreRenewed(wide);
    }

    @Test
    void afterAPowerCutNoLeaderIsReplacedThoughViewsWithLocksTakeFiveSecondsToStart() {
        Topic wide = topicOf("wide", 35);
        // The desk's first message waits for a quorum's answers, which must not come out of the time for locking.
        exchange.runUntil(desk.publish(wide, 0, "first", 10)::isAcknowledged);
        Runnable mend = loseVotes(Phase.COMMIT, exchange.machines());
        IntStream.range(0, 35).forEach(i -> desk.publish(wide, i, "locked " + i, 10));
        exchange.runFor(SECOND / 10);
        exchange.cutPowerEverywhere();
        mend.run();
        exchange.network().delay(5 * SECOND, (_, _, message) -> message instanceof NewViews);
        Set<NewViews> starts = messagesFrom(CUSTOMS, NewViews.class);
        exchange.startAll();

        assertThatLeadersAreSparedOnlyWhileViewsAreRenewed(wide);
        assertThat(starts).isNotEmpty();
    }

    private void assertThatLeadersAreSparedOnlyWhileViewsAreRenewed(Topic wide) {
        for (int i = 0; i < wide.partitionCount(); i++) {
            // A publisher of its own, as one that has met slow answers holds its messages back.
            exchange.publisherAt(i % 7, true).publish(wide, i, "trade " + i, 10);
            if (i % 7 == 6) {
                exchange.runUntilAppsAreDone();
            }
        }
        assertThat(member(CUSTOMS).views().values()).allMatch(view -> view > 0 && view % 7 == 0);

        exchange.runFor(3 * SECOND);
        // Its view has been renewed with the others, so it must be late in another way.
        exchange.network()
                .delay(5 * SECOND, (from, _, message) -> from.member() == NORTH_PORT && message instanceof Proposal);
        publish("after the renewals");
        exchange.runFor(3 * SECOND);
        assertThat(exchange.leaderOf(RELEASES)).isNotEqualTo(NORTH_PORT);
    }

    @Test
    void aLeaderThatIsLateWithItsRenewalsLosesThosePartitionsAndNobodyElseIsAccused() {
        Topic wide = topicOf("wide", 70);
        exchange.cutPowerEverywhere();
        exchange.network().block((from, _, message) -> from.member() == NORTH_PORT && message instanceof Envelope);
        exchange.startAll();
        Set<Heartbeat> heartbeats = messagesFrom(CUSTOMS, Heartbeat.class);
        IntPredicate isItsOwn = i -> exchange.leaderOf(wide.partitionId(i)) == NORTH_PORT;
        List<Integer> late = IntStream.range(0, wide.partitionCount())
                .filter(isItsOwn)
                .boxed()
                .toList();
        int[] prompt = IntStream.range(0, wide.partitionCount())
                .filter(isItsOwn.negate())
                .limit(10)
                .toArray();
        exchange.runFor(2 * SECOND);

        late.forEach(i -> exchange.publisherAt(CUSTOMS, true).publish(wide, i, "late " + i, 10));
        exchange.runFor(3 * SECOND);
        assertThat(late).hasSize(10).noneMatch(isItsOwn::test);
        for (int i : prompt) {
            desk.publish(wide, i, "prompt " + i, 10);
            exchange.runFor(3 * SECOND);
        }

        assertThat(heartbeats).allMatch(heartbeat -> (heartbeat.opinion().accused() & ~(1L << NORTH_PORT)) == 0);
    }

    /** A cold node on a fraction of a core. */
    private static long microsToTakeIn(PeerMessage message) {
        return switch (message) {
            case Envelope envelope -> 400L * envelope.statements().size();
            case NewViews starts -> 2_000L * starts.views().size();
            default -> 100;
        };
    }
}
