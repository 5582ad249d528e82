package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.rate.TokenBucket;
import org.tallystick.ledger.roster.Seat;

/** The leader's part: closes a batch for each partition that has something waiting, and proposes them as one bundle. */
final class Proposer {
    private static final int BATCH_BYTES = 512 * Limits.KIB;
    private static final int BUNDLE_BYTES = 2 * Limits.MIB;
    /** Half of what a follower accepts, so that one that is a little behind can still vote. */
    private static final int PIPELINE_BATCHES = Limits.MAX_RANGE_BATCHES / 2;

    private static final int PIPELINE_BYTES = Limits.MAX_RANGE_BYTES / 2;

    private final Context context;
    private final Partitions partitions;
    private final Rounds rounds;
    private final Ordering ordering;
    private final Requests requests;
    private final ArrayDeque<Partition> ready = new ArrayDeque<>();
    /**
     * Ready but for a sync and its envelope. Without the sync, a power cut could make this leader propose one height twice, as a
     * liar does. Without the envelope so could a lost disk, since no peer would have a counter by which to show the loss.
     */
    private final List<Partition> unsynced = new ArrayList<>();

    private final TokenBucket tokenBucket;

    Proposer(Context context, Partitions partitions, Rounds rounds, Ordering ordering, Requests requests) {
        this.context = context;
        this.partitions = partitions;
        this.rounds = rounds;
        this.ordering = ordering;
        this.requests = requests;
        this.tokenBucket = new TokenBucket(context.sendInterval::micros, 2);
    }

    void consider(Partition partition) {
        if (partition.mayPropose
                && partition.isKnownToAQuorum()
                && !partition.isReady
                && (hasRecordsToPropose(partition)
                        || inherited(partition) != null
                        || CheckpointTimers.mayPropose(context, partition, partitions.governanceHeightToPropose()))) {
            partition.isReady = true;
            ready.add(partition);
        }
    }

    void onFlushed() {
        ready.addAll(unsynced);
        unsynced.clear();
    }

    /** Proposes at once after a quiet spell, and otherwise at the set pace. */
    void proposeIfDue() {
        if (context.now >= nextProposalAt()) {
            propose();
        }
    }

    long nextProposalAt() {
        return ready.isEmpty() || !canPropose() ? Long.MAX_VALUE : Math.max(context.now, tokenBucket.nextAt());
    }

    private boolean hasRecordsToPropose(Partition partition) {
        return partition.drainedAt != partition.chain.rewinds()
                && !partition.backlogs.isEmpty()
                && !partition.hasUnstatedRecovery()
                && context.diskSpace.takesSlicesFor(partition.id);
    }

    private boolean canPropose() {
        return context.isDiskVouchedFor && rounds.hasRoomToPropose(context.self()) && !context.isDiskBehind();
    }

    private void propose() {
        var entries = new ArrayList<Proposal.Entry>();
        var proposing = new ArrayList<Partition>();
        int bytes = 0;
        while (!ready.isEmpty() && entries.size() < Limits.MAX_BUNDLE_LEAVES && bytes < BUNDLE_BYTES) {
            Partition partition = ready.removeFirst();
            if (!context.groupCommit.ensureSignedSince(partition.viewSyncedByFlush)) {
                unsynced.add(partition);
                continue;
            }
            partition.isReady = false;
            Proposal.Entry entry = partition.mayPropose ? nextEntry(partition) : null;
            if (entry != null) {
                entries.add(entry);
                proposing.add(partition);
                bytes += entry.batch().sizeBytes();
            }
        }
        if (entries.isEmpty()) {
            return;
        }
        tokenBucket.spend(context.now);
        var proposal = new Proposal(entries);
        // It need not wait for the sync, since a proposal is no vote. The price: see Partition.mayPropose.
        context.effects.broadcast(proposal);
        var admitted = new BitSet();
        admitted.set(0, entries.size());
        ordering.onProposal(context.self(), proposal, admitted);
        for (int i = 0; i < entries.size(); i++) {
            // If it could not back its own batch it would propose that height again. It asks for a fresh view instead.
            Partition partition = proposing.get(i);
            partition.mayPropose &=
                    partition.chain.tip().hash().equals(entries.get(i).batch().hash());
        }
    }

    /**
     * The end of a chain inherited from an earlier view. Only that is proposed again: a vote on an earlier batch of it
     * would make a short new lock, which would outrank a longer committed one.
     */
    private @Nullable Batch inherited(Partition partition) {
        return partition.mayPrepare(partition.view(), partition.chain.tipHeight())
                ? partition.chain.lastBacked()
                : null;
    }

    private Proposal.@Nullable Entry nextEntry(Partition partition) {
        Batch inherited = inherited(partition);
        if (inherited != null) {
            return new Proposal.Entry(partition.view(), inherited, List.of());
        }
        if (!partition.chain.backsLessThan(PIPELINE_BATCHES, PIPELINE_BYTES)
                || partition.chain.awaitsGovernanceCertificate()) {
            return null;
        }
        Seat seat = context.seat;
        long governanceHeight = governanceHeightFor(partition);
        int epoch = context.epochs.at(governanceHeight);
        Checkpoint checkpoint = CheckpointTimers.mayPropose(context, partition, governanceHeight)
                ? partition.checkpointAt(context.wallMillis, governanceHeight)
                : null;
        if (checkpoint != null) {
            return new Proposal.Entry(
                    partition.view(),
                    Batch.checkpointAfter(
                            partition.chain.tip(),
                            seat.groupId(),
                            epoch,
                            context.wallMillis,
                            governanceHeight,
                            checkpoint),
                    List.of());
        }
        List<Submission> chosen = hasRecordsToPropose(partition) ? choose(partition) : List.of();
        if (chosen.isEmpty()) {
            return null;
        }
        var slices = new Slice[chosen.size()];
        var authenticators = new Authenticator[chosen.size()];
        for (int i = 0; i < slices.length; i++) {
            slices[i] = chosen.get(i).slice();
            authenticators[i] = chosen.get(i).authenticator();
        }
        Batch batch = Batch.after(
                partition.chain.tip(), seat.groupId(), epoch, context.wallMillis, governanceHeight, List.of(slices));
        return new Proposal.Entry(partition.view(), batch, List.of(authenticators));
    }

    /** The one that the next batch will name, as heights never fall. */
    private long governanceHeightFor(Partition partition) {
        return Math.max(partition.chain.tip().governanceHeight(), partitions.governanceHeightToPropose());
    }

    /** Takes each publisher's next slices. Those that filled a batch go to the back of the line for the next. */
    private List<Submission> choose(Partition partition) {
        requests.dropIndebted(partition);
        requests.dropOverDiskShare(partition);
        var chosen = new ArrayList<Submission>();
        int bytes = 0;
        boolean isAnyHeldBack = false;
        Sequences sequences = partition.chain.sequences();
        Predicate<Slice> fitsShares = partitions.governanceSharesFor(partition, context.wallMillis);
        long governanceHeight = governanceHeightFor(partition);
        Sequences.Trial trial = sequences.trial(
                Math.max(context.wallMillis, partition.chain.tip().timeMillis()), governanceHeight);
        for (Map.Entry<PublisherId, PublisherQueue> entry : partition.backlogs.entrySet()) {
            SequenceState state = sequences.atTip(entry.getKey());
            PublisherQueue.Request next;
            while ((next = entry.getValue().byFirstSequence.get(state.nextSequence())) != null
                    && state.isFollowedBy(next.header())) {
                if (!partitions.publishRights.allows(
                                partition, next.submission().slice(), governanceHeight)
                        || !fitsShares.test(next.submission().slice())
                        || !trial.admit(next.header())) {
                    isAnyHeldBack = true;
                    break;
                }
                bytes += next.submission().sizeBytes();
                if (!chosen.isEmpty()
                        && (bytes > BATCH_BYTES
                                || chosen.size() == Limits.MAX_BATCH_SLICES
                                || mustBeApart(chosen.getFirst(), next.submission()))) {
                    chosen.forEach(
                            served -> sendToBack(partition, served.header().publisher()));
                    return chosen;
                }
                chosen.add(next.submission());
                state = SequenceState.after(next.header());
            }
        }
        // A checkpoint may make room for a slice that has been held back, and followers then expect it to be logged.
        partition.drainedAt = isAnyHeldBack ? -1 : partition.chain.rewinds();
        return chosen;
    }

    private static boolean mustBeApart(Submission one, Submission other) {
        return Enactment.isBarrier(one.slice()) || Enactment.isBarrier(other.slice());
    }

    private static void sendToBack(Partition partition, PublisherId publisher) {
        partition.backlogs.putLast(publisher, partition.backlogs.get(publisher));
    }
}
