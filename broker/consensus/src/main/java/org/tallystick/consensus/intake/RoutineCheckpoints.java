package org.tallystick.consensus.intake;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.Consumer;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;

/**
 * Holds back the checkpoints that nobody waits for. In a busy group a few ride with each proposal, so that no message waits behind
 * hundreds. In a quiet one all leaders' go together, or each would cost every node three syncs. Meanwhile the partition's
 * slices go first, since one that a checkpoint displaces must wait for the next wave.
 */
final class RoutineCheckpoints {
    /** A sixth of the least time that a leader has for one. */
    private static final long MAX_WAIT_MICROS = Timings.LEAST_PERIOD_MICROS;

    private static final int SPREAD_OVER_PROPOSALS = 16;

    private final Clock clock;
    private final Consumer<Partition> proposer;
    private final LinkedHashMap<Partition, Long> waitingSince = new LinkedHashMap<>();
    private final Set<Partition> released = new HashSet<>();

    RoutineCheckpoints(Clock clock, Consumer<Partition> proposer) {
        this.clock = clock;
        this.proposer = proposer;
    }

    void add(Partition partition) {
        waitingSince.putIfAbsent(partition, clock.now());
    }

    long dueAt() {
        return waitingSince.isEmpty()
                ? Long.MAX_VALUE
                : waitingSince.firstEntry().getValue() + MAX_WAIT_MICROS;
    }

    void releaseIfDue() {
        releaseAllIfDueWithin(0);
    }

    /** The syncs that the peer has caused can serve these too. */
    void onPeersProposal() {
        releaseAllIfDueWithin(MAX_WAIT_MICROS / 2);
    }

    /** For a proposal that is made anyway. */
    void releaseSome() {
        release(Math.ceilDiv(waitingSince.size(), SPREAD_OVER_PROPOSALS));
    }

    private void releaseAllIfDueWithin(long micros) {
        release(clock.now() >= dueAt() - micros ? waitingSince.size() : 0);
    }

    /** Whether the partition's checkpoint has had its wait. It says so once. */
    boolean takeTurn(Partition partition) {
        return released.remove(partition);
    }

    private void release(int count) {
        for (int i = 0; i < count; i++) {
            Partition partition = waitingSince.pollFirstEntry().getKey();
            if (partition.mayPropose()) {
                released.add(partition);
                proposer.accept(partition);
            }
        }
    }
}
