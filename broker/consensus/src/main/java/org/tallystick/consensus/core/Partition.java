package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.consensus.rules.Sequences;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;

/**
 * One PBFT instance's state at one replica. It changes only by these transitions. Each checks its own invariants, and journals
 * what it changes together with whatever the replica says about it, so nothing is signed that a restart could forget (P1).
 *
 * <pre>
 * Transition       Stage                          What else it does
 * (a restart)      to RESUMED or STARTED          takes up all that the journal holds
 * onCreated        STARTED to LEADING             only for the first leader of a partition that is new
 * ask                                             raises the highest view asked for, within a limit; says AskView
 * enter            any to ENTERED                 raises the view, and backs nothing
 * announce                                        says ViewChange, with the lock
 * stateLockHeight                                 says LockHeight
 * startFrom        RESUMED or ENTERED to STARTED  backs the chain up to the view's base
 * startAsLeader    ENTERED to LEADING             the same
 * startFromHead    as those two                   backs nothing beyond its certified head
 * awaitHigherBase  STARTED to ENTERED             only for a follower that backs nothing, and has not voted in the view
 * stopProposing    LEADING to STARTED
 * hold, back                                      stores a batch; back also extends the backed chain
 * prepare                                         raises the last prepared leaf; votes PREPARE
 * commit                                          raises the lock; votes COMMIT
 * attest                                          raises the last committed leaf; votes ATTEST
 * raiseLock        may enter, and may start       takes a quorum's proof as the lock
 * certify, skipTo  as raiseLock                   move the certified head
 * abstainUpTo                                     raises the last prepared leaf to a certificate's anchor, without a vote
 * releaseUnproven  may go to STARTED or ENTERED   lets go of batches that are neither locked nor committed
 * forget, rejoin   forget stops proposing         begin and end the silence of amnesia; rejoin counts all up to that limit as asked for
 * followRecovery   may go to RESUMED or STARTED   enters the first view of a recovery or a generation; drops a lock that was given up
 * speakIfCovered                                  ends the silence until it holds that recovery's base, and until the gate is open
 * </pre>
 */
public final class Partition {
    /** How far the present view has come at this replica. */
    private enum Stage {
        /** The view came from the disk, a recovery or a new generation, so its leader may have proposed there and forgotten. */
        RESUMED,
        /** The view was entered since this start, and its base is not known yet. */
        ENTERED,
        /** The replica knows what the view builds on, and votes there. */
        STARTED,
        /** It also started the view itself since its last restart, and so knows all that it has proposed in it. */
        LEADING
    }

    /** What all of a replica's partitions have in common. */
    record Shared(
            Seat seat,
            Clock clock,
            Epochs epochs,
            Eligibility eligibility,
            GroupCommit groupCommit,
            Holdings holdings,
            Invariants invariants,
            CoreListener listener,
            Queue<Partition> changed) {}

    public final int id;
    public final Stopwatch stopwatch;
    /** True if its topic has every replica check every signature. Its slices travel without tags. */
    public final boolean checksSignatures;

    /** Its place among this replica's partitions. */
    public final int index;

    public final Chain chain;

    /** The governance height at which its topic was created. */
    final long createdAt;
    /** That of the checkpoint which placed its topic. No replica has the partition before. */
    public final long placedAt;

    /** Its leaves in unfinished rounds, lowest first, or null. This and the next two are only a list of work, which is safe to lose. */
    private @Nullable ArrayList<Slot> slots;
    /** False while each of its slots waits only for votes, so that a deep pipeline is not gone through at every step. */
    boolean hasStuckSlots;
    /** True if a slot has been closed, or the certified head has moved, since its slots were last looked at. */
    boolean hasFinishedSlots;

    private final Shared shared;
    /** Null for the governance log. */
    private final @Nullable TopicHistory topic;

    private Stage stage = Stage.RESUMED;
    private long view;
    private long askedView;
    private int leader;
    /** After so many flushes its creation and its view are on the disk. A restart before then could lead this view again. */
    private long viewSyncedByFlush;

    /** True while it may have cast votes here that it no longer remembers. */
    private boolean hasForgotten;
    /** True until it {@link #holdsRecoveryBase}. */
    private boolean lacksRecoveryBase;
    /** True until {@link Epochs#isGateOpen}. */
    private boolean isBehindTheGate;

    /** As it came from the disk, or was last {@link #packLock packed}. */
    private Lock packedLock;
    /** The proof of any later lock is the one at that index. Its leaf is not kept, as each object that a batch leaves behind lengthens the collector's pauses. */
    private @Nullable IntFunction<QuorumProof> lockProofs;

    private int lockIndex;

    // The ranks of its lock and of the last leaves that it voted for, as numbers: each further object is a cache miss.
    private long lockView;
    private long lockHeight;
    private long preparedView;
    private long preparedHeight;
    private long preparedAt = Clock.NEVER;
    private long committedView;
    private long committedHeight;
    private Digest committedHash;
    private long inheritedHeight;

    private @Nullable ViewVotes viewVotes;
    private boolean isRestricted;
    private boolean isChanged;

    Partition(Shared shared, int index, long placedAt, Catalog catalog, RecoveredPartition stored) {
        this.topic = catalog.historyOf(stored.partition()).orElse(null);
        this.checksSignatures = topic != null && topic.latest().checksSignatures();
        this.isRestricted = topic != null && topic.hasRestrictedPublishers();
        this.shared = shared;
        this.stopwatch = new Stopwatch(shared.clock);
        this.id = stored.partition();
        this.index = index;
        this.createdAt = catalog.createdAtHeight(id);
        this.placedAt = placedAt;
        ChainHead genesis = ChainHead.genesis(shared.seat.roster().exchange(), id);
        LogSummary summary = Objects.requireNonNullElse(stored.summary(), LogSummary.empty(genesis));
        if (topic != null && TopicCreationRules.holdsRegisters(topic.latest())) {
            shared.holdings.countAsRegisters(id);
        }
        chain = new Chain(
                shared.holdings,
                retentionAt(Long.MAX_VALUE),
                Objects.requireNonNullElse(stored.certified(), genesis),
                summary,
                new Sequences(catalog, id, stored.sequences().entries(), summary.lastRemoval()));
        view = stored.view();
        askedView = stored.askedView();
        leader = leaderOf(view);
        Leaf first = Lock.at(genesis).leaf();
        packedLock = stored.lock() == null ? Lock.at(genesis) : Lock.of(stored.lock());
        lockView = packedLock.leaf().view();
        lockHeight = packedLock.leaf().height();
        Leaf prepared = Objects.requireNonNullElse(stored.prepared(), first);
        preparedView = prepared.view();
        preparedHeight = prepared.height();
        Leaf committed = Objects.requireNonNullElse(stored.committed(), first);
        committedView = committed.view();
        committedHeight = committed.height();
        committedHash = committed.batchHash();
        stored.held().forEach(batch -> chain.hold(batch, leaderOf(lockView)));
        // Its own last vote in this view, or a quorum's, shows where the view had got to.
        if (prepared.view() != view || !prepared.outranks(packedLock.leaf()) || !backUpTo(prepared)) {
            startFromLock();
        }
        inheritedHeight = 0;
    }

    /** The partition is new since this start, so the leader of its first view has proposed nothing yet, unless it has amnesia. */
    void onCreated(boolean mayHaveForgotten) {
        hasForgotten = mayHaveForgotten;
        viewSyncedByFlush = shared.groupCommit.flushOfLatestRecord();
        if (!hasForgotten && stage == Stage.STARTED && isLeader()) {
            stage = Stage.LEADING;
        }
    }

    /** Asking is not leaving. The view is journalled because an echo promises to lie above all that were asked for (P7). */
    void ask(long wantedView, boolean blames) {
        check(maySpeak(), "a replica that must be silent asks for nothing");
        // Of f + 1 supporters one is honest, so to join them goes no further than an honest replica has gone already.
        boolean isJoining = viewVotes().supporters(wantedView, Long.MIN_VALUE, false) > shared.seat.maxFaulty();
        long allowedView = isJoining ? wantedView : Math.min(wantedView, askLimit());
        raiseAskedView(allowedView);
        shared.groupCommit.say(new Statement.AskView(id, allowedView, blames));
    }

    /** Leaves the present view for good. */
    void enter(long laterView, CoreListener.Cause cause) {
        check(laterView > view, "views only rise");
        int formerLeader = leader;
        stage = cause == CoreListener.Cause.RECOVERY ? Stage.RESUMED : Stage.ENTERED;
        view = laterView;
        leader = leaderOf(view);
        askedView = Math.max(askedView, view);
        lacksRecoveryBase |= recovery().endsBefore(view);
        record(new JournalRecord.View(id, view, askedView));
        viewSyncedByFlush = shared.groupCommit.flushOfLatestRecord();
        hasStuckSlots = true;
        inheritedHeight = 0;
        chain.backOnly(List.of());
        viewVotes().onEntering(view);
        markChanged();
        shared.listener.onEntered(this, formerLeader, cause);
    }

    void announce(List<Statement.Echo> echoes) {
        check(maySpeak(), "a replica that must be silent announces no view change");
        shared.groupCommit.say(new Statement.ViewChange(view, lock().leaf(), echoes));
    }

    /**
     * Starts the present view on top of {@code base}, if it holds the batches up to there. A replica that has prepared anything
     * in this view takes no base for it again, because a lying leader could show one that contradicts that vote. No view
     * starts from what a recovery gave up.
     */
    boolean startFrom(Leaf base) {
        check(!isStarted(), "a view has one base");
        return preparedView < view && !recovery().givesUp(base) && backUpTo(base);
    }

    boolean startAsLeader(NewView start) {
        check(
                isLeader() && stage == Stage.ENTERED && maySpeak() && start.view() == view,
                "a leader starts only a view that it has entered since its restart");
        check(
                start.viewChanges().size() >= shared.seat.quorum()
                        && start.viewChanges().stream()
                                .noneMatch(signed -> signed.statement().lock().outranks(start.base())),
                "a view's base covers the locks of a quorum");
        if (startFrom(start.base())) {
            viewVotes().start = start;
            stage = Stage.LEADING;
        }
        return stage == Stage.LEADING;
    }

    void stateLockHeight() {
        check(maySpeak(), "a replica that must be silent announces no view change");
        shared.groupCommit.say(new Statement.LockHeight(id, view, Math.max(lockHeight, certifiedHeight())));
    }

    /** The caller has found that no lock of a quorum lies above its certified head. */
    void startFromHead() {
        check(awaitsBase() && !needsRenewal() && maySpeak(), "a view has one base");
        backUpTo(new Leaf(id, 0, certifiedHeight(), chain.certified().hash()));
        stage = isLeader() ? Stage.LEADING : stage;
    }

    /** A follower may have started from its head, while its leader needs a lock above that. A restart would do the same. */
    void awaitHigherBase(Leaf base) {
        boolean isAtItsHead = awaitsFirstProposal() && lockView < view && chain.lastBacked() == null;
        if (isAtItsHead && !isLeader() && base.height() > certifiedHeight()) {
            stage = Stage.ENTERED;
        }
    }

    /** A leader cannot take a proposal back within its view, so from now on it {@link #needsRenewal}. */
    void stopProposing() {
        stage = stage == Stage.LEADING ? Stage.STARTED : stage;
    }

    /** Holds a batch that a quorum has voted for. */
    void hold(Batch batch, int onTheWordOf) {
        if (chain.hold(batch, onTheWordOf)) {
            record(new JournalRecord.Held(batch));
        }
    }

    void back(Slot slot) {
        check(isStarted() && slot.batch.follows(chain.tip()), "a view backs one chain");
        if (chain.back(slot.batch, slot.proposer())) {
            shared.groupCommit.recordHeld(slot);
        }
        slot.backedAt = chain.rewinds();
        if (slot.batch.isCheckpoint()) {
            stopwatch.onVote(slot.batch.height());
        }
    }

    void prepare(Slot slot, long now) {
        Leaf leaf = slot.leaf;
        check(mayVoteIn(leaf.view()), "a replica prepares only in its present view");
        check(leaf.outranks(preparedView, preparedHeight), "a replica prepares one batch for each view and height");
        check(chain.endsIn(leaf.batchHash()), "a replica prepares only the end of its chain");
        preparedView = leaf.view();
        preparedHeight = leaf.height();
        preparedAt = now;
        slot.isPrepared = true;
        shared.groupCommit.recordPrepared(slot);
        shared.groupCommit.vote(Phase.PREPARE, slot);
        onSlotMoved(slot);
    }

    /** The caller journals the proof, which is that of the slot's index. */
    void commit(Slot slot, IntFunction<QuorumProof> proofs) {
        check(mayVoteIn(slot.leaf.view()), "a replica votes COMMIT only in its present view");
        check(slot.isPrepared && hasQuorum(slot, Phase.PREPARE), "COMMIT follows its own PREPARE and a quorum's");
        slot.isLocked = true;
        raiseLock(slot.leaf, proofs, slot.index);
        check(!slot.leaf.outranks(lockView, lockHeight), "the lock covers every vote for COMMIT");
        shared.groupCommit.vote(Phase.COMMIT, slot);
        onSlotMoved(slot);
    }

    void attest(Slot slot) {
        Leaf leaf = slot.leaf;
        check(maySpeak(), "a replica that must be silent attests nothing");
        check(
                hasQuorum(slot, Phase.COMMIT) || slot.votes(Phase.ATTEST) > shared.seat.maxFaulty(),
                "a replica attests only what a quorum has committed");
        check(backs(slot) || chain.holds(leaf), "a replica attests only a batch that it has stored");
        slot.isAttested = true;
        if (leaf.height() > committedHeight) {
            setCommitted(leaf);
            shared.groupCommit.recordCommitted(slot);
        }
        shared.groupCommit.vote(Phase.ATTEST, slot);
        onSlotMoved(slot);
    }

    /** The caller holds the lock's batches and journals its proof. A quorum's votes in a view show that it began. */
    void raiseLock(QuorumProof proof) {
        raiseLock(proof.leaf(), _ -> proof, 0);
        markChanged();
    }

    private void raiseLock(Leaf leaf, IntFunction<QuorumProof> proofs, int index) {
        if (lockHeight == 0 || leaf.outranks(lockView, lockHeight)) {
            lockProofs = proofs;
            lockIndex = index;
            lockView = leaf.view();
            lockHeight = leaf.height();
            if (lockView > view) {
                enter(lockView, CoreListener.Cause.PROOF);
            }
            if (!isStarted()) {
                startFromLock();
            }
        }
    }

    /** The caller holds the path's batches, journals the certificate, and sees that the partition is looked at if need be. */
    void certify(List<Batch> path, Leaf leaf, IntFunction<QuorumProof> certificates, int index) {
        Digest last = chain.certified().hash();
        for (int i = 0; i < path.size(); i++) {
            check(path.get(i).hasParent(last), "the certified log is one chain");
            last = path.get(i).hash();
            if (path.get(i).isCheckpoint()) {
                stopwatch.onCertified(path.get(i));
            }
        }
        check(last.equals(leaf.batchHash()), "the certified log ends in its certificate");
        chain.certify(path);
        hasFinishedSlots = true;
        raiseLock(leaf, certificates, index);
    }

    /**
     * Thieves of retired keys can name a late view for an early batch, and the replica has then started that view below its base. Its vote
     * for a rival there could complete a lock that outranks what is committed (P1). The base does not lie above the anchor.
     */
    void abstainUpTo(long namedView, Leaf anchor) {
        var last = new Leaf(id, view, anchor.height(), anchor.batchHash());
        if (namedView == view && isStarted() && last.outranks(preparedView, preparedHeight)) {
            preparedView = view;
            preparedHeight = last.height();
            record(new JournalRecord.Prepared(last));
        }
    }

    /** The caller certifies the range that follows in the same step, so that the lock never lies below the certified head. */
    void skipTo(LogStart start) {
        check(start.snapshot().height() > certifiedHeight(), "the certified head only rises");
        record(new JournalRecord.Skipped(start));
        chain.skipTo(start);
        stopwatch.onJump();
        hasFinishedSlots = true;
    }

    /** Like {@link #skipTo}. */
    void resumeAt(ResumePoint point) {
        check(point.head().height() > certifiedHeight(), "the certified head only rises");
        record(new JournalRecord.Resumed(point));
        chain.resumeAt(point);
        stopwatch.onJump();
        hasFinishedSlots = true;
    }

    void trimTo(LogStart start) {
        if (chain.trimTo(start.snapshot())) {
            record(new JournalRecord.Skipped(start));
        }
    }

    void learnMarks(LogSummary fuller) {
        chain.learnMarks(fuller);
        markChanged();
    }

    /**
     * Lets go of all but the batches of its lock and its commit. Whoever has a lock on the rest holds them too, so no view needs
     * this copy. The replica keeps its last vote, and so prepares nothing more in this view until a proof has taken it past that.
     */
    void releaseUnproven() {
        Set<Digest> proven = provenBatches();
        // A leader must not start its view twice, so it keeps its base until it has proposed it.
        boolean keepsBase = awaitsFirstProposal() && isLeader();
        if (!keepsBase && chain.backNoMoreThan(proven)) {
            // Without a vote in this view, only the base kept it from preparing a rival of the base.
            stage = preparedView == view ? Stage.STARTED : Stage.ENTERED;
            inheritedHeight = 0;
            markChanged();
        }
        releaseUnbackedBeyond(proven);
    }

    void forget() {
        hasForgotten = true;
        stopProposing();
    }

    /** Its view is above all that were entered before its loss, so no ask that it has forgotten lies above the limit (P7). */
    void rejoin() {
        raiseAskedView(askLimit());
        hasForgotten = false;
        markChanged();
    }

    /**
     * Moves to the first view of the last recovery and the present generation, unless it is beyond that. Like view 0, that view has begun
     * if nobody can have voted before it. Otherwise it is like a view whose leader has restarted: the first work brings an ordinary view change.
     */
    void followRecovery() {
        RecoveryBases recovery = recovery();
        if (recovery.givesUp(lock().leaf()) && !holdsLostBatches()) {
            // No leader could cover that lock. Its view is kept, as that tells which recoveries the head came before.
            packedLock = Lock.at(ChainHead.genesis(shared.seat.roster().exchange(), id));
            lockProofs = null;
            lockHeight = 0;
        }
        lacksRecoveryBase = !holdsRecoveryBase();
        isBehindTheGate = !shared.epochs.isGateOpen(this, recovery);
        Generation generation = shared.seat.generation();
        long firstView = generation.firstView(recovery.number());
        if (firstView == 0) {
            return;
        }
        if (view < firstView) {
            enter(firstView, CoreListener.Cause.RECOVERY);
        }
        if (committedHeight > certifiedHeight() && LeaderSchedule.recoveryOf(committedView) < recovery.number()) {
            // The recovery may have given that batch up, and the replica must then be free to attest another.
            var head = new Leaf(id, 0, certifiedHeight(), chain.certified().hash());
            setCommitted(head);
            record(new JournalRecord.Committed(head));
        }
        boolean isUntouched =
                recovery.of(id).height() == 0 && shared.epochs.firstGenerationOf(this, recovery) == generation.number();
        if (view == firstView && !isStarted() && isUntouched && lockHeight == 0) {
            startFrom(lock().leaf());
        }
    }

    void speakIfCovered() {
        if (lacksRecoveryBase && holdsRecoveryBase()) {
            lacksRecoveryBase = false;
            hasStuckSlots = true;
        }
        if (isBehindTheGate && shared.epochs.isGateOpen(this, recovery())) {
            isBehindTheGate = false;
            hasStuckSlots = true;
        }
    }

    // The rest of this class holds parts of those transitions, questions, and state on which no vote depends.

    /** The highest view that it may ask for on its own. Two rounds of leaders leave room for a complaint after a renewal. */
    private long askLimit() {
        return Math.max(askedView, view + 2L * shared.seat.memberCount());
    }

    private void raiseAskedView(long atLeast) {
        if (atLeast > askedView) {
            askedView = atLeast;
            record(new JournalRecord.View(id, view, askedView));
        }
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
        stage = Stage.STARTED;
        inheritedHeight = last.height();
        if (chain.holdsUncertified()) {
            Set<Digest> proven = provenBatches();
            chain.chargeBackedBeyond(proven, leader);
            releaseUnbackedBeyond(proven);
        }
        markChanged();
        return true;
    }

    private void setCommitted(Leaf leaf) {
        committedView = leaf.view();
        committedHeight = leaf.height();
        committedHash = leaf.batchHash();
    }

    private Set<Digest> provenBatches() {
        var proven = new HashSet<Digest>();
        if (lockHeight > certifiedHeight()) {
            chain.addHeldLine(lockHeight, lock().leaf().batchHash(), proven);
        }
        chain.addHeldLine(committedHeight, committedHash, proven);
        return proven;
    }

    private void releaseUnbackedBeyond(Set<Digest> proven) {
        chain.releaseUnbackedBeyond(proven).forEach(batch -> record(new JournalRecord.Released(id, batch.hash())));
    }

    private void record(JournalRecord record) {
        shared.groupCommit.record(record);
    }

    private void check(boolean holds, String rule) {
        shared.invariants.check(holds, id, rule);
    }

    private boolean hasQuorum(Slot slot, Phase phase) {
        return slot.votes(phase) >= shared.seat.quorum();
    }

    /**
     * P6: a publisher may have been shown that a slice can never be logged, by a batch that a recovery has since lost. So only slices
     * that were signed after the last recovery are logged. Publishers sign again those that they still wait for.
     */
    public boolean isSignedForLastRecovery(Slice slice) {
        return recovery().number() == 0
                || slice.authorship().recovery() >= recovery().number();
    }

    private RecoveryBases recovery() {
        return shared.eligibility.recovery().enacted();
    }

    public long view() {
        return view;
    }

    public long askedView() {
        return askedView;
    }

    public int leader() {
        return leader;
    }

    public int leaderOf(long anyView) {
        return shared.seat.generation().leader(id, anyView);
    }

    public boolean isLeader() {
        return leader == shared.seat.member();
    }

    public Lock lock() {
        return lockProofs == null ? packedLock : Lock.of(lockProofs.apply(lockIndex));
    }

    public long certifiedHeight() {
        return chain.certifiedHeight();
    }

    boolean isLockedAboveItsHead() {
        return lockHeight > certifiedHeight();
    }

    /** False while only a lock vouches for part of what the last recovery has kept. */
    boolean hasCertifiedRecoveryBase() {
        return recovery().number() == 0 || recovery().of(id).height() <= certifiedHeight();
    }

    public boolean isLockedBelowItsHead() {
        return lockHeight > 0 && lockHeight < certifiedHeight();
    }

    long committedHeight() {
        return committedHeight;
    }

    /**
     * No batch that was acknowledged with this replica's help lies above this height, though its certificate may not be here yet.
     * {@link Long#MAX_VALUE} if the replica cannot tell, because it may have forgotten what it attested. A recovery's base stands
     * for the attestations from before it.
     */
    public long heightOwed() {
        if (!remembersAllThatBindsIt()) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                Math.max(certifiedHeight(), committedHeight), recovery().of(id).height());
    }

    /** When it last prepared anything, since this start. */
    long preparedAt() {
        return preparedAt;
    }

    long viewSyncedByFlush() {
        return viewSyncedByFlush;
    }

    public List<Slot> slots() {
        return slots == null ? List.of() : Collections.unmodifiableList(slots);
    }

    /** True once it knows what the present view builds on. */
    public boolean isStarted() {
        return stage == Stage.STARTED || stage == Stage.LEADING;
    }

    /** True while {@link #startFrom} could start its view. */
    public boolean awaitsBase() {
        return !isStarted() && preparedView < view;
    }

    /** True if its view has started, and it has prepared nothing there yet. */
    public boolean awaitsFirstProposal() {
        return isStarted() && preparedView < view;
    }

    public boolean mayPropose() {
        return stage == Stage.LEADING;
    }

    /** A leader that has restarted does not know what it last proposed, so it goes on in a fresh view of its own. */
    public boolean needsRenewal() {
        return isLeader() && (stage == Stage.RESUMED || stage == Stage.STARTED);
    }

    public boolean hasForgotten() {
        return hasForgotten;
    }

    public boolean isBehindTheGate() {
        return isBehindTheGate;
    }

    /** A replica signs nothing about a partition unless it remembers all that it has signed there before (P7). */
    public boolean maySpeak() {
        return remembersAllThatBindsIt() && isKnownToAQuorum();
    }

    private boolean remembersAllThatBindsIt() {
        return shared.eligibility.isDiskVouchedFor() && !hasForgotten && !lacksRecoveryBase && !isBehindTheGate;
    }

    /** True if it was placed above that governance height, and nothing but {@link #isKnownToAQuorum} can keep it silent. */
    public boolean isNewSince(long governanceHeight) {
        return placedAt > governanceHeight && remembersAllThatBindsIt();
    }

    /** Until then too few replicas have the partition to vote in it. */
    public boolean isKnownToAQuorum() {
        return placedAt <= shared.eligibility.sharedGovernanceHeight();
    }

    boolean mayVoteIn(long voteView) {
        return isStarted() && voteView == view && maySpeak();
    }

    /** A replica prepares at most one batch for each view and height, and never goes back (P2). */
    boolean mayPrepare(long leafView, long height) {
        return mayVoteIn(leafView) && (leafView != preparedView ? leafView > preparedView : height > preparedHeight);
    }

    /**
     * The end of a chain inherited from an earlier view. Only that is proposed again: a vote on an earlier batch of it
     * would make a short new lock, which would outrank a longer committed one.
     */
    public @Nullable Batch inherited() {
        return mayPrepare(view, chain.tipHeight()) ? chain.lastBacked() : null;
    }

    /** True if some batch may be committed and still lacks its certificate. */
    public boolean hasUnfinishedBatches() {
        return Math.max(lockHeight, Math.max(committedHeight, inheritedHeight)) > certifiedHeight();
    }

    /**
     * Always true unless more than f members collude. They can then fork the log, but by this rule they cannot get an honest
     * replica's attestation for both branches, and so pass it off as one of themselves.
     */
    boolean agreesWithItsCommit(List<Batch> linked) {
        return committedHeight <= certifiedHeight() || !chain.areRivals(committedHeight, committedHash, linked);
    }

    /** The same for one batch. Those that it backs are all on one chain. */
    boolean agreesWithItsCommit(Slot slot) {
        return committedHeight <= certifiedHeight()
                || (backs(slot) && chain.backs(committedHeight, committedHash))
                || agreesWithItsCommit(List.of(slot.batch));
    }

    /** True if it has backed the slot's batch, and still does. It then holds that and all its ancestors. */
    boolean backs(Slot slot) {
        return slot.backedAt == chain.rewinds() && slot.leaf.height() > certifiedHeight();
    }

    /** True if it knows the recovery that its view belongs to, and its log leads to the lock that this started it from. */
    private boolean holdsRecoveryBase() {
        return !recovery().endsBefore(view)
                && !holdsLostBatches()
                && recovery().of(id).isCoveredBy(lock().leaf(), certifiedHeight());
    }

    /** True if it is silent for lack of a recovery's base, and a peer's lock could mend that. */
    public boolean wantsRecoveryBase() {
        return lacksRecoveryBase && !holdsLostBatches();
    }

    /** True if a recovery gave up its certified head. It must never vote again, or it would help that branch to grow. */
    public boolean holdsLostBatches() {
        return recovery().basesAfter(id, lockView).stream()
                .anyMatch(base ->
                        base.leavesOut(certifiedHeight(), chain.certified().hash()));
    }

    /** Its lock, with those of the batches up to it that lie above {@code height}. Null if the lock has no proof. */
    public @Nullable LockChain lockChainAbove(long height) {
        Lock lock = lock();
        List<Batch> path = chain.pathTo(lock.leaf());
        return lock.proof() == null || path == null
                ? null
                : new LockChain(
                        lock.proof().get(),
                        path.stream().filter(batch -> batch.height() > height).toList());
    }

    /** Made on first use, as most partitions never change view. */
    public ViewVotes viewVotes() {
        if (viewVotes == null) {
            viewVotes = new ViewVotes(shared.epochs);
        }
        return viewVotes;
    }

    /** The governance log is kept for ever. */
    public Retention retentionAt(long governanceHeight) {
        return topic == null ? Retention.FOREVER : topic.at(governanceHeight).retention();
    }

    public boolean isDeletedAt(long governanceHeight) {
        return topic != null && topic.deletedAtHeight() <= governanceHeight;
    }

    /** Null unless its topic has ever been closed to some publisher. It spares the others a look at the topic. */
    public @Nullable TopicHistory restrictedTopic() {
        return isRestricted ? topic : null;
    }

    /** Its topic may have been changed. */
    void onRevised() {
        isRestricted = topic != null && topic.hasRestrictedPublishers();
        chain.setRetention(retentionAt(Long.MAX_VALUE));
    }

    /** Cuts its lock's proof from the bundle and the votes that it came with. A liar can make those a thousand times as large (P9). */
    void packLock() {
        packedLock = lock();
        lockProofs = null;
    }

    /** Has the partition looked at again in this turn. The replica's parts do this instead of calling each other in circles. */
    public void markChanged() {
        if (!isChanged) {
            isChanged = true;
            shared.changed.add(this);
        }
    }

    /** Puts it behind the slots that are no higher. */
    void addSlot(Slot slot) {
        if (slots == null) {
            slots = new ArrayList<>(2);
        }
        int position = slots.size();
        while (position > 0 && slots.get(position - 1).leaf.height() > slot.leaf.height()) {
            position--;
        }
        slots.add(position, slot);
        onSlotMoved(slot);
    }

    /** A slot that is not the first stays on the list until the partition is next looked at. */
    void onSlotClosed(Slot slot) {
        hasFinishedSlots = true;
        dropClosedFirstSlots();
        hasStuckSlots |= slots != null && slots.getFirst().leaf.height() <= slot.leaf.height();
        onSlotMoved(slot);
    }

    void dropClosedFirstSlots() {
        while (slots != null && slots.getFirst().isClosed) {
            slots.removeFirst();
            slots = slots.isEmpty() ? null : slots;
        }
    }

    void dropClosedSlots() {
        if (slots != null && slots.removeIf(slot -> slot.isClosed) && slots.isEmpty()) {
            slots = null;
        }
    }

    /**
     * Nearly every batch goes from its proposal to its certificate while nothing else waits in its partition, which then need not be
     * looked at again. Whatever does wait for a change must show here, or else be a reason for {@link CoreListener#onCertified} to mark it.
     */
    private void onSlotMoved(Slot slot) {
        if (hasStuckSlots
                || slot.round.isTimed
                || !isStarted()
                || hasForgotten
                || lacksRecoveryBase
                || isBehindTheGate
                || id == Catalog.GOVERNANCE_PARTITION) {
            markChanged();
        }
    }

    /** This and the next only bring memory into the processor's cache. The results mean nothing. */
    public long prefetch() {
        return id + lockHeight + committedHeight + (isChanged ? 1 : 0) + (slots == null ? 1 : 0);
    }

    public long prefetchSlots() {
        return slots == null ? 0 : slots.getLast().leaf.height();
    }

    void onLookedAt() {
        isChanged = false;
    }
}
