package org.tallystick.simulator.machine;

/** Stops a node in the middle of a disk operation. It is an error so that no handler in the product catches it. */
final class PowerLoss extends Error {
    private static final long serialVersionUID = 1;

    PowerLoss() {
        super("The power failed", null, false, false);
    }
}
