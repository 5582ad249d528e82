package org.tallystick.consensus.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
import org.tallystick.consensus.health.WatchedTime;
import org.tallystick.consensus.health.Waves;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.rules.Sequences;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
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
    private final Prefetch prefetch;
    private final CheckpointSchedule checkpointSchedule;
    private final WatchedTime watchedTime;
    private final Pacemaker pacemaker;
    private final DiskState disk;
    private final ArrayDeque<Partition> ready = new ArrayDeque<>();
    /** Ready but for {@link Core#ensureViewSigned}. */
    private final List<Partition> unsynced = new ArrayList<>();

    private final Waves waves;
    private final LaneQueues lanes;
    private final long windowBytes;

    /** Those whose checkpoint has found the window for checkpoints full. */
    private final Set<Partition> awaitingRoom = new LinkedHashSet<>();

    /** True if somebody waits for one of those. */
    private boolean isAnyAwaited;

    private final RoutineCheckpoints routine;

    /** True if the last proposal had no room for all that waited. The rest follows at once. */
    private boolean hasOverflowed;

    public Proposer(
            Environment env,
            Core core,
            PerPartition<Backlog> backlogs,
            Requests requests,
            Prefetch prefetch,
            CheckpointSchedule checkpointSchedule,
            WatchedTime watchedTime,
            Pacemaker pacemaker,
            DiskState disk,
            Waves waves,
            LaneQueues lanes) {
        this.env = env;
        this.lanes = lanes;
        this.core = core;
        this.partitions = core.partitions();
        this.backlogs = backlogs;
        this.requests = requests;
        this.prefetch = prefetch;
        this.checkpointSchedule = checkpointSchedule;
        this.watchedTime = watchedTime;
        this.pacemaker = pacemaker;
        this.disk = disk;
        this.waves = waves;
        this.routine = new RoutineCheckpoints(env.clock(), this::makeReady);
        this.windowBytes = Rounds.windowBytes(env.tuning().uncertifiedBytes());
    }

    public void consider(Partition partition) {
        if (!partition.mayPropose() || !partition.isKnownToAQuorum() || backlogs.of(partition).isReady) {
            return;
        }
        if (hasRecordsToPropose(partition)
                || partition.inherited() != null
                || takesCheckpointNow(partition, partitions.governanceHeightToPropose(), false)) {
            makeReady(partition);
        }
    }

    /** One that nobody waits for is put off until its turn. */
    private boolean takesCheckpointNow(Partition partition, long governanceHeight, boolean isItsTurn) {
        if (!checkpointSchedule.mayPropose(partition, governanceHeight)) {
            return false;
        }
        boolean isPutOff = !isItsTurn && checkpointSchedule.isRoutine(partition);
        if (isPutOff) {
            routine.add(partition);
        }
        return !isPutOff;
    }

    private void makeReady(Partition partition) {
        if (!backlogs.of(partition).isReady) {
            backlogs.of(partition).isReady = true;
            ready.add(partition);
        }
    }

    public void onFlushed() {
        ready.addAll(unsynced);
        unsynced.clear();
    }

    /** Proposes at once after a quiet spell, and otherwise with the next wave. */
    public void proposeIfDue() {
        if (!awaitingRoom.isEmpty() && core.hasRoomForCheckpoints(windowBytes, isAnyAwaited)) {
            awaitingRoom.forEach(this::makeReady);
            awaitingRoom.clear();
            isAnyAwaited = false;
        }
        routine.releaseIfDue();
        if (env.now() >= readyDueAt()) {
            routine.releaseSome();
            propose();
        }
    }

    public long nextProposalAt() {
        return Math.min(readyDueAt(), routine.dueAt());
    }

    private long readyDueAt() {
        if (ready.isEmpty() || !canPropose()) {
            return Long.MAX_VALUE;
        }
        return hasOverflowed ? env.now() : waves.nextProposalAt();
    }

    public void onPeersProposal(int member) {
        waves.onProposal(member);
        routine.onPeersProposal();
    }

    /**
     * A leader whose window is full owns up to all that waits for it, inherited or not. A liar may show the others an inherited slice
     * only now, and they cannot see what holds it up.
     */
    public void countWhatAwaitsRoom() {
        awaitingRoom.stream()
                .filter(partition -> partition.mayPropose() && partition.inherited() != null)
                .forEach(requests::includeInherited);
        if (!core.hasRoomToPropose(windowBytes)) {
            ready.stream().filter(Partition::mayPropose).forEach(requests::includeInherited);
            MemberTurns.reorder(ready, backlogs, env.seat().size());
        }
    }

    private boolean hasRecordsToPropose(Partition partition) {
        return backlogs.of(partition).drainedAt != partition.chain.rewinds()
                && !backlogs.of(partition).isEmpty()
                && !core.checkpoints().isResuming(partition)
                && !checkpointSchedule.backsADoubtfulCheckpoint(partition)
                && disk.space().takesSlicesFor(partition.id);
    }

    private boolean canPropose() {
        return core.hasRoomToPropose(windowBytes) && !disk.isBehind();
    }

    private void prefetchReady() {
        var slices = new ArrayList<Slice>(Math.min(ready.size(), Limits.MAX_BUNDLE_LEAVES));
        for (Iterator<Partition> next = ready.iterator();
                next.hasNext() && slices.size() < Limits.MAX_BUNDLE_LEAVES; ) {
            PublisherQueue queue = backlogs.of(next.next()).first();
            if (queue != null) {
                slices.add(queue.first().content());
            }
        }
        prefetch.forJudging(slices);
    }

    private void propose() {
        prefetchReady();
        var entries = new ArrayList<Proposal.Entry>();
        var withMore = new ArrayList<Partition>();
        hasOverflowed = false;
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
            hasOverflowed |= !ready.isEmpty();
            waves.onProposal(env.self());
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
            return inherited.checkpoint() == null || findsRoomForCheckpoint(partition)
                    ? new Proposal.Entry(partition.view(), inherited, List.of())
                    : null;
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
        Checkpoint checkpoint = takesCheckpointNow(partition, governanceHeight, routine.takeTurn(partition))
                        && findsRoomForCheckpoint(partition)
                ? core.checkpoints()
                        .next(
                                partition,
                                checkpointMillis,
                                env.wallMillis(),
                                governanceHeight,
                                checkpointSchedule.mayTrim(partition, governanceHeight),
                                checkpointSchedule.leastSteadyMillis(),
                                watchedTime.toState(partition, checkpointMillis))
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

    private boolean findsRoomForCheckpoint(Partition partition) {
        boolean isAwaited = partition.inherited() != null || !checkpointSchedule.isRoutine(partition);
        boolean hasRoom = core.hasRoomForCheckpoints(windowBytes, isAwaited);
        if (!hasRoom) {
            isAnyAwaited |= isAwaited;
            awaitingRoom.add(partition);
        }
        return hasRoom;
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
        for (PublisherQueue queue : backlogs.of(partition)) {
            SequenceState state = sequences.atTip(queue.rowKey);
            PublisherQueue.Request next;
            while ((next = queue.at(state.nextSequence())) != null && state.isFollowedBy(next.content())) {
                if (!partitions.mayLog(partition, next.content(), governanceHeight)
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
                    chosen.forEach(served -> sendToBack(partition, served.slice()));
                    hasOverflowed = true;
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

    private void sendToBack(Partition partition, Slice served) {
        Backlog backlog = backlogs.of(partition);
        PublisherQueue queue = Objects.requireNonNull(backlog.queueFor(served));
        backlog.remove(queue);
        backlog.add(queue);
    }
}
