package org.tallystick.cold.objects;

import java.io.IOException;

/** The store has asked for the request to be made again later, which says nothing about the object. */
public final class BusyStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public BusyStoreException(String message, Throwable cause) {
        super(message, cause);
    }
}
