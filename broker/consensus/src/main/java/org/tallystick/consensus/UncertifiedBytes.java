package org.tallystick.consensus;

import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Bounds the uncertified batches that this replica holds on each member's word. A member whose account is full gets no vote for a
 * new batch, so every charge must end: by a certificate, by the start of a later view, or through {@link AbandonedBatches}.
 */
final class UncertifiedBytes {
    /** For a batch that a quorum has committed. */
    static final int NOBODY = -1;

    private static final int OVERHEAD_BYTES = 1024;

    /** 250 KB a second, which is much less than {@link AbandonedBatches} gets certified. */
    private static final long MICROS_PER_BYTE_WHEN_FULL = 4;

    private static final long ABANDONED_BYTES_PER_MICRO = 8;

    private final long maxBytesEach;
    private final long[] byMember;
    private final TokenBucket[] locksWhenFull;
    private final TokenBucket[] abandoned;

    UncertifiedBytes(int members, long maxBytesEach) {
        this.maxBytesEach = maxBytesEach;
        byMember = new long[members];
        locksWhenFull = TokenBucket.several(members, MICROS_PER_BYTE_WHEN_FULL, 1);
        abandoned = TokenBucket.several(members, 1, 1);
    }

    /** Whether to prepare a new batch of this leader's. */
    boolean hasRoomFor(int member, long now) {
        long abandonedBytes = Math.max(0, abandoned[member].nextAt() - now) * ABANDONED_BYTES_PER_MICRO;
        return byMember[member] + abandonedBytes < maxBytesEach;
    }

    /**
     * Whether to take a lock's batches from this member. A full account slows that down and never stops it: replicas that were
     * each full of different locks could otherwise never gather a quorum for any of them.
     */
    boolean admitsLock(int member, long bytes, long now) {
        if (byMember[member] < maxBytesEach) {
            return true;
        }
        boolean isDue = now >= locksWhenFull[member].nextAt();
        if (isDue) {
            locksWhenFull[member].spend(now, bytes + OVERHEAD_BYTES);
        }
        return isDue;
    }

    void charge(int member, Batch batch) {
        add(member, batch.sizeBytes() + OVERHEAD_BYTES);
    }

    void release(int member, Batch batch) {
        add(member, -(batch.sizeBytes() + OVERHEAD_BYTES));
    }

    /**
     * Releases a batch that will not be certified. Its room comes back at 8 MB a second. No rate counts such batches, so a leader
     * could otherwise keep its followers' disks so busy with them that they neither proposed nor caught up.
     */
    void abandon(int member, Batch batch, long now) {
        release(member, batch);
        if (member != NOBODY) {
            abandoned[member].spend(now, batch.sizeBytes() / ABANDONED_BYTES_PER_MICRO);
        }
    }

    private void add(int member, long bytes) {
        if (member != NOBODY) {
            byMember[member] += bytes;
        }
    }
}
