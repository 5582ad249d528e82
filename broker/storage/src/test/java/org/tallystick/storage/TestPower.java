package org.tallystick.storage;

/** The supply of one test machine. It can be made to fail at the n-th change to its disk or index. */
final class TestPower {
    private long stepsLeft = Long.MAX_VALUE;

    static final class Cut extends Error {
        private static final long serialVersionUID = 1;
    }

    void cutAfter(long steps) {
        stepsLeft = steps;
    }

    void restore() {
        stepsLeft = Long.MAX_VALUE;
    }

    void step() {
        if (stepsLeft-- <= 0) {
            throw new Cut();
        }
    }
}
