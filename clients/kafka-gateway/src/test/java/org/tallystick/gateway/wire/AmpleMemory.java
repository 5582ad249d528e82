package org.tallystick.gateway.wire;

import java.util.concurrent.atomic.AtomicLong;

/** For the tests of other packages. */
public final class AmpleMemory {
    public static final MemoryShare SHARE = new MemoryShare("ana", new AtomicLong(Integer.MAX_VALUE));

    private AmpleMemory() {}
}
