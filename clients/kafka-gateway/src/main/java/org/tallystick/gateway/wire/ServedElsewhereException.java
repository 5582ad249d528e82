package org.tallystick.gateway.wire;

/** Another gateway serves the app, or must take this one's place. The message says which, and what to do. */
public final class ServedElsewhereException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ServedElsewhereException(String message) {
        super(message);
    }
}
