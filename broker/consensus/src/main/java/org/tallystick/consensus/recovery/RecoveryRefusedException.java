package org.tallystick.consensus.recovery;

/** A step of a recovery was not taken. The message says why, and what to do. */
public final class RecoveryRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RecoveryRefusedException(String message) {
        super(message);
    }
}
