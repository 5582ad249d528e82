package org.tallystick.gateway.groups;

import java.util.function.BooleanSupplier;

/**
 * The time by which consumers time out. It stands still while the gateway cannot take a heartbeat, since a consumer that was dropped for
 * that would go on working beside its partitions' next owner. Only the coordinator's thread calls it, several times a second.
 */
final class SessionClock {
    private final BooleanSupplier isServing;
    private long readAtMillis = GroupCoordinator.now();
    private long servedMillis;
    private long stoodAtMillis;

    SessionClock(BooleanSupplier isServing) {
        this.isServing = isServing;
    }

    long nowMillis() {
        long passedMillis = GroupCoordinator.now() - readAtMillis;
        readAtMillis += passedMillis;
        if (passedMillis <= FirstReads.LAPSE_MILLIS && isServing.getAsBoolean()) {
            servedMillis += passedMillis;
        } else {
            stoodAtMillis = servedMillis;
        }
        return servedMillis;
    }

    boolean hasStoodSince(long millis) {
        return millis <= stoodAtMillis;
    }
}
