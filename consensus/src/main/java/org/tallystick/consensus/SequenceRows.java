package org.tallystick.consensus;

import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.PublisherId;

/**
 * A hash table from a partition's publishers to their sequence numbers, in flat arrays. With 6,000 partitions each look-up
 * starts from a cold cache, and a general map's chain of objects was the replica's largest cost.
 *
 * <p>A row's number holds until the next {@link #findOrAdd}.
 */
final class SequenceRows {
    static final int NONE = -1;

    // The columns. A next sequence number of 0 means that the publisher has none, and such rows are dropped in time.
    static final int SESSION = 0;
    static final int NEXT = 1;
    static final int SESSION_AT_TIP = 2;
    static final int NEXT_AT_TIP = 3;

    /** The value of {@link #NEXT_AT_TIP} for which the row's hash was made, or 0. */
    static final int HASHED_NEXT = 4;

    /** The publisher's fingerprint, made odd. It is 0 in a free row. */
    private static final int KEY = 5;

    private static final int COLUMNS = 6;

    /** Odd and unknown to others, so that nobody can make up publishers that crowd one spot. */
    private final long mixer;

    private long[] cells = new long[COLUMNS];
    private @Nullable PublisherId[] publishers = new PublisherId[1];
    private byte[] hashes = new byte[0];
    private int capacity = 1;
    private int used;

    SequenceRows(long secret) {
        mixer = (secret * 0x9e3779b97f4a7c15L) | 1;
    }

    int capacity() {
        return capacity;
    }

    long get(int row, int column) {
        return cells[row * COLUMNS + column];
    }

    void set(int row, int column, long value) {
        cells[row * COLUMNS + column] = value;
    }

    PublisherId publisher(int row) {
        return Objects.requireNonNull(publishers[row]);
    }

    Digest hash(int row) {
        return Digest.at(hashes, row * Digest.BYTES);
    }

    void setHash(int row, Digest hash) {
        hash.copyTo(hashes, row * Digest.BYTES);
    }

    int find(PublisherId publisher) {
        int row = placeOf(publisher);
        return get(row, KEY) == 0 ? NONE : row;
    }

    int findOrAdd(PublisherId publisher) {
        int row = placeOf(publisher);
        if (get(row, KEY) != 0) {
            return row;
        }
        if (4 * (used + 1) > 3 * capacity) {
            rebuild();
            row = placeOf(publisher);
        }
        set(row, KEY, publisher.fingerprint() | 1);
        publishers[row] = publisher;
        used++;
        return row;
    }

    private int firstPlaceOf(PublisherId publisher) {
        return (int) ((publisher.fingerprint() * mixer) >>> 40) & (capacity - 1);
    }

    /** The publisher's row, or else the free one where it would go. */
    private int placeOf(PublisherId publisher) {
        long key = publisher.fingerprint() | 1;
        for (int row = firstPlaceOf(publisher); ; row = (row + 1) & (capacity - 1)) {
            long found = get(row, KEY);
            if (found == 0 || (found == key && publisher.equals(publishers[row]))) {
                return row;
            }
        }
    }

    private void rebuild() {
        long[] oldCells = cells;
        @Nullable PublisherId[] oldPublishers = publishers;
        int[] kept = IntStream.range(0, capacity)
                .filter(row -> get(row, NEXT_AT_TIP) != 0)
                .toArray();
        used = kept.length;
        capacity = 2 * Integer.highestOneBit(2 * used + 1);
        cells = new long[capacity * COLUMNS];
        publishers = new PublisherId[capacity];
        hashes = new byte[capacity * Digest.BYTES];
        for (int old : kept) {
            int row = placeOf(Objects.requireNonNull(oldPublishers[old]));
            System.arraycopy(oldCells, old * COLUMNS, cells, row * COLUMNS, COLUMNS);
            publishers[row] = oldPublishers[old];
            set(row, HASHED_NEXT, 0);
        }
    }
}
