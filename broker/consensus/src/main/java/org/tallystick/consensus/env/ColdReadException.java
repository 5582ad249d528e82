package org.tallystick.consensus.env;

/** A read needs the object store, on a thread that must not wait for it. It has changed nothing, and is run again on one that may. */
public final class ColdReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ColdReadException() {
        super("This thread must not wait for cold history", null, false, false);
    }
}
