package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.wire.Standing;

/** A member on a busy host keeps its partitions for as long as it can, and being late gives it no more to do. The times are simulated. */
class LateMemberTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LATE = 0;
    private static final int HOME = 3;
    private static final List<Integer> BUSY =
            IntStream.rangeClosed(1, MEMBERS).boxed().toList();

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host late = group.hosts.get(LATE);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final List<PeerMessage> sent = new ArrayList<>();
    private List<Integer> unread = List.of();
    private int submitsTo = HOME;
    private long waitMicros;
    private long hostTakesMicros;
    private long sequence;

    LateMemberTest() {
        group.createPartitions(MEMBERS);
        trade(SECOND);
        late.sends = sent::add;
    }

    /** Meanwhile the late member is told that the messages of some peers have waited in its inboxes. */
    private void trade(long micros) {
        for (long end = group.now + micros; group.now < end; group.runFor(40 * MILLISECOND)) {
            group.submit(submitsTo, 0, sequence++, BUSY, new byte[1]);
            late.busyUntil = group.now + hostTakesMicros;
            unread.forEach(peer -> late.replica.onWaited(peer, Lane.PROPOSALS, waitMicros));
        }
    }

    private void loseOneProposalWhileInboxesWait(Integer... peers) {
        unread = List.of(peers);
        waitMicros = SECOND;
        group.hosts.get(5).reaches = (to, message) -> to != LATE || !(message instanceof Proposal);
        trade(40 * MILLISECOND);
        group.hosts.get(5).reaches = (_, _) -> true;
    }

    private boolean isLevel() {
        return BUSY.stream().allMatch(partition -> late.height(partition) == home.height(partition));
    }

    @Test
    void itFetchesNothingThatMayBeInItsOwnInboxes() {
        loseOneProposalWhileInboxesWait(1, 2, 3);

        trade(1_800 * MILLISECOND);
        assertThat(sent).noneMatch(HistoryQuery.class::isInstance);

        trade(SECOND);
        assertThat(isLevel()).as("the wait has an end").isTrue();
    }

    @Test
    void twoLiarsThatFillTheirOwnInboxesDelayNoFetch() {
        loseOneProposalWhileInboxesWait(1, 2);

        trade(400 * MILLISECOND);

        assertThat(isLevel()).isTrue();
    }

    @Test
    void aBacklogThatCostsLessThanAChangeOfLeaderIsBorne() {
        hostTakesMicros = 25 * MILLISECOND;
        unread = List.of(1, 2, 3);
        waitMicros = 120 * MILLISECOND;

        trade(3 * SECOND);
        assertThat(sent).noneMatch(message -> message instanceof Heartbeat beat && !beat.fitToLead());

        waitMicros = 200 * MILLISECOND;
        trade(SECOND);
        assertThat(late.replica.standing()).isEqualTo(Standing.CATCHING_UP);

        waitMicros = 120 * MILLISECOND;
        trade(10 * SECOND);
        assertThat(late.replica.standing())
                .as("but it does not come back with one")
                .isEqualTo(Standing.CATCHING_UP);
    }

    @Test
    void itStaysAwayWhileItsHostIsBusyButAnswersClientsOnceTheQuorumNeedsIt() {
        hostTakesMicros = 35 * MILLISECOND;
        unread = List.of(1, 2, 3);
        waitMicros = SECOND;
        trade(SECOND);
        unread = List.of();
        sent.clear();

        trade(8 * SECOND);
        assertThat(sent).noneMatch(message -> message instanceof Heartbeat beat && beat.fitToLead());

        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        trade(3 * SECOND);
        assertThat(late.replica.standing()).isEqualTo(Standing.CURRENT);
    }

    /** Five nodes that step down in turn would pass all partitions round, and each change needs all five. */
    @Test
    void ofABareQuorumOnlyTheFirstStepsDownForCpu() {
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        group.hosts.get(1).replica.setStoreFull(true);
        group.runFor(3 * SECOND);
        group.hosts.get(1).replica.setStoreFull(false);
        group.runFor(200 * MILLISECOND);
        hostTakesMicros = 35 * MILLISECOND;

        trade(1_500 * MILLISECOND);
        assertThat(sent).noneMatch(message -> message instanceof Heartbeat beat && !beat.fitToLead());

        trade(3 * SECOND);
        assertThat(late.replica.status().hasSteppedDown()).isTrue();
    }

    @Test
    void aNeededMemberThatHasNoLoadToShedTurnsNoClientAway() {
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        hostTakesMicros = 35 * MILLISECOND;

        for (int step = 0; step < 40; step++) {
            trade(100 * MILLISECOND);
            assertThat(late.replica.status().standing()).isEqualTo(Standing.CURRENT);
        }

        assertThat(late.replica.status().hasSteppedDown()).isTrue();
    }

    /** A liar's apps can supply that load, and two liars can make it needed. */
    @Test
    void aNeededMemberThatHasLoadToShedTurnsClientsAwayForTwoSecondsOnly() {
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        submitsTo = LATE;
        trade(SECOND);
        hostTakesMicros = 35 * MILLISECOND;

        int stepsAway = 0;
        for (int step = 0; step < 100; step++) {
            trade(80 * MILLISECOND);
            stepsAway += late.replica.standing() == Standing.CURRENT ? 0 : 1;
        }

        assertThat(stepsAway * 80).isBetween(1_900, 2_100);
        assertThat(late.replica.status().hasSteppedDown()).isTrue();
    }

    @Test
    void aMemberThatKeepsPausingForAMomentIsMissedOnlyTheFirstTime() {
        long missed = 0;
        for (int pause = 0; pause < 4; pause++) {
            sent.clear();
            home.sends = sent::add;
            late.holdsBackUntil = group.now + 160 * MILLISECOND;
            trade(3 * SECOND);
            missed += sent.stream()
                            .anyMatch(message -> message instanceof Heartbeat beat
                                    && beat.opinion().missed() == 1 << LATE)
                    ? 1
                    : 0;
        }

        assertThat(missed).isOne();
    }
}
