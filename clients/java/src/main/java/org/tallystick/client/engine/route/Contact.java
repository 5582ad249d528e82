package org.tallystick.client.engine.route;

import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;

/** Since when the client has been hearing from members that are up to date. Only they can have told it of a growth. */
public final class Contact {
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final Scheduler scheduler;
    private long beganAtMicros;
    private long heardAtMicros = LONG_AGO;

    Contact(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void onHeard() {
        if (hasLapsed()) {
            beganAtMicros = scheduler.now();
        }
        heardAtMicros = scheduler.now();
    }

    void onLost() {
        heardAtMicros = LONG_AGO;
    }

    public boolean hasLastedSince(long micros) {
        return !hasLapsed() && beganAtMicros <= micros;
    }

    /** A connection that is silent for so long may have been dropped on the way. */
    private boolean hasLapsed() {
        return scheduler.now() - heardAtMicros > ClientTimings.TIMEOUT_MICROS;
    }
}
