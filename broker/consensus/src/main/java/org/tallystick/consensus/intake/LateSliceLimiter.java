package org.tallystick.consensus.intake;

import java.util.BitSet;

/**
 * Rations the showing of late slices to all replicas, which multiplies their cost. While no more than f leaders are late,
 * they may be liars, and there is no limit. If more are, honest ones are among them and the group is overloaded. Showing
 * every slice to everyone would then make all of them later still.
 */
final class LateSliceLimiter {
    private static final int PER_STEP_IN_OVERLOAD = 2;

    private final int maxFaulty;
    private final BitSet lateLeaders = new BitSet();
    private boolean isOverload;
    private int left = Integer.MAX_VALUE;

    LateSliceLimiter(int maxFaulty) {
        this.maxFaulty = maxFaulty;
    }

    /** Goes by the leaders that were found late in the sweep before. */
    void onSweep() {
        isOverload = lateLeaders.cardinality() > maxFaulty;
        lateLeaders.clear();
    }

    void onStep() {
        left = isOverload ? PER_STEP_IN_OVERLOAD : Integer.MAX_VALUE;
    }

    void onLate(int leader) {
        lateLeaders.set(leader);
    }

    boolean tryTake() {
        if (left == 0) {
            return false;
        }
        left--;
        return true;
    }
}
