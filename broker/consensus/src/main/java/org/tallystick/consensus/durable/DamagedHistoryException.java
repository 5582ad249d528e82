package org.tallystick.consensus.durable;

import org.jspecify.annotations.Nullable;

/** Stored data fails its checks. The node tells the reader so and carries on; other members have a copy. */
public final class DamagedHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedHistoryException(String description, @Nullable Throwable cause) {
        super(description, cause);
    }
}
