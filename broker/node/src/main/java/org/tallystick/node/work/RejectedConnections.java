package org.tallystick.node.work;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;

/** Counts and logs the connections that one port turned away or lost. One reason cannot drown out another. */
public final class RejectedConnections {
    private static final Logger LOG = LoggerFactory.getLogger(RejectedConnections.class);

    private final Counter count;
    private final String name;

    public RejectedConnections(MeterRegistry meters, String name) {
        this.name = name;
        count = meters.counter(name);
    }

    public void record(String what, TransportException cause) {
        // A connection that merely ended is not counted, since honest callers hang up too.
        if (cause.reason() != Reason.UNREACHABLE && cause.reason() != Reason.CLOSED) {
            count.increment();
            LOG.warn(LogLimiter.onceAPeriod(name + " " + cause.reason()), "{}: {}", what, cause.getMessage());
        }
    }
}
