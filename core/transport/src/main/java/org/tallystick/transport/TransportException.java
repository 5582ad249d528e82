package org.tallystick.transport;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Why a connection could not be made, or ended. The message is fit to show to a user. */
public final class TransportException extends IOException {
    private static final long serialVersionUID = 1;

    /** If the other end gave the reason, it is only that end's word. The order is part of the protocol. */
    public enum Reason {
        /** Nothing answered, or the connection broke or was closed by the other end. */
        UNREACHABLE,
        TIMED_OUT,
        WRONG_VERSION,
        WRONG_EXCHANGE,
        /** The key is not the one that the roster or the credential names. */
        UNKNOWN_KEY,
        INVALID_CREDENTIAL,
        /** A genuine node or app, but not the one that belongs at this end. */
        WRONG_PEER,
        /** The node holds as many connections or unfinished frames as it can. */
        OVERLOADED,
        MALFORMED,
        /** This end called {@link Connection#close}. */
        CLOSED
    }

    private final Reason reason;

    public TransportException(Reason reason, String message) {
        this(reason, message, null);
    }

    public TransportException(Reason reason, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }

    /** It gives the system's words for the cause, and not the name of a Java class. */
    static TransportException brokenBy(Throwable cause) {
        String detail = cause.getMessage() == null ? "" : ": " + cause.getMessage();
        return new TransportException(Reason.UNREACHABLE, "the connection broke" + detail, cause);
    }
}
