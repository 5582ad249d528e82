package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placements;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;

/** One PBFT instance's state at one replica. The methods that change what it must remember also journal it. */
final class Partition {
    final int id;
    /** The governance height at which it was created. */
    final long createdAt;

    /** True if its topic has every replica check every signature. Its slices travel without tags. */
    final boolean checksSignatures;

    /** Null for the governance log. */
    final @Nullable TopicHistory topic;

    /** True if its topic has ever been closed to some publisher. It spares the others a look at the topic. */
    boolean isRestricted;

    final Chain chain;
    /** Its leaves in unfinished rounds, lowest first. */
    final List<Slot> slots = new ArrayList<>(2);
    /** Its slices that wait to be certified. */
    final LinkedHashMap<PublisherId, PublisherQueue> backlogs = new LinkedHashMap<>();

    final PartitionTimes partitionTimes = new PartitionTimes();

    /** True while it may have cast votes here that it no longer remembers. */
    boolean hasForgotten;
    /** True until it {@link #holdsRecoveryBase}. */
    boolean lacksRecoveryBase;

    /** True if it started this view itself since its last restart, and so knows all that it proposed in it. */
    boolean mayPropose;
    /** After so many flushes its creation and its view are on the disk. A restart before then could lead this view again. */
    long viewSyncedByFlush;

    /** False while each of its slots waits only for votes, so that a deep pipeline is not gone through at every step. */
    boolean hasStuckSlots;

    /** True if a slot has been closed, or the certified head has moved, since its slots were last looked at. */
    boolean hasFinishedSlots;

    /** The chain's {@link Chain#rewinds} when this leader last proposed all that it could, or -1 if a slice has come since or was held back. */
    long drainedAt = -1;

    // Whether it is on each of the replica's work lists.
    boolean isChanged;

    boolean isReady;

    /** Its place among those that {@link RequestTimers} times, or -1. */
    int watchIndex = -1;

    /** True until the waiting slices have been sent to a new leader. */
    boolean hasNewLeader;

    private final Context context;
    private final Catalog catalog;
    private long view;
    private long askedView;
    private int leader;
    private boolean isStarted;
    private final Lock recoveredLock;

    /** Of any later lock. Its leaf is not kept, as each object that a batch leaves behind lengthens the collector's pauses. */
    private @Nullable Supplier<QuorumProof> lockProof;

    // The ranks of its lock and of the last leaf that it prepared, as numbers: each further object is a cache miss.
    private long lockView;
    private long lockHeight;
    private long preparedView;
    private long preparedHeight;
    private long preparedAt = Context.NEVER;

    private long committedView;
    private long committedHeight;
    private Digest committedHash;
    private long inheritedHeight;
    private @Nullable ViewVotes viewVotes;

    Partition(Context context, long createdAt, Catalog catalog, RecoveredPartition stored) {
        this.topic = catalog.historyOf(stored.partition()).orElse(null);
        this.checksSignatures = topic != null && topic.latest().checksSignatures();
        this.isRestricted = topic != null && topic.hasRestrictedPublishers();
        this.context = context;
        this.catalog = catalog;
        this.id = stored.partition();
        this.createdAt = createdAt;
        ChainHead genesis = ChainHead.genesis(context.seat.roster().exchange(), id);
        chain = new Chain(
                context,
                retentionAt(Long.MAX_VALUE),
                Objects.requireNonNullElse(stored.certified(), genesis),
                Objects.requireNonNullElse(stored.summary(), LogSummary.empty(genesis)),
                new Sequences(catalog, topic, stored.sequences().entries()));
        view = stored.view();
        askedView = stored.askedView();
        leader = leaderOf(view);
        Lock lock = stored.lock() == null ? Lock.at(genesis) : Lock.of(stored.lock());
        recoveredLock = lock;
        lockView = lock.leaf().view();
        lockHeight = lock.leaf().height();
        Leaf prepared =
                Objects.requireNonNullElse(stored.prepared(), Lock.at(genesis).leaf());
        preparedView = prepared.view();
        preparedHeight = prepared.height();
        committedView = stored.committed() == null ? 0 : stored.committed().view();
        committedHeight = stored.committed() == null ? 0 : stored.committed().height();
        committedHash =
                stored.committed() == null ? genesis.hash() : stored.committed().batchHash();
        stored.held().forEach(batch -> chain.hold(batch, leaderOf(lock.leaf().view())));
        // Its own last vote in this view, or a quorum's, shows where the view had got to.
        if (prepared.view() != view || !prepared.outranks(lock.leaf()) || !backUpTo(prepared)) {
            startFromLock();
        }
        inheritedHeight = 0;
        followRecovery();
    }

    /**
     * Moves to the first view of the last recovery, unless it is beyond that. Like view 0, that view has begun if the partition
     * is empty. Otherwise it is like a view whose leader has restarted: the first work brings an ordinary view change.
     */
    void followRecovery() {
        RecoveryBases recovery = context.recovery.enacted();
        lacksRecoveryBase = !holdsRecoveryBase();
        if (recovery.number() == 0) {
            return;
        }
        long firstView = LeaderSchedule.firstViewOf(recovery.number(), context.seat.size());
        if (view < firstView) {
            enter(firstView);
            partitionTimes.viewEnteredAt = Context.NEVER;
        }
        if (committedHeight > certifiedHeight() && committedView < firstView) {
            // The recovery may have given that batch up, and the replica must then be free to attest another.
            committedHeight = certifiedHeight();
            committedHash = chain.certified().hash();
            context.groupCommit.record(new JournalRecord.Committed(new Leaf(id, 0, committedHeight, committedHash)));
        }
        if (view == firstView && !isStarted && recovery.of(id).height() == 0 && lockHeight == 0) {
            startFrom(lock().leaf());
        }
    }

    /** True if it knows the recovery that its view belongs to, and its log leads to the lock that this started it from. */
    boolean holdsRecoveryBase() {
        RecoveryBases recovery = context.recovery.enacted();
        return !recovery.endsBefore(view)
                && !holdsLostBatches()
                && recovery.of(id).isCoveredBy(lock().leaf(), certifiedHeight());
    }

    /** True if a recovery gave up its certified head. It must never vote again, or it would help that branch to grow. */
    boolean holdsLostBatches() {
        return context.recovery.enacted().basesAfter(id, lockView).stream()
                .anyMatch(base ->
                        base.leavesOut(certifiedHeight(), chain.certified().hash()));
    }

    /** The governance log is kept for ever. */
    Retention retentionAt(long governanceHeight) {
        return topic == null ? Retention.FOREVER : topic.at(governanceHeight).retention();
    }

    /** Its topic may have been changed. */
    void onRevised() {
        isRestricted = topic != null && topic.hasRestrictedPublishers();
        chain.setRetention(retentionAt(Long.MAX_VALUE));
    }

    long view() {
        return view;
    }

    long askedView() {
        return askedView;
    }

    int leader() {
        return leader;
    }

    int leaderOf(long anyView) {
        return LeaderSchedule.leader(id, anyView, context.seat.size());
    }

    /** True once it knows what the present view builds on. */
    boolean isStarted() {
        return isStarted;
    }

    /** It has work, and its view has not started. */
    boolean awaitsLeader() {
        return !isStarted() && watchIndex >= 0;
    }

    Lock lock() {
        return lockProof == null ? recoveredLock : Lock.of(lockProof.get());
    }

    long certifiedHeight() {
        return chain.certifiedHeight();
    }

    /** Made on first use, as most partitions never change view. */
    ViewVotes viewVotes() {
        if (viewVotes == null) {
            viewVotes = new ViewVotes(context.seat.size());
        }
        return viewVotes;
    }

    void forgetViewVotesOf(int member) {
        if (viewVotes != null) {
            viewVotes.asks[member] = null;
            viewVotes.reports.remove(member);
        }
    }

    /** The least governance height that a batch after its certified head can name. */
    long judgedUnder() {
        return Math.max(createdAt, chain.certified().governanceHeight());
    }

    /** True once a certified checkpoint ties all that it holds to the group's present keys, or if it never had others. */
    boolean hasRekeyCheckpoint() {
        long sealHeight = context.epochs.rekeyHeight();
        return sealHeight <= createdAt || sealHeight <= chain.checkpointedUnder();
    }

    /** True if topics were placed by that governance height that no certified checkpoint states. No receipt can name them yet. */
    boolean hasUnstatedPlacements(long governanceHeight) {
        return placements().lastGrowthUpTo(governanceHeight) > chain.checkpointedUnder();
    }

    /** What its checkpoints state. Only the governance log has any. */
    private Placements placements() {
        return id == Catalog.GOVERNANCE_PARTITION ? catalog.placements() : Placements.NONE;
    }

    /**
     * True for the governance log from a recovery until a certified checkpoint states it. The log takes no slice meanwhile,
     * because a new topic would get the partition IDs of any that the recovery has lost.
     */
    boolean hasUnstatedRecovery() {
        return id == Catalog.GOVERNANCE_PARTITION
                && catalog.recovery() < context.recovery.enacted().number();
    }

    /**
     * The one checkpoint that may follow the tip with this time and governance height, or null if none is due. The first of an
     * epoch is due at once, and so is the first after a placement or a recovery.
     */
    @Nullable
    Checkpoint checkpointAt(long timeMillis, long governanceHeight) {
        long dueSince = hasUnstatedRecovery()
                ? Long.MAX_VALUE
                : Math.max(
                        context.epochs.beginningAt(governanceHeight),
                        placements().lastGrowthUpTo(governanceHeight));
        Checkpoint due = chain.checkpointAt(timeMillis, governanceHeight, retentionAt(governanceHeight), dueSince);
        return due == null || id != Catalog.GOVERNANCE_PARTITION
                ? due
                : placements()
                        .stateIn(due, governanceHeight)
                        .afterRecovery(context.recovery.enacted().number());
    }

    boolean maySpeak() {
        return context.isDiskVouchedFor && !hasForgotten && !lacksRecoveryBase && isKnownToAQuorum();
    }

    /** Until then a batch would name a governance height below the partition's creation, and be rejected. */
    boolean isKnownToAQuorum() {
        return createdAt <= context.sharedGovernanceHeight;
    }

    boolean mayVoteIn(long voteView) {
        return isStarted && voteView == view && maySpeak();
    }

    /** A replica prepares at most one batch for each view and height, and never goes back. */
    boolean mayPrepare(Leaf leaf) {
        return mayPrepare(leaf.view(), leaf.height());
    }

    boolean mayPrepare(long leafView, long height) {
        return mayVoteIn(leafView) && (leafView != preparedView ? leafView > preparedView : height > preparedHeight);
    }

    /** A leader that has restarted does not know what it last proposed, so it goes on in a fresh view of its own. */
    boolean needsRenewal() {
        return leader == context.self() && !mayPropose && (isStarted || partitionTimes.viewEnteredAt == Context.NEVER);
    }

    /** True if something still waits that was waiting when this replica last blamed a leader, or saw one replaced. */
    boolean hasBlamedWork() {
        return partitionTimes.isFromBeforeLastBlame(partitionTimes.unfinishedSince)
                || partitionTimes.isFromBeforeLastBlame(partitionTimes.checkpointDueSince)
                || backlogs.values().stream()
                        .anyMatch(publisherQueue -> partitionTimes.isFromBeforeLastBlame(publisherQueue.since));
    }

    /** What it proposed while cut off never reached a quorum. Renewing the view now is quicker than being timed out. */
    void giveUpLostProposals() {
        mayPropose &= chain.lastBacked() == null;
    }

    /** True if some batch may be committed and still lacks its certificate. */
    boolean hasUnfinishedBatches() {
        return Math.max(lockHeight, Math.max(committedHeight, inheritedHeight)) > certifiedHeight();
    }

    /** Holds a batch that a quorum has voted for. */
    void hold(Batch batch, int onTheWordOf) {
        if (chain.hold(batch, onTheWordOf)) {
            context.groupCommit.record(new JournalRecord.Held(batch));
        }
    }

    void back(Batch batch, int onTheWordOf) {
        if (chain.back(batch, onTheWordOf)) {
            context.groupCommit.record(new JournalRecord.Held(batch));
        }
        markChanged();
    }

    void prepare(Leaf leaf) {
        preparedView = leaf.view();
        preparedHeight = leaf.height();
        preparedAt = context.now;
        context.groupCommit.record(new JournalRecord.Prepared(leaf));
    }

    /** When it last prepared anything, since this start. */
    long preparedAt() {
        return preparedAt;
    }

    long committedHeight() {
        return committedHeight;
    }

    /**
     * Always true unless more than f members collude. They can then fork the log, but by this rule they cannot get an honest
     * replica's attestation for both branches, and so pass it off as one of themselves.
     */
    boolean agreesWithItsCommit(List<Batch> linked) {
        return committedHeight <= certifiedHeight() || !chain.areRivals(committedHeight, committedHash, linked);
    }

    void commit(Leaf leaf) {
        if (leaf.height() > committedHeight) {
            committedView = leaf.view();
            committedHeight = leaf.height();
            committedHash = leaf.batchHash();
            context.groupCommit.record(new JournalRecord.Committed(leaf));
            if (id == Catalog.GOVERNANCE_PARTITION) {
                context.effects.governanceCommitted(committedHeight);
            }
        }
    }

    /** The caller holds the lock's batches and journals its proof. A quorum's votes in a view show that it began. */
    void raiseLock(Lock other) {
        if (other.leaf().outranks(lockView, lockHeight)) {
            lockProof = Objects.requireNonNull(other.proof());
            lockView = other.leaf().view();
            lockHeight = other.leaf().height();
            if (lockView > view) {
                enter(lockView);
            }
            if (!isStarted) {
                startFromLock();
            }
        }
        markChanged();
    }

    void noteAsked(long wantedView) {
        if (wantedView > askedView) {
            askedView = wantedView;
            context.groupCommit.record(new JournalRecord.View(id, view, askedView));
        }
    }

    /** Leaves the present view for good. */
    void enter(long laterView) {
        boolean wasPlanned = viewVotes().wasPlanned(laterView);
        view = laterView;
        lacksRecoveryBase |= context.recovery.enacted().endsBefore(view);
        askedView = Math.max(askedView, view);
        context.groupCommit.record(new JournalRecord.View(id, view, askedView));
        viewSyncedByFlush = context.groupCommit.flushOfLatestRecord();
        isStarted = false;
        hasStuckSlots = true;
        mayPropose = false;
        inheritedHeight = 0;
        chain.backOnly(List.of());
        int formerLeader = leader;
        leader = leaderOf(view);
        if (leader != formerLeader) {
            context.leaderChanges++;
            hasNewLeader = true;
        }
        partitionTimes.onNewView(context, leader != formerLeader && !wasPlanned);
        viewVotes().onEntering(view);
        markChanged();
    }

    /**
     * Starts the present view on top of {@code base}, if it holds the batches up to there. A replica that has prepared anything
     * in this view takes no base for it again, because a lying leader could show one that contradicts that vote.
     */
    boolean startFrom(Leaf base) {
        return preparedView < view && backUpTo(base);
    }

    private void startFromLock() {
        if (lockView == view) {
            backUpTo(lock().leaf());
        }
    }

    /** What the view does not inherit is abandoned. What it inherits is held on its leader's word from now on. */
    private boolean backUpTo(Leaf last) {
        List<Batch> path = chain.pathTo(last);
        if (path == null) {
            return false;
        }
        chain.backOnly(path);
        isStarted = true;
        inheritedHeight = last.height();
        if (chain.holdsUncertified()) {
            Set<Digest> proven = provenBatches();
            chain.chargeBackedBeyond(proven, leader);
            releaseStraysBeyond(proven);
        }
        markChanged();
        return true;
    }

    /** True while {@link #startFrom} could start its view. */
    boolean awaitsBase() {
        return !isStarted && preparedView < view;
    }

    /** True if its view has started, and it has prepared nothing there yet. */
    boolean awaitsFirstProposal() {
        return isStarted && preparedView < view;
    }

    /**
     * Lets go of all but the batches of its lock and its commit. Whoever has a lock on the rest holds them too, so no view needs
     * this copy. The replica keeps its last vote, and so prepares nothing more in this view until a proof has taken it past that.
     */
    void releaseUnproven() {
        Set<Digest> proven = provenBatches();
        // A leader must not start its view twice, so it keeps its base until it has proposed it.
        boolean keepsBase = awaitsFirstProposal() && leader == context.self();
        if (!keepsBase && chain.backNoMoreThan(proven)) {
            // Without a vote in this view, only the base kept it from preparing a rival of the base.
            isStarted = preparedView == view;
            mayPropose = false;
            inheritedHeight = 0;
            markChanged();
        }
        releaseStraysBeyond(proven);
    }

    private Set<Digest> provenBatches() {
        var proven = new HashSet<Digest>();
        if (lockHeight > certifiedHeight()) {
            chain.addHeldLine(lockHeight, lock().leaf().batchHash(), proven);
        }
        chain.addHeldLine(committedHeight, committedHash, proven);
        return proven;
    }

    private void releaseStraysBeyond(Set<Digest> proven) {
        for (Batch batch : chain.releaseStraysBeyond(proven)) {
            context.groupCommit.record(new JournalRecord.Released(id, batch.hash()));
        }
    }

    /** Its lock, with those of the batches up to it that lie above {@code height}. Null if the lock has no proof. */
    @Nullable
    LockChain lockChainAbove(long height) {
        Lock lock = lock();
        List<Batch> path = chain.pathTo(lock.leaf());
        return lock.proof() == null || path == null
                ? null
                : new LockChain(
                        lock.proof().get(),
                        path.stream().filter(batch -> batch.height() > height).toList());
    }

    void markChanged() {
        if (!isChanged) {
            isChanged = true;
            context.changed.add(this);
        }
    }
}
