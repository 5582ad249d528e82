package org.tallystick.storage.device;

import java.io.IOException;

/** The index has rotted, and is marked so that the next start rebuilds it. */
final class DamagedIndexException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedIndexException(String description, Throwable cause) {
        super(description, cause);
    }
}
