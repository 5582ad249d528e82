package org.tallystick.ledger.codec;

/** Bytes that state a version which this release cannot read. They may be sound, so nobody is to be blamed for them. */
public final class UnknownVersionException extends MalformedException {
    private static final long serialVersionUID = 1;

    public UnknownVersionException(String problem) {
        super(problem);
    }
}
