package org.tallystick.simulator.machine;

/** Feeds a machine's disk and index, and can be set to fail between any two of their operations. */
final class PowerSupply {
    private int operationsLeft = Integer.MAX_VALUE;

    void failAfter(int operations) {
        operationsLeft = operations;
    }

    void restore() {
        operationsLeft = Integer.MAX_VALUE;
    }

    void draw() {
        if (operationsLeft == 0) {
            throw new PowerLoss();
        }
        operationsLeft--;
    }
}
