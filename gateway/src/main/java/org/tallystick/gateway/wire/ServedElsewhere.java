package org.tallystick.gateway.wire;

/** Another gateway serves the app. The message says which, and what to do. */
public final class ServedElsewhere extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ServedElsewhere(String message) {
        super(message);
    }
}
