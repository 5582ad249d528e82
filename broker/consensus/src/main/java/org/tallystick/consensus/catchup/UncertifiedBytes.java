package org.tallystick.consensus.catchup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Bounds the uncertified batches that this replica holds on each member's word (P9). A member whose account is full gets no vote for a
 * new batch, so every charge must end: by a certificate, by the start of a later view, or through {@link AbandonedBatches}.
 */
public final class UncertifiedBytes {

    /** 250 KB a second, which is much less than {@link AbandonedBatches} gets certified. */
    private static final long MICROS_PER_BYTE_WHEN_FULL = 4;

    private static final long ABANDONED_BYTES_PER_MICRO = 8;

    private final Holdings holdings;
    private final long maxBytesEach;
    private final TokenBucket[] locksWhenFull;
    private final TokenBucket[] abandoned;
    /** By leader, the partitions in which a batch has found no room. */
    private final List<Set<Partition>> waiting;

    public UncertifiedBytes(Holdings holdings, int members, long maxBytesEach) {
        this.holdings = holdings;
        this.maxBytesEach = maxBytesEach;
        waiting = Stream.<Set<Partition>>generate(LinkedHashSet::new)
                .limit(members)
                .toList();
        locksWhenFull = TokenBucket.several(members, MICROS_PER_BYTE_WHEN_FULL, 1);
        abandoned = TokenBucket.several(members, 1, 1);
    }

    /** Whether to prepare a new batch of this leader's. */
    public boolean admitsBatch(Partition partition, int leader, long now) {
        boolean hasRoom = hasRoomFor(leader, now);
        if (!hasRoom) {
            waiting.get(leader).add(partition);
        }
        return hasRoom;
    }

    /** Has the refused batches looked at again once there is room. Nothing else may happen in their partitions until a timeout. */
    public void tick(long now) {
        for (int leader = 0; leader < waiting.size(); leader++) {
            if (hasRoomFor(leader, now)) {
                waiting.get(leader).forEach(Partition::markChanged);
                waiting.get(leader).clear();
            }
        }
    }

    private boolean hasRoomFor(int member, long now) {
        long abandonedBytes = Math.max(0, abandoned[member].nextAt() - now) * ABANDONED_BYTES_PER_MICRO;
        return holdings.uncertifiedBytes(member) + abandonedBytes < maxBytesEach;
    }

    /**
     * Whether to take a lock's batches from this member. A full account slows that down and never stops it: replicas that were
     * each full of different locks could otherwise never gather a quorum for any of them.
     */
    boolean admitsLock(int member, long bytes, long now) {
        if (holdings.uncertifiedBytes(member) < maxBytesEach) {
            return true;
        }
        boolean isDue = now >= locksWhenFull[member].nextAt();
        if (isDue) {
            locksWhenFull[member].spend(now, bytes + Holdings.OVERHEAD_BYTES);
        }
        return isDue;
    }

    /**
     * The room of a batch that will not be certified comes back at 8 MB a second. No rate counts such batches, so a leader
     * could otherwise keep its followers' disks so busy with them that they neither proposed nor caught up.
     */
    public void onAbandoned(int member, Batch batch, long now) {
        abandoned[member].spend(now, batch.sizeBytes() / ABANDONED_BYTES_PER_MICRO);
    }
}
