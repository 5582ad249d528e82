package org.tallystick.gateway.wire;

/** Another gateway serves the app, or must take this one's place. The message says which, and what to do. */
public final class ServedElsewhereException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isByAPeer;

    public ServedElsewhereException(String message) {
        this(message, false);
    }

    public ServedElsewhereException(String message, boolean isByAPeer) {
        super(message);
        this.isByAPeer = isByAPeer;
    }

    /** Whether the other is of this gateway's cluster. This one then stands by, and sends the app's clients there. */
    public boolean isByAPeer() {
        return isByAPeer;
    }
}
