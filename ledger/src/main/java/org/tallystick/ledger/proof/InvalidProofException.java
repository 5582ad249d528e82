package org.tallystick.ledger.proof;

/** Something well-formed that does not prove what it claims. Whoever sent it is lying or damaged. */
public final class InvalidProofException extends Exception {
    private static final long serialVersionUID = 1;

    public InvalidProofException(String problem) {
        super(problem);
    }

    public static void check(boolean condition, String problem) throws InvalidProofException {
        if (!condition) {
            throw new InvalidProofException(problem);
        }
    }
}
