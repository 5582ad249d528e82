package org.tallystick.node.logs;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Writes what the {@link LogLimiter} allows, whichever code or library logs it, and sums up the rest when the period ends. */
public final class RateLimitedAppender extends ConsoleAppender<ILoggingEvent> {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    private final LogLimiter logLimiter = new LogLimiter();
    private final Duration period;
    private boolean isInPeriod;

    public RateLimitedAppender() {
        this(PERIOD);
    }

    RateLimitedAppender(Duration period) {
        this.period = period;
    }

    @Override
    protected synchronized void append(ILoggingEvent event) {
        if (!isInPeriod) {
            isInPeriod = true;
            Thread.ofPlatform().name("log-period").daemon().start(() -> {
                LockSupport.parkNanos(period.toNanos());
                endPeriod();
            });
        }
        // It may be written later, from another thread.
        event.prepareForDeferredProcessing();
        if (logLimiter.allows(event)) {
            super.append(event);
        }
    }

    private synchronized void endPeriod() {
        isInPeriod = false;
        try {
            for (ILoggingEvent summary : logLimiter.endPeriod()) {
                writeOut(summary);
            }
        } catch (IOException e) {
            addError("Cannot write the log", e);
        }
    }
}
