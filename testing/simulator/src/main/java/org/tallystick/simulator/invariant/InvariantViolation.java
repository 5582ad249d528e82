package org.tallystick.simulator.invariant;

import org.jspecify.annotations.Nullable;

/** A broken invariant. It is an error so that no handler in the product catches it. */
public final class InvariantViolation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    public InvariantViolation(Invariant invariant, String details, @Nullable Throwable cause) {
        super(invariant + ": " + details, cause);
        this.invariant = invariant;
    }

    public Invariant invariant() {
        return invariant;
    }
}
