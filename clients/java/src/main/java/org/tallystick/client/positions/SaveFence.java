package org.tallystick.client.positions;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;

/**
 * Keeps a reader from undoing what others have stored. In a partition that it has resumed, it may replace only the position that it resumed
 * from, or one that it has saved since. Any other was saved by a successor, or committed through the gateway. Not thread-safe.
 */
final class SaveFence {
    /**
     * @param bookmarks the last that is known to be stored, and those of later writes whose outcome is unknown
     * @param save the number of its last confirmed save there, or 0
     */
    private record Own(Set<Bookmark> bookmarks, long save) {
        Own(Bookmark stored, long save) {
            this(new HashSet<>(Set.of(stored)), save);
        }
    }

    private final Map<TopicPartition, Own> resumed = new HashMap<>();

    void onResumed(Collection<TopicPartition> partitions, GroupPositions stored) {
        partitions.forEach(
                partition -> resumed.put(partition, new Own(Objects.requireNonNull(stored.in(partition)), 0)));
    }

    boolean hasResumed() {
        return !resumed.isEmpty();
    }

    /** One of these partitions in which somebody else has moved the position. */
    Optional<TopicPartition> movedAmong(Collection<TopicPartition> partitions, GroupPositions stored) {
        return partitions.stream()
                .filter(partition -> isMoved(partition, stored))
                .findFirst();
    }

    private boolean isMoved(TopicPartition partition, GroupPositions stored) {
        Own own = resumed.get(partition);
        if (own == null || own.bookmarks.contains(stored.in(partition))) {
            return false;
        }
        // An earlier save comes back if a recovery loses the later ones.
        long save = stored.saveThatSet(partition);
        return save == 0 || save >= own.save;
    }

    void onWriting(Map<TopicPartition, Bookmark> newer) {
        newer.forEach((partition, bookmark) -> {
            Own own = resumed.get(partition);
            if (own != null) {
                own.bookmarks.add(bookmark);
            }
        });
    }

    void onSaved(Map<TopicPartition, Bookmark> newer, GroupPositions stored) {
        newer.forEach(
                (partition, bookmark) -> resumed.replace(partition, new Own(bookmark, stored.saveThatSet(partition))));
    }
}
