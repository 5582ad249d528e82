package org.tallystick.node.work;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One kind of warning that others can provoke at will. It is logged once in a while, with a count. Thread-safe. */
public final class ThrottledWarning {
    private static final Logger LOG = LoggerFactory.getLogger(ThrottledWarning.class);
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long quietUntilNanos = System.nanoTime();
    private long unlogged;

    public void warn(String message) {
        warn(message, null);
    }

    public synchronized void warn(String message, @Nullable Throwable cause) {
        long now = System.nanoTime();
        if (now - quietUntilNanos < 0) {
            unlogged++;
            return;
        }
        LOG.warn(unlogged == 0 ? message : message + " (" + unlogged + " more like it were not logged.)", cause);
        quietUntilNanos = now + QUIET_NANOS;
        unlogged = 0;
    }
}
