package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.KeyRegistry;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/**
 * Takes the replica's {@link Effects} that concern clients, and hands them to the shards once a turn. All but {@link
 * #shard} is for the replica's thread, which pays one small object per announcement and one task per shard and turn.
 */
public final class Serving {
    /** A shard whose thread is this far behind is skipped until it has drained, and then drops its connections. */
    static final long MAX_BACKLOG_BYTES = 256L * Limits.MIB;

    private static final class Mailbox {
        final Shard shard;
        final AtomicLong backlogBytes = new AtomicLong();
        boolean hasMissedTurns;

        Mailbox(Shard shard) {
            this.shard = shard;
        }
    }

    private final int groupId;
    private final ServingHost host;
    private final Catalog catalog;
    private final Permissions permissions;
    private final PlacementIndex placements = new PlacementIndex();
    private final PartitionHeights heights = new PartitionHeights();
    private final ServingCounters servingCounters = new ServingCounters();
    private final AdmissionController admission;
    private final List<Mailbox> mailboxes = new ArrayList<>();
    private Standing standing = Standing.CATCHING_UP;
    private boolean hasSteppedDown;
    private TurnOutput turn = new TurnOutput();
    private long certifiedRecords;
    private long latestBatchMillis;

    /** Makes one shard for each thread. {@code recovered} is what the replica starts from. */
    public Serving(
            Seat seat,
            RecoveredState recovered,
            Inspector inspector,
            History history,
            ServingHost host,
            List<? extends ShardThread> threads) {
        groupId = seat.groupId();
        this.host = host;
        admission = new AdmissionController(seat, host, servingCounters);
        catalog = new Catalog(seat.roster());
        permissions = new Permissions(catalog, inspector::roster);
        heights.raise(Catalog.GOVERNANCE_PARTITION, 0);
        recovered
                .governance()
                .forEach(batch -> hostedBy(batch)
                        .forEach(placement -> heights.add(placement, groupId, checksSignatures(placement))));
        for (RecoveredPartition partition : recovered.partitions()) {
            ChainHead certified = partition.certified();
            if (certified != null) {
                heights.raise(partition.partition(), certified.height());
            }
        }
        var memoryQuotas = new MemoryQuotas(seat);
        for (ShardThread thread : threads) {
            mailboxes.add(new Mailbox(new Shard(
                    admission,
                    inspector,
                    history,
                    host,
                    thread,
                    servingCounters,
                    heights.copy(),
                    permissions,
                    placements,
                    memoryQuotas,
                    threads.size())));
        }
        mailboxes.forEach(mailbox -> mailbox.shard.recovery = recovered.recovery());
        mailboxes.forEach(mailbox -> mailbox.shard.mayLackWhatItInherits = seat.isNew());
    }

    /** The shard that runs on the thread with this index. */
    public Shard shard(int index) {
        return mailboxes.get(index).shard;
    }

    /** An expired guest counts as revoked. Any thread may call this. */
    public boolean isRevoked(AppId app) {
        return app.hasExpiredBy(host.dateMillis())
                || permissions.revokedAt(permissions.memberOf(app), app) != Revocations.NEVER;
    }

    /** What the governance log says of encrypted topics. Any thread may take its views. */
    public KeyRegistry keys() {
        return catalog.keys();
    }

    /** The exchange's format level. Any thread may ask. */
    public int level() {
        return permissions.level();
    }

    /** See {@link Effects#certified}. The list must not change afterwards. */
    public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        var announcement = new Announcement(batches, range);
        turn.add(announcement);
        heights.raise(announcement.partition, announcement.lastHeight);
        if (announcement.partition == Catalog.GOVERNANCE_PARTITION) {
            for (Batch batch : batches) {
                for (Placement placement : hostedBy(batch)) {
                    boolean checksSignatures = checksSignatures(placement);
                    heights.add(placement, groupId, checksSignatures);
                    notice(shard -> shard.heights.add(placement, groupId, checksSignatures));
                }
                if (catalog.revisedAtHeight() == batch.height()) {
                    notice(Shard::onRightsRevised);
                }
            }
        }
    }

    /**
     * Runs the task on each shard that acknowledges this slice, which was certified in this turn, once it has.
     * The last shard runs it in any case, since the slowest slices are those whose clients have left.
     */
    public void afterAcknowledging(SliceHeader slice, Runnable task) {
        var shardsLeft = new AtomicInteger(mailboxes.size());
        notice(shard -> {
            if (shardsLeft.decrementAndGet() == 0
                    || !shard.acknowledgements.sessionsOf(slice.publisher()).isEmpty()) {
                task.run();
            }
        });
    }

    /** Runs the task on each shard that delivers this batch, which was certified in this turn, once one subscriber has been sent it. */
    public void afterDelivering(Batch batch, Runnable task) {
        notice(shard -> shard.subscriptionIndex.afterDelivering(batch, task));
    }

    /** See {@link Effects#passed}. */
    public void passed(SliceHeader slice) {
        turn.declined.add(slice);
        notice(shard -> shard.onPassed(slice));
    }

    /** See {@link Effects#refused}. */
    public void refused(SliceHeader slice, Refusal reason) {
        turn.declined.add(slice);
        notice(shard -> shard.onRefused(slice, reason));
    }

    /** See {@link Effects#recoveryLearned}. */
    public void recoveryLearned(JournalRecord.RecoveryStatus recovery) {
        mailboxes.forEach(mailbox -> mailbox.shard.recovery = recovery);
        notice(Shard::onRecovery);
    }

    /** No batch of these is served, because the node cannot always tell where its log leaves the kept one (P2). */
    public void setLostPartitions(Set<Integer> partitions) {
        mailboxes.forEach(mailbox -> mailbox.shard.lostPartitions = partitions);
    }

    /** See {@link Effects#standingChanged}. */
    public void standingChanged(Standing changed) {
        setStanding(changed, false);
    }

    /** The node has caught up, but does not keep up. Like one that is cut off it takes no publish, and serves what it holds (P5). */
    public void stepDown() {
        setStanding(Standing.CUT_OFF, true);
    }

    private void setStanding(Standing changed, boolean isSteppedDown) {
        standing = changed;
        hasSteppedDown = isSteppedDown;
        notice(shard -> shard.onStanding(changed, isSteppedDown));
    }

    /** See {@link Effects#missed}. */
    public void missed(long members) {
        notice(shard -> shard.standbys.onMissed(members));
    }

    void sendClientsAway() {
        mailboxes.forEach(mailbox -> mailbox.shard.thread.execute(mailbox.shard::sendClientsAway));
    }

    /** What the shards have counted, by name. Any thread may call this. */
    public Map<String, Long> counters() {
        var values = new TreeMap<String, Long>();
        servingCounters.addTo(values);
        admission.addGaugesTo(values);
        return values;
    }

    /** In all partitions, since this start. */
    public long certifiedRecords() {
        return certifiedRecords;
    }

    /** The time that its leader gave the batch that was certified last. */
    public long latestBatchMillis() {
        return latestBatchMillis;
    }

    long connections() {
        return servingCounters.connections.sum();
    }

    /** Call this after each {@link Replica#finishTurn}. Nothing reaches a client before. */
    public void finishTurn() {
        boolean hasNews = turn.sizeBytes > 0;
        // The first shard that gets the turn also gives its credits back, which spares this thread a look at every
        // slice.
        boolean isAdmissionTold = false;
        for (Mailbox mailbox : mailboxes) {
            if (mailbox.hasMissedTurns) {
                restartIfDrained(mailbox);
            } else if (hasNews) {
                isAdmissionTold |= post(mailbox, turn, !isAdmissionTold);
            }
        }
        if (!isAdmissionTold && (hasNews || admission.isAwaited())) {
            admission.onTurn(turn);
        }
        if (hasNews) {
            if (turn.records > 0) {
                certifiedRecords += turn.records;
                latestBatchMillis = turn.batches[turn.batchCount - 1].timeMillis();
            }
            turn = new TurnOutput();
        }
    }

    /** Returns false if the shard is too far behind. */
    private boolean post(Mailbox mailbox, TurnOutput output, boolean tellsAdmission) {
        if (mailbox.backlogBytes.get() > MAX_BACKLOG_BYTES) {
            mailbox.hasMissedTurns = true;
            return false;
        }
        mailbox.backlogBytes.addAndGet(output.sizeBytes);
        mailbox.shard.thread.execute(() -> {
            mailbox.backlogBytes.addAndGet(-output.sizeBytes);
            if (tellsAdmission) {
                admission.onTurn(output);
            }
            mailbox.shard.onTurn(output);
        });
        return true;
    }

    private void restartIfDrained(Mailbox mailbox) {
        if (mailbox.backlogBytes.get() == 0) {
            mailbox.hasMissedTurns = false;
            PartitionHeights latest = heights.copy();
            Standing present = standing;
            boolean isSteppedDown = hasSteppedDown;
            mailbox.shard.thread.execute(() -> mailbox.shard.restart(latest, present, isSteppedDown));
        }
    }

    private void notice(Consumer<Shard> notice) {
        turn.add(notice);
    }

    /** Applies a governance batch, and returns those of its placements that this group has a part of. */
    private List<Placement> hostedBy(Batch governance) {
        List<Placement> placed = catalog.apply(governance);
        for (Placement placement : placed) {
            placements.add(
                    placement, catalog.historyOf(placement.firstPartition()).orElseThrow());
            if (placement.firstIndex() > 0 && !mailboxes.isEmpty()) {
                notice(shard -> shard.onGrown(placement.topic()));
            }
        }
        List<Placement> hosted = placed.stream()
                .filter(placement -> placement.groups().contains(groupId))
                .toList();
        permissions.follow(catalog, hosted);
        return hosted;
    }

    private boolean checksSignatures(Placement placement) {
        return catalog.topicOf(placement.firstPartition()).orElseThrow().checksSignatures();
    }
}
