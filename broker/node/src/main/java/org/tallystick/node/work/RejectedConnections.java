package org.tallystick.node.work;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;

/** Counts and logs the connections that one port turned away or lost. One reason cannot drown out another. */
public final class RejectedConnections {
    private final LongAdder count;
    private final Map<Reason, ThrottledWarning> warnings = new EnumMap<>(Reason.class);

    public RejectedConnections(LongAdder count) {
        this.count = count;
        for (Reason reason : Reason.values()) {
            warnings.put(reason, new ThrottledWarning());
        }
    }

    public void record(String what, TransportException cause) {
        // A connection that merely ended is not counted, since honest callers hang up too.
        if (cause.reason() != Reason.UNREACHABLE && cause.reason() != Reason.CLOSED) {
            count.increment();
            Objects.requireNonNull(warnings.get(cause.reason())).warn(what + ": " + cause.getMessage());
        }
    }
}
