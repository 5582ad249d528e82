package org.tallystick.ledger.proof;

/** Something well-formed that does not prove what it claims. Whoever sent it is lying or damaged, or else behind. */
public final class InvalidProofException extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean isOutdated;

    public InvalidProofException(String problem) {
        this(problem, false);
    }

    private InvalidProofException(String problem, boolean isOutdated) {
        super(problem);
        this.isOutdated = isOutdated;
    }

    public static InvalidProofException outdated(String problem) {
        return new InvalidProofException(problem, true);
    }

    /** True if it was good under an earlier roster or before a recovery, so that its sender may only be behind. */
    public boolean isOutdated() {
        return isOutdated;
    }

    public static void check(boolean condition, String problem) throws InvalidProofException {
        if (!condition) {
            throw new InvalidProofException(problem);
        }
    }
}
