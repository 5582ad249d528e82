package org.tallystick.ledger.codec;

/** Bytes from a peer, client or disk that do not follow the format. Reject them; never stop the node for them. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String problem) {
        super(problem);
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }
}
