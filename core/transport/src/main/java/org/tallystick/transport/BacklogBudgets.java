package org.tallystick.transport;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.IntToLongFunction;
import org.tallystick.transport.TransportException.Reason;

/**
 * Bounds the memory that waits behind the full sockets of one listener. A connection's own limits bound only that one, and a
 * member may have thousands. Each member has its own budget, so that it can push out only its own connections. Thread-safe.
 */
final class BacklogBudgets {
    /** Wide windows may take this part of a budget, so they push nobody out. */
    private static final int PARTS_FOR_WIDE_WINDOWS = 8;

    private static final int MAX_WIDE_WINDOWS = 8;

    static final class Budget {
        /** See {@link SendWindow}. */
        final Semaphore wideWindows;

        /** The first has gone longest without taking anything. */
        private final LinkedHashMap<Connection, Long> bytesByConnection = new LinkedHashMap<>();

        private final long maxBytes;
        private long totalBytes;

        private Budget(long maxBytes) {
            this.maxBytes = maxBytes;
            long fitting =
                    maxBytes / PARTS_FOR_WIDE_WINDOWS / (SendWindow.WIDE_UNSENT_BYTES + SendWindow.WIDE_WRITABLE_BYTES);
            wideWindows = new Semaphore((int) Math.min(fitting, MAX_WIDE_WINDOWS));
        }

        /**
         * Records what the connection holds now, and closes those that have been stalled for longest until the rest fit.
         *
         * @param hasMoved whether its socket has just taken something
         */
        synchronized void set(Connection connection, long bytes, boolean hasMoved) {
            boolean counts = bytes > 0 && connection.isOpen();
            totalBytes -= bytesByConnection.getOrDefault(connection, 0L);
            if (hasMoved || !counts) {
                bytesByConnection.remove(connection);
            }
            if (counts) {
                bytesByConnection.put(connection, bytes);
                totalBytes += bytes;
            }
            while (totalBytes > maxBytes) {
                Connection stalled = bytesByConnection.keySet().iterator().next();
                totalBytes -= Objects.requireNonNull(bytesByConnection.remove(stalled));
                stalled.closeFor(new TransportException(
                        Reason.OVERLOADED,
                        "it has stopped reading, and its member's connections leave too much unread"));
            }
        }
    }

    private final IntToLongFunction bytesByMember;
    private final Map<Integer, Budget> byMember = new HashMap<>();

    BacklogBudgets(IntToLongFunction bytesByMember) {
        this.bytesByMember = bytesByMember;
    }

    synchronized Budget of(RemoteIdentity peer) {
        return byMember.computeIfAbsent(
                FrameBudgets.memberOf(peer), member -> new Budget(bytesByMember.applyAsLong(member)));
    }
}
