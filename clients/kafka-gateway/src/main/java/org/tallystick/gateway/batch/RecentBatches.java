package org.tallystick.gateway.batch;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;

/**
 * Checksums of the records that a producer may still have in flight, for an {@code EarlierEpoch} to compare with once the log has
 * trimmed them. They only ever refuse a batch, so two records with one checksum cost an error and no data. The producers' thread does
 * all.
 */
public final class RecentBatches {
    /** The most that Kafka's protocol allows an idempotent producer in one partition. */
    public static final int IN_FLIGHT = 5;

    private static final int BYTES_AROUND_A_BATCH = 128;

    /** What all of an app's producers may keep. Those that have been idle the longest lose theirs. */
    public static final class Room {
        private final SequencedSet<RecentBatches> holders = new LinkedHashSet<>();
        private long freeBytes;

        public Room(long bytes) {
            this.freeBytes = bytes;
        }

        public void note(RecentBatches holder, long position, int[] checksums) {
            freeBytes += holder.bytes();
            holder.add(position, checksums);
            freeBytes -= holder.bytes();
            holders.addLast(holder);
            while (freeBytes < 0) {
                RecentBatches oldest = holders.removeFirst();
                freeBytes += oldest.bytes();
                oldest.byPosition.clear();
            }
        }
    }

    private final NavigableMap<Long, int[]> byPosition = new TreeMap<>();

    public static int[] checksumsOf(List<Content> contents) {
        return contents.stream().mapToInt(RecentBatches::checksumOf).toArray();
    }

    private static int checksumOf(Content content) {
        var sum = new CRC32C();
        Long stampMillis = content.timestampMillis();
        sum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, stampMillis == null ? -1 : stampMillis));
        update(sum, content.key());
        update(sum, content.value());
        content.headers().forEach(header -> {
            update(sum, header.name().getBytes(StandardCharsets.UTF_8));
            update(sum, header.value());
        });
        return (int) sum.getValue();
    }

    private static void update(CRC32C sum, byte @Nullable [] bytes) {
        sum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, bytes == null ? -1 : bytes.length));
        if (bytes != null) {
            sum.update(bytes);
        }
    }

    public void add(long position, int[] checksums) {
        byPosition.merge(position, checksums, (old, again) -> old.length >= again.length ? old : again);
        if (byPosition.size() > IN_FLIGHT) {
            byPosition.pollFirstEntry();
        }
    }

    private long bytes() {
        long bytes = 0;
        for (int[] batch : byPosition.values()) {
            bytes += BYTES_AROUND_A_BATCH + (long) Integer.BYTES * batch.length;
        }
        return bytes;
    }

    public boolean isFull() {
        return byPosition.size() >= IN_FLIGHT;
    }

    /** The position after the last record. */
    public long end() {
        return byPosition.isEmpty()
                ? 0
                : byPosition.lastKey() + byPosition.lastEntry().getValue().length;
    }

    /** Whether a batch begins at one of the records below this position. It may have been cut anew, so it can begin at any. */
    public boolean holdsBeginningOf(int[] sought, long end) {
        for (var entry : byPosition.headMap(end).entrySet()) {
            int[] batch = entry.getValue();
            int length = (int) Math.min(batch.length, end - entry.getKey());
            for (int index = 0; index < length; index++) {
                int shared = Math.min(length - index, sought.length);
                if (Arrays.equals(batch, index, index + shared, sought, 0, shared)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** How many of the records between these positions may still be in flight, and have no checksum here. */
    public long countUnknown(long from, long end) {
        long next = isFull() ? Math.max(from, byPosition.firstKey()) : from;
        long unknown = 0;
        for (var entry : byPosition.headMap(end).entrySet()) {
            unknown += Math.max(0, entry.getKey() - next);
            next = Math.max(next, entry.getKey() + entry.getValue().length);
        }
        return unknown + Math.max(0, end - next);
    }
}
