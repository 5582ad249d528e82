package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupTable.Row;

/**
 * Chooses among the positions that one group had under several of its app's keys at format level 1.
 *
 * <p>A key that had stopped before the client's own began was replaced by it, and a revoked key gives way to any other. Nothing shows
 * which of the rest is right, and only the lowest skips nothing.
 */
public final class FirstLevelChoice {
    /**
     * Stands among a position's former keys if another key had a higher one. So it lasts until the position is saved again, also through
     * the writes of a release that does not know it.
     */
    public static final long LOWEST_OF_SEVERAL = 0;

    /** The times are those of the key's first and last kept writes to the group's registers. */
    public record OfKey(long key, boolean isOwn, Bookmarks bookmarks, long firstMillis, long lastMillis) {
        private Bookmark in(TopicPartition partition) {
            return Objects.requireNonNull(bookmarks.byPartition().get(partition));
        }
    }

    private FirstLevelChoice() {}

    /** The result counts as one native save, both in the reader's table and in the gateway's. So whichever is written next prevails. */
    public static Row among(List<OfKey> all, Set<Long> revoked, long usedAtMillis) {
        var holders = new HashMap<TopicPartition, List<OfKey>>();
        all.forEach(one -> one.bookmarks
                .byPartition()
                .keySet()
                .forEach(partition -> holders.computeIfAbsent(partition, any -> new ArrayList<>())
                        .add(one)));
        var positions = new HashMap<TopicPartition, Bookmark>();
        var formerKeys = new HashMap<TopicPartition, List<Long>>();
        holders.forEach((partition, rivals) -> {
            OfKey chosen = rivals.stream()
                    .filter(one -> rivals.stream().noneMatch(own -> own.isOwn && one.lastMillis < own.firstMillis))
                    .min(Comparator.<OfKey, Boolean>comparing(one -> revoked.contains(one.key))
                            .thenComparingLong(one -> one.in(partition).nextOffset())
                            .thenComparing(one -> !one.isOwn))
                    .orElseThrow();
            Bookmark bookmark = chosen.in(partition);
            var marks = new ArrayList<Long>();
            if (!chosen.isOwn) {
                marks.add(chosen.key);
            }
            if (rivals.stream().anyMatch(one -> one.in(partition).nextOffset() > bookmark.nextOffset())) {
                marks.add(LOWEST_OF_SEVERAL);
            }
            positions.put(partition, bookmark);
            if (!marks.isEmpty()) {
                formerKeys.put(partition, List.copyOf(marks));
            }
        });
        return new Row(usedAtMillis, new Bookmarks(positions, 1), formerKeys);
    }
}
