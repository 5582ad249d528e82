package org.tallystick.client.positions;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;

/**
 * The partitions that one subscriber of a group may read and save, and for how long. It lies between the thread that polls and that of the
 * {@link GroupMembership}. Thread-safe.
 */
public final class PartitionLeases {
    /** The usual one, from before the write that renews them. The others wait longer, from when they first see that write. */
    public static final Duration LENGTH = Duration.ofSeconds(8);

    /** One spell for which a partition is held. Messages from an earlier one are not handed over. */
    public static final class Lease {
        public final Start start;

        /** Whether reading has ended. The partition is given back once its last position is saved. */
        private boolean isEnded;

        // The offsets after the first and the last message that the application was given under it.
        private long firstGiven = Long.MAX_VALUE;
        private long lastGiven = -1;
        private long highestSaved = -1;

        Lease(Start start) {
            this.start = start;
        }
    }

    /** Positions that wait to be written. */
    public record Save(List<Position> positions, CompletableFuture<Void> done) {}

    private final NavigableMap<TopicPartition, Lease> leases =
            new TreeMap<>(Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));
    private final Map<TopicPartition, Position> unsaved = new HashMap<>();
    private CompletableFuture<Void> whenSaved = new CompletableFuture<>();

    /** The one that is being tried. */
    private @Nullable Save saving;

    private int share;
    private boolean isRenewed;
    private Duration length = LENGTH;
    private long renewedAtNanos;
    private long renewedAtMillis;

    /** The monotonic clock stands still while the machine is suspended, and the wall clock can be set back. So both must agree. */
    public synchronized boolean areValid() {
        return isRenewed
                && System.nanoTime() - renewedAtNanos < length.toNanos()
                && System.currentTimeMillis() - renewedAtMillis < length.toMillis();
    }

    public synchronized void renew(long beganAtNanos, long beganAtMillis, Duration lasting, int fairShare) {
        length = lasting;
        isRenewed = true;
        renewedAtNanos = beganAtNanos;
        renewedAtMillis = beganAtMillis;
        share = fairShare;
    }

    /** Call it before a write that states this length, since that may be logged whatever its outcome. */
    public synchronized void endWithin(Duration stated) {
        length = Collections.min(List.of(length, stated.plusNanos(Math.max(0, System.nanoTime() - renewedAtNanos))));
    }

    /** True in the first third of leases that last longer than usual, while the share stays the same and their length will do. */
    public synchronized boolean needNoRenewalFor(int fairShare, Duration wanted) {
        return areYoung()
                && share == fairShare
                && !wanted.equals(LENGTH)
                && wanted.dividedBy(2).compareTo(length) < 0;
    }

    public synchronized boolean areYoung() {
        return areValid() && System.nanoTime() - renewedAtNanos < length.toNanos() / 3;
    }

    public synchronized void add(TopicPartition partition, Start start) {
        leases.put(partition, new Lease(start));
    }

    /** Ends those beyond the share, and returns the rest. Call it only when the application has dealt with all that it was given. */
    public synchronized Map<TopicPartition, Lease> toRead() {
        var open = new HashMap<TopicPartition, Lease>();
        leases.forEach((partition, lease) -> {
            lease.isEnded |= open.size() >= share;
            if (!lease.isEnded) {
                open.put(partition, lease);
            }
        });
        return open;
    }

    /** True if these very leases are valid now. */
    public synchronized boolean cover(Map<TopicPartition, Lease> read) {
        return areValid() && leases.entrySet().containsAll(read.entrySet());
    }

    /** Notes how far the application is about to get under that lease. */
    public synchronized void onGiven(Lease lease, long nextOffset) {
        lease.firstGiven = Math.min(lease.firstGiven, nextOffset);
        lease.lastGiven = nextOffset;
    }

    public synchronized boolean areValidFor(Collection<TopicPartition> partitions) {
        return areValid() && leases.keySet().containsAll(partitions);
    }

    public synchronized boolean areJust(Set<TopicPartition> partitions) {
        return leases.keySet().equals(partitions);
    }

    /** Gives back those that have ended and are saved, and returns the indexes of the rest. */
    public synchronized BitSet held() {
        leases.entrySet().removeIf(held -> held.getValue().isEnded && !isUnsaved(held.getKey()));
        var indexes = new BitSet();
        leases.keySet().forEach(partition -> indexes.set(partition.partition()));
        return indexes;
    }

    private boolean isUnsaved(TopicPartition partition) {
        return unsaved.containsKey(partition)
                || (saving != null
                        && saving.positions.stream()
                                .anyMatch(at -> at.topicPartition().equals(partition)));
    }

    /** A position counts only under the lease that it was read under. Another subscriber may have held the partition between two. */
    public synchronized CompletableFuture<Void> save(Collection<Position> positions) {
        for (Position position : positions) {
            Lease lease = leases.get(position.topicPartition());
            if (lease == null || position.nextOffset() < lease.firstGiven || position.nextOffset() > lease.lastGiven) {
                return CompletableFuture.failedFuture(
                        new ClientException(
                                Failure.FENCED,
                                "This subscriber has not held " + position.topicPartition() + " ever since it read that"
                                        + " message, so nothing was saved. Whoever holds it goes on from the last saved position."));
            }
        }
        for (Position position : positions) {
            Lease lease = Objects.requireNonNull(leases.get(position.topicPartition()));
            if (position.nextOffset() > lease.highestSaved) {
                lease.highestSaved = position.nextOffset();
                unsaved.put(position.topicPartition(), position);
            }
        }
        if (positions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        if (!unsaved.isEmpty()) {
            return whenSaved.copy();
        }
        return saving == null ? CompletableFuture.completedFuture(null) : saving.done.copy();
    }

    /** The same one again until it is done. Null if nothing waits. */
    public synchronized @Nullable Save nextSave() {
        if (saving == null && !unsaved.isEmpty()) {
            saving = new Save(List.copyOf(unsaved.values()), whenSaved);
            unsaved.clear();
            whenSaved = new CompletableFuture<>();
        }
        return saving;
    }

    public void onSaved(Save written) {
        synchronized (this) {
            if (written.equals(saving)) {
                saving = null;
            }
        }
        written.done.completeAsync(() -> null);
    }

    /** Fails all that waits to be saved. */
    public void loseAll(ClientException why) {
        var waiting = new ArrayList<CompletableFuture<Void>>();
        synchronized (this) {
            waiting.add(whenSaved);
            if (saving != null) {
                waiting.add(saving.done);
            }
            whenSaved = new CompletableFuture<>();
            saving = null;
            unsaved.clear();
            leases.clear();
            isRenewed = false;
        }
        waiting.forEach(save -> save.completeExceptionally(why));
    }
}
