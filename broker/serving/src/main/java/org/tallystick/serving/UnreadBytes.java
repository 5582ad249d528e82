package org.tallystick.serving;

import java.util.LinkedHashMap;
import org.tallystick.ledger.log.Limits;

/** Bounds the memory that a shard's clients hold up by not reading: what was sent to each since its link filled. */
final class UnreadBytes {
    /** It may be passed by one frame, so that the largest range can be sent to anyone. */
    static final long MAX_BYTES_PER_CONNECTION = 16L * Limits.MIB;

    static final long MAX_BYTES_PER_NODE = 256L * Limits.MIB;

    /** The first has been stalled for longest. A client that is only slow drains now and then, and so goes to the back. */
    private final LinkedHashMap<Session, Long> bytesBySession = new LinkedHashMap<>();

    private final long maxBytes;
    private long totalBytes;

    UnreadBytes(int shardCount) {
        maxBytes = Math.max(MAX_BYTES_PER_NODE / shardCount, MAX_BYTES_PER_CONNECTION + Limits.MAX_FRAME_BYTES);
    }

    void add(Session session, long bytes) {
        totalBytes += bytes;
        if (bytesBySession.merge(session, bytes, Long::sum) - bytes > MAX_BYTES_PER_CONNECTION) {
            evict(session);
        }
        while (totalBytes > maxBytes) {
            evict(bytesBySession.firstEntry().getKey());
        }
    }

    void clear(Session session) {
        Long bytes = bytesBySession.remove(session);
        totalBytes -= bytes == null ? 0 : bytes;
    }

    /**
     * True once an eighth of the memory is used. Each client then gets one read at a time, so that fewer have to be
     * dropped.
     */
    boolean isCrowded() {
        return totalBytes > maxBytes / 8;
    }

    private void evict(Session session) {
        clear(session);
        session.overrun();
    }
}
