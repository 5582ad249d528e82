package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;

/** One batch of an honest leader is stuck and fills its window, as a checkpoint can be if clocks are apart and liars abstain. */
class HeldUpLeaderTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LIAR = 1;
    private static final int LEADER = 2;
    private static final int HOME = 3;
    private static final int STUCK = 2;

    /** The liar leads it in view 0, and the honest leader in view 1. */
    private static final int HANDED_OVER = 1;

    private final MemoryGroup group = new MemoryGroup(MEMBERS, withAWindowOfOneKib());
    private final MemoryGroup.Host liar = group.hosts.get(LIAR);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private long accused;

    private static Tuning withAWindowOfOneKib() {
        Tuning real = Tuning.DEFAULT;
        return new Tuning(
                real.paceMicros(),
                real.heartbeatMicros(),
                real.silenceMicros(),
                real.minPatienceMicros(),
                real.probationMicros(),
                real.clockToleranceMillis(),
                4 * Limits.KIB);
    }

    /** The slice is new to the others, so they count it against the leader, for whom it is inherited work. */
    @Test
    void aLiarCannotHandOverAPartitionAndThenHaveItsNewLeaderAccusedOverAnOldSlice() {
        group.createPartitions(MEMBERS);
        fillTheLeadersWindow();

        List<Submission> old = group.firstSlices(LIAR, HANDED_OVER, IntStream.of(0), new byte[1]);
        liar.deliver(LEADER, new Relay(old));
        group.runFor(2 * MILLISECOND);
        liar.lie(new Statement.AskView(HANDED_OVER, 1, false));
        group.runFor(10 * MILLISECOND);
        assertThat(leader.replica.views()).containsEntry(HANDED_OVER, 1L);
        IntStream.range(LEADER + 1, MEMBERS).forEach(member -> liar.deliver(member, new Relay(old)));
        group.runFor(450 * MILLISECOND);

        assertThat(accused).isZero();
        assertThat(leader.height(STUCK)).isZero();
        group.runUntil(() -> leader.height(HANDED_OVER) > 0);
    }

    @Test
    @KnownBug("NEW-PROGRESS-22")
    void norIsItAccusedIfSlicesWaitInManyOfItsPartitions() {
        group.createPartitions(12 * MEMBERS);
        fillTheLeadersWindow();

        for (int n = 1; n < 12; n++) {
            int home = LEADER + 1 + n % 3;
            group.hosts.get(home).submit(group.firstSlices(home, STUCK + n * MEMBERS, IntStream.of(n), new byte[1]));
        }
        group.runFor(2_000 * MILLISECOND);

        assertThat(accused).isZero();
    }

    /** The others have started its view without it, and it has missed what they said then. */
    @Test
    @KnownBug("NEW-PROGRESS-22")
    void norIsALeaderAccusedThatCannotStartAViewWhichItEnteredLate() {
        group.createPartitions(MEMBERS);
        watchAccusations();
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != LEADER || !(message instanceof Envelope));
        liar.lie(new Statement.AskView(HANDED_OVER, 1, false));
        group.runFor(2_000 * MILLISECOND);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        assertThat(leader.replica.viewOf(HANDED_OVER)).isZero();

        group.hosts.get(HOME).submit(group.firstSlices(HOME, HANDED_OVER, IntStream.of(0), new byte[1]));
        group.runUntil(() -> leader.height(HANDED_OVER) > 0);

        assertThat(accused).isZero();
    }

    /** The network is slow. The second slice is proposed as soon as it arrives, just as the first is certified. It finds no room at three followers. */
    @Test
    void norOverASliceThatItHasProposedToFollowersWithoutRoom() {
        group.createPartitions(3 * MEMBERS);
        watchAccusations();
        List<Integer> busy =
                IntStream.rangeClosed(MEMBERS + 1, 2 * MEMBERS).boxed().toList();
        for (int sequence = 0; sequence < 10; sequence++) {
            group.submit(HOME, 0, sequence, busy, new byte[1]);
            runSlowly(6);
        }
        MemoryGroup.Host home = group.hosts.get(HOME);
        List<Submission> second = group.firstSlices(HOME, STUCK, IntStream.of(0), new byte[1]);
        home.sends = home.sends.and(message -> !(message instanceof Relay));
        home.submit(second);
        runSlowly(1);
        leader.submit(group.firstSlices(LEADER, STUCK, IntStream.of(0), new byte[1]));
        runSlowly(3);
        List.of(0, LIAR, HOME).forEach(member -> leader.deliver(member, leftOverIn(STUCK + 2 * MEMBERS)));

        home.deliver(LEADER, new Relay(second));
        runSlowly(10);

        assertThat(leader.height(STUCK)).isOne();
        assertThat(accused).isZero();
    }

    private void runSlowly(int trips) {
        for (int trip = 0; trip < trips; trip++) {
            group.hosts.forEach(host -> host.holdsBackUntil = group.now + 80 * MILLISECOND);
            group.runFor(80 * MILLISECOND);
        }
    }

    /** It stands for a batch that the leader has given up, and that still takes up a follower's room. */
    private Proposal leftOverIn(int partition) {
        Submission large = group.firstSlices(LEADER, partition, IntStream.of(0), new byte[4 * Limits.KIB])
                .getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), partition),
                0,
                0,
                group.wallMillis(),
                2,
                List.of(large.slice()));
        return new Proposal(List.of(new Proposal.Entry(0, batch, List.of(large.authenticator()))));
    }

    private void watchAccusations() {
        group.runFor(2_000 * MILLISECOND);
        group.hosts
                .subList(LEADER, MEMBERS)
                .forEach(honest -> honest.sends = message -> {
                    accused |=
                            message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
                    return true;
                });
    }

    private void fillTheLeadersWindow() {
        watchAccusations();
        liar.sends = message -> !(message instanceof Proposal);
        leader.reaches = (_, message) -> !(message instanceof Proposal proposal
                && proposal.entries().getFirst().batch().partition() == STUCK);
        leader.submit(group.firstSlices(LEADER, STUCK, IntStream.of(0), new byte[2 * Limits.KIB]));
        group.runFor(5 * MILLISECOND);
    }
}
