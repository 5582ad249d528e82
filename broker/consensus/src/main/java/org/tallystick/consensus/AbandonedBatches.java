package org.tallystick.consensus;

import java.util.List;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Ends the {@link UncertifiedBytes} of batches in partitions where nothing happens any more, so that no later view or certificate will. A
 * batch that no quorum is known to have prepared is let go. A lock cannot be, so it is shown to the others, who then have the same
 * reason to change the view and certify it.
 */
final class AbandonedBatches {
    private static final int LOOKED_AT_PER_TICK = 512;

    /** Locks are shown at 4 MB a second, and ten a second at most, because each costs every peer five signature checks. */
    private static final long SHOWN_BYTES_PER_MICRO = 4;

    private static final long MIN_SHOWN_BYTES = 400L * Limits.KIB;

    private final Context context;
    private final Partitions partitions;
    private final TokenBucket showing = new TokenBucket(() -> 1, 1);
    private int cursor;

    AbandonedBatches(Context context, Partitions partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    void tick() {
        List<Partition> all = partitions.all();
        for (int i = 0; i < Math.min(LOOKED_AT_PER_TICK, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            if (partition.chain.holdsUncertified()) {
                if (!awaitsVotes(partition)) {
                    partition.releaseUnproven();
                }
                showLockIfStuck(partition);
            }
        }
    }

    /** Votes count only in an open round, and a round is open for a limited time. A view's base waits as long for its round. */
    private boolean awaitsVotes(Partition partition) {
        long since = partition.awaitsFirstProposal() ? partition.partitionTimes.viewEnteredAt : partition.preparedAt();
        return context.since(since) <= Rounds.LIFETIME_MICROS;
    }

    private void showLockIfStuck(Partition partition) {
        long since = partition.partitionTimes.unfinishedSince;
        if (since == Context.NEVER
                || context.since(Math.max(since, partition.viewVotes().lockShownAt)) < Rounds.LIFETIME_MICROS
                || context.now < showing.nextAt()) {
            return;
        }
        LockChain lock = partition.lockChainAbove(partition.certifiedHeight());
        if (lock != null && !lock.batches().isEmpty()) {
            partition.viewVotes().lockShownAt = context.now;
            showing.spend(context.now, Math.max(MIN_SHOWN_BYTES, lock.batchBytes()) / SHOWN_BYTES_PER_MICRO);
            context.effects.broadcast(lock);
        }
    }
}
