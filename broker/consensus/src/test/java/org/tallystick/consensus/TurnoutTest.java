package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;

/** OUT-12: a member whose heartbeats arrive is not yet one to spare. */
class TurnoutTest {
    private static final long SECOND = 1_000_000;
    private static final int SICK = 3;

    private final MemoryGroup group = new MemoryGroup(4);
    private long sequence;

    TurnoutTest() {
        group.createPartitions(2);
        publishFor(5);
        assertOneIsToSpare();
    }

    @Test
    void aMemberThatGetsNoBatchesIsNotToSpareUntilItHasThemEvenIfAllFallsIdle() {
        dropOnTheWayToIt(message -> message instanceof Proposal || message instanceof HistoryReply);
        publishFor(6);
        assertNoneIsToSpare();

        group.runFor(60 * SECOND);
        assertNoneIsToSpare();

        dropOnTheWayToIt(_ -> false);
        group.runFor(30 * SECOND);
        assertOneIsToSpare();
    }

    @Test
    void oneMissedBatchIsEnough() {
        dropOnTheWayToIt(message -> message instanceof Proposal || message instanceof HistoryReply);
        group.submit(0, 0, sequence++, List.of(1), new byte[1]);
        group.runFor(6 * SECOND);

        assertNoneIsToSpare();
    }

    @Test
    void aMemberThatKeepsUpButWhoseVotesDoNotArriveIsNotToSpare() {
        group.hosts.get(SICK).reaches = (_, message) -> !(message instanceof Envelope);
        publishFor(6);
        assertThat(group.hosts.get(SICK).replica.gauges().partitionsFarBehind()).isZero();
        assertNoneIsToSpare();

        group.hosts.get(SICK).reaches = (_, _) -> true;
        publishFor(2);
        assertOneIsToSpare();
    }

    @Test
    void soundMembersNeverTrailHoweverSeldomAppsPublish() {
        for (int pauseTenths = 1; pauseTenths < 60; pauseTenths += 3) {
            group.submit(0, 0, sequence++, List.of(1), new byte[1]);
            for (int tenth = 0; tenth < pauseTenths; tenth++) {
                group.runFor(SECOND / 10);
                assertOneIsToSpare();
            }
        }
    }

    private void assertOneIsToSpare() {
        assertThat(group.hosts).allSatisfy(host -> {
            assertThat(host.replica.status().slowVoters()).isZero();
            assertThat(host.replica.status().hasLinksToSpare()).isTrue();
        });
    }

    private void assertNoneIsToSpare() {
        assertThat(group.hosts.subList(0, SICK)).allSatisfy(host -> {
            ReplicaStatus status = host.replica.status();
            assertThat(status.voters()).as("those that say that they vote").isEqualTo(4);
            assertThat(status.slowVoters()).isEqualTo(1);
            assertThat(status.hasLinksToSpare()).isFalse();
            assertThat(IntStream.range(0, 4).filter(host.replica.gauges()::isTrailing))
                    .containsExactly(SICK);
        });
    }

    private void dropOnTheWayToIt(Predicate<PeerMessage> isLost) {
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != SICK || !isLost.test(message));
    }

    private void publishFor(int seconds) {
        for (int i = 0; i < 4 * seconds; i++) {
            group.submit(0, 0, sequence++, List.of(1), new byte[1]);
            group.runFor(SECOND / 4);
        }
    }
}
