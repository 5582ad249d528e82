package org.tallystick.consensus.catchup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.health.PerPartition;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Ends the holding of uncertified batches in partitions where nothing happens any more, so that no later view or certificate will. A
 * batch that no quorum is known to have prepared is let go. A lock cannot be, so it is shown to the others, who then have the same
 * reason to change the view and certify it. It also frees the bundle that an idle partition's lock came in.
 */
public final class AbandonedBatches {
    private static final int LOOKED_AT_PER_TICK = 512;

    /** Locks are shown at 4 MB a second, and ten a second at most, because each costs every peer five signature checks. */
    private static final long SHOWN_BYTES_PER_MICRO = 4;

    private static final long MIN_SHOWN_BYTES = 400L * Limits.KIB;

    private static final long PACKED_AFTER_MICROS = 2 * Timings.SILENCE_MICROS;

    /** A height that was locked and not certified, and since when. A certificate below it must not restart the wait (P7). */
    private static final class Awaited {
        long height;
        long since;
    }

    private final Environment env;
    private final Core core;
    private final LeaderTimeout timeout;
    private final TokenBucket showing = new TokenBucket(() -> 1, 1);
    private final Map<Partition, Long> lockShownAt = new HashMap<>();
    private final PerPartition<Awaited> awaited = new PerPartition<>(Awaited::new);
    private int cursor;

    public AbandonedBatches(Environment env, Core core, LeaderTimeout timeout) {
        this.env = env;
        this.core = core;
        this.timeout = timeout;
    }

    public void tick() {
        List<Partition> all = core.partitions().all();
        for (int i = 0; i < Math.min(LOOKED_AT_PER_TICK, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            // A busy partition's lock is soon replaced, and shares its bundle with others meanwhile.
            if (env.since(timeout.timesOf(partition).certifiedAt()) > PACKED_AFTER_MICROS) {
                core.packLock(partition);
            }
            if (partition.chain.holdsUncertified()) {
                if (!awaitsProposal(partition)) {
                    core.releaseUnproven(partition);
                }
                showLockIfStuck(partition);
            }
        }
    }

    /** A view's base is kept for its first proposal as long as a round would be. */
    private boolean awaitsProposal(Partition partition) {
        return partition.awaitsFirstProposal()
                && env.since(timeout.timesOf(partition).viewEnteredAt()) <= Rounds.LIFETIME_MICROS;
    }

    private void showLockIfStuck(Partition partition) {
        long unfinishedSince = timeout.timesOf(partition).unfinishedSince();
        if (unfinishedSince == Clock.NEVER) {
            return;
        }
        Awaited oldest = awaited.of(partition);
        if (oldest.height <= partition.certifiedHeight()) {
            oldest.height = partition.lock().leaf().height();
            oldest.since = unfinishedSince;
        }
        if (env.since(Math.max(oldest.since, lockShownAt.getOrDefault(partition, Clock.NEVER))) < Rounds.LIFETIME_MICROS
                || env.now() < showing.nextAt()) {
            return;
        }
        LockChain lock = partition.lockChainAbove(partition.certifiedHeight());
        if (lock != null && !lock.batches().isEmpty()) {
            lockShownAt.put(partition, env.now());
            showing.spend(env.now(), Math.max(MIN_SHOWN_BYTES, lock.batchBytes()) / SHOWN_BYTES_PER_MICRO);
            env.effects().broadcast(lock);
        }
    }
}
