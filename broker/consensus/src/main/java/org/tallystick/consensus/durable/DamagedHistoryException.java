package org.tallystick.consensus.durable;

import org.jspecify.annotations.Nullable;

/** Stored data fails its checks, or {@linkplain #isOutage is out of reach}. The node tells the reader so and carries on; other members have a copy. */
public final class DamagedHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isOutage;

    public DamagedHistoryException(String description, @Nullable Throwable cause) {
        this(description, cause, false);
    }

    private DamagedHistoryException(String description, @Nullable Throwable cause, boolean isOutage) {
        super(description, cause);
        this.isOutage = isOutage;
    }

    public static DamagedHistoryException outage(String description, Throwable cause) {
        return new DamagedHistoryException(description, cause, true);
    }

    /** True if the data could not be looked at, so that nothing is known to be damaged. */
    public boolean isOutage() {
        return isOutage;
    }
}
