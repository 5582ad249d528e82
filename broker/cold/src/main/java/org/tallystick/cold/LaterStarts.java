package org.tallystick.cold;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.Anchors;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;

/** Tells a recovery where an old data folder's logs begin, now that the object store has deleted what has expired since. */
final class LaterStarts {
    private final Store store;
    private final NodeBucket bucket;
    private final Seat seat;
    private final Consumer<String> notes;
    private boolean isUnreachable;

    LaterStarts(Store store, NodeBucket bucket, Seat seat, Consumer<String> notes) {
        this.store = store;
        this.bucket = bucket;
        this.seat = seat;
        this.notes = notes;
    }

    /**
     * A trim point that a {@link StartKeeper} has left, and the first batches after it. Empty if nothing below it is missing, because
     * an earlier recovery may have undone that trim. An outage is only noted, since a folder that is no backup needs none of this.
     */
    Optional<SuppliedRange> find(int partition) {
        try {
            return isUnreachable ? Optional.empty() : search(partition);
        } catch (IOException e) {
            isUnreachable = true;
            notes.accept("Cold history cannot be read (" + e.getMessage()
                    + "). If this data folder is from a backup, run this command again once it can, before you go on.");
            return Optional.empty();
        }
    }

    private Optional<SuppliedRange> search(int partition) throws IOException {
        Optional<SuppliedRange> found = Optional.empty();
        long from = store.startHeight(partition);
        for (String name : bucket.startsAfter(partition, StartName.ofOwn(store, partition))) {
            Optional<SuppliedRange> next = bucket.start(partition, name).flatMap(this::forThisFolder);
            if (next.isPresent()) {
                long height = next.get().range().first().height() - 1;
                if (lacksAnyBetween(partition, from, height)) {
                    found = next;
                    from = height;
                }
            }
        }
        return found;
    }

    /** The stored batches are used only if the folder ends before them. Members may have gone back to an earlier roster. */
    private Optional<SuppliedRange> forThisFolder(SuppliedRange stored) {
        LogStart start = Objects.requireNonNull(stored.start());
        int partition = stored.range().partition();
        if (start.trim().batch().header().epoch() > seat.roster().epoch()) {
            return Optional.empty();
        } else if (start.snapshot().height() >= store.height(partition)) {
            boolean isLost = store.localLog()
                    .branch(partition)
                    .enacted()
                    .givesUp(stored.range().certificate());
            return isLost ? Optional.empty() : Optional.of(stored);
        }
        return readUnlessMissing(partition, start.snapshot().height())
                .filter(own -> start.isFollowedBy(own.first()))
                .map(own -> new SuppliedRange(start, new Anchors(store, seat::roster).addTo(own)));
    }

    private boolean lacksAnyBetween(int partition, long afterHeight, long lastHeight) {
        for (long reached = afterHeight; reached < Math.min(lastHeight, store.height(partition)); ) {
            Optional<CertifiedRange> next = readUnlessMissing(partition, reached);
            if (next.isEmpty()) {
                return true;
            }
            reached = next.get().last().height();
        }
        return false;
    }

    private Optional<CertifiedRange> readUnlessMissing(int partition, long afterHeight) {
        try {
            return store.read(partition, afterHeight, 1);
        } catch (DamagedHistoryException e) {
            // An outage is not listed as damage.
            if (store.damage().stream().noneMatch(place -> place.partition() == partition)) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
