package org.tallystick.gateway.wire;

import java.util.concurrent.atomic.AtomicLong;

/** A user's share of a simulated gateway, which does not depend on this JVM's heap. */
public final class SimulatedMemory {
    private SimulatedMemory() {}

    public static MemoryShare ofOneUser() {
        return new MemoryShare("The app", new AtomicLong(1L << 30));
    }
}
