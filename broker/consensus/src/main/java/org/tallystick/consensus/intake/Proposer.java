package org.tallystick.consensus.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.CheckpointSchedule;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.LaneQueues;
import org.tallystick.consensus.health.Pacemaker;
import org.tallystick.consensus.health.PerPartition;
import org.tallystick.consensus.health.SendInterval;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.rules.Sequences;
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
public final class Proposer {
    private static final int BATCH_BYTES = 512 * Limits.KIB;
    private static final int BUNDLES_PER_WINDOW = 8;
    /** Half of what a follower accepts, so that one that is a little behind can still vote. */
    private static final int PIPELINE_BATCHES = Limits.MAX_RANGE_BATCHES / 2;

    private static final int PIPELINE_BYTES = Limits.MAX_RANGE_BYTES / 2;

    private final Environment env;
    private final Core core;
    private final Partitions partitions;
    private final PerPartition<Backlog> backlogs;
    private final Requests requests;
    private final CheckpointSchedule checkpointSchedule;
    private final Pacemaker pacemaker;
    private final DiskState disk;
    private final ArrayDeque<Partition> ready = new ArrayDeque<>();
    /** Ready but for {@link Core#ensureViewSigned}. */
    private final List<Partition> unsynced = new ArrayList<>();

    private final TokenBucket bucket;
    private final LaneQueues lanes;
    private final long windowBytes;

    public Proposer(
            Environment env,
            Core core,
            PerPartition<Backlog> backlogs,
            Requests requests,
            CheckpointSchedule checkpointSchedule,
            Pacemaker pacemaker,
            DiskState disk,
            SendInterval sendInterval,
            LaneQueues lanes) {
        this.env = env;
        this.lanes = lanes;
        this.core = core;
        this.partitions = core.partitions();
        this.backlogs = backlogs;
        this.requests = requests;
        this.checkpointSchedule = checkpointSchedule;
        this.pacemaker = pacemaker;
        this.disk = disk;
        this.bucket = new TokenBucket(sendInterval::micros, 2);
        this.windowBytes = Rounds.windowBytes(env.tuning().uncertifiedBytes());
    }

    public void consider(Partition partition) {
        if (partition.mayPropose()
                && partition.isKnownToAQuorum()
                && !backlogs.of(partition).isReady
                && (hasRecordsToPropose(partition)
                        || partition.inherited() != null
                        || checkpointSchedule.mayPropose(partition, partitions.governanceHeightToPropose()))) {
            backlogs.of(partition).isReady = true;
            ready.add(partition);
        }
    }

    public void onFlushed() {
        ready.addAll(unsynced);
        unsynced.clear();
    }

    /** Proposes at once after a quiet spell, and otherwise at the set pace. */
    public void proposeIfDue() {
        if (env.now() >= nextProposalAt()) {
            propose();
        }
    }

    public long nextProposalAt() {
        return ready.isEmpty() || !canPropose() ? Long.MAX_VALUE : Math.max(env.now(), bucket.nextAt());
    }

    /**
     * A leader whose window is full owns up to all that waits for it, inherited or not. A liar may show the others an inherited slice
     * only now, and they cannot see what holds it up.
     */
    public void countWhatAwaitsRoom() {
        if (!core.hasRoomToPropose(windowBytes)) {
            ready.stream().filter(Partition::mayPropose).forEach(requests::includeInherited);
        }
    }

    private boolean hasRecordsToPropose(Partition partition) {
        return backlogs.of(partition).drainedAt != partition.chain.rewinds()
                && !backlogs.of(partition).queues().isEmpty()
                && !core.checkpoints().isResuming(partition)
                && disk.space().takesSlicesFor(partition.id);
    }

    private boolean canPropose() {
        return core.hasRoomToPropose(windowBytes) && !disk.isBehind();
    }

    private void propose() {
        var entries = new ArrayList<Proposal.Entry>();
        var withMore = new ArrayList<Partition>();

        int bytes = 0;
        while (!ready.isEmpty()
                && entries.size() < Limits.MAX_BUNDLE_LEAVES
                && bytes <= windowBytes / BUNDLES_PER_WINDOW) {
            Partition partition = ready.removeFirst();
            if (!core.ensureViewSigned(partition)) {
                unsynced.add(partition);
                continue;
            }
            backlogs.of(partition).isReady = false;
            Proposal.Entry entry = partition.mayPropose() ? nextEntry(partition) : null;
            if (entry != null) {
                entries.add(entry);

                bytes += entry.batch().sizeBytes();
                if (entry.authenticators().isEmpty() || hasRecordsToPropose(partition)) {
                    withMore.add(partition);
                }
            }
        }
        if (!entries.isEmpty()) {
            bucket.spend(env.now());
            core.propose(entries);
            withMore.forEach(Partition::markChanged);
            lanes.onProposed(bytes);
        }
    }

    /** Followers will refuse a batch that holds a slice whose credential is void, so its leader goes on in a fresh view. */
    public void dropVoidSlices() {
        for (Partition partition : partitions.all()) {
            if (requests.dropVoid(partition)) {
                withdraw(partition);
            }
        }
    }

    /** A leader cannot take a proposal back within its view, so it asks for a fresh one, and proposes the rest again there. */
    void withdraw(Partition partition) {
        if (core.abandonProposals(partition)) {
            pacemaker.renewAtOnce(partition);
        }
    }

    private Proposal.@Nullable Entry nextEntry(Partition partition) {
        Batch inherited = partition.inherited();
        if (inherited != null) {
            return new Proposal.Entry(partition.view(), inherited, List.of());
        }
        if (!partition.chain.backsLessThan(PIPELINE_BATCHES, PIPELINE_BYTES)
                || partition.chain.awaitsGovernanceCertificate()) {
            return null;
        }
        Seat seat = env.seat();
        long governanceHeight = governanceHeightFor(partition);
        int epoch = core.epochs().at(governanceHeight);
        int level = partitions.catalog().levelFor(partition.id, governanceHeight);
        long checkpointMillis = core.checkpoints().timeFor(partition, env.wallMillis());
        Checkpoint checkpoint = checkpointSchedule.mayPropose(partition, governanceHeight)
                ? core.checkpoints()
                        .next(
                                partition,
                                checkpointMillis,
                                env.wallMillis(),
                                governanceHeight,
                                checkpointSchedule.mayTrim(partition, governanceHeight))
                : null;
        if (checkpoint != null) {
            return new Proposal.Entry(
                    partition.view(),
                    Batch.checkpointAfter(
                                    partition.chain.tip(),
                                    seat.groupId(),
                                    epoch,
                                    checkpointMillis,
                                    governanceHeight,
                                    checkpoint)
                            .atLevel(level),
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
                        partition.chain.tip(),
                        seat.groupId(),
                        epoch,
                        env.wallMillis(),
                        governanceHeight,
                        List.of(slices))
                .atLevel(level);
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
        Predicate<PublisherQueue.Request> fitsShares = requests.sharesFor(partition, env.wallMillis());
        long governanceHeight = governanceHeightFor(partition);
        Sequences.Trial trial =
                sequences.trial(Math.max(env.wallMillis(), partition.chain.tipMillis()), governanceHeight);
        for (PublisherQueue queue : backlogs.of(partition).queues().values()) {
            SequenceState state = sequences.atTip(queue.first().content().rowKey());
            PublisherQueue.Request next;
            while ((next = queue.at(state.nextSequence())) != null && state.isFollowedBy(next.content())) {
                if (!partitions.rights().allows(partition.restrictedTopic(), next.content(), governanceHeight)
                        || !fitsShares.test(next)
                        || trial.judge(state, next.content()) != Sequences.Verdict.NEXT) {
                    isAnyHeldBack = true;
                    break;
                }
                bytes += next.sizeBytes();
                if (!chosen.isEmpty()
                        && (bytes > BATCH_BYTES
                                || chosen.size() == Limits.MAX_BATCH_SLICES
                                || mustBeApart(chosen.getFirst(), next.submission()))) {
                    chosen.forEach(served ->
                            sendToBack(partition, served.slice().publisher().rowOwner()));
                    return chosen;
                }
                chosen.add(next.submission());
                if (next == queue.first()) {
                    requests.onProposed(queue);
                }
                state = SequenceState.after(next.content());
            }
        }
        // A checkpoint may make room for a slice that has been held back, and followers then expect it to be logged.
        backlogs.of(partition).drainedAt = isAnyHeldBack ? -1 : partition.chain.rewinds();
        return chosen;
    }

    private static boolean mustBeApart(Submission one, Submission other) {
        return Enactment.isBarrier(one.slice()) || Enactment.isBarrier(other.slice());
    }

    private void sendToBack(Partition partition, PublisherId publisher) {
        Backlog backlog = backlogs.of(partition);
        backlog.add(publisher, Objects.requireNonNull(backlog.queues().get(publisher)));
    }
}
