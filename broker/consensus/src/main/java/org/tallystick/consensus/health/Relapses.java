package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Timings;

/** Doubles a wait each time that the same trouble comes back soon after it ended, so that a member that flaps costs ever less. */
final class Relapses {
    private static final int MAX_DOUBLINGS = 5;

    private int doublings;

    void onTrouble(long microsSinceTheLast) {
        doublings = microsSinceTheLast < Timings.RELAPSE_MICROS ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
    }

    long stretch(long micros) {
        return micros << doublings;
    }
}
