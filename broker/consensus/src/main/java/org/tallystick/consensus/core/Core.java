package org.tallystick.consensus.core;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.EpochProof;

/**
 * The only way to change the safety core. Its inputs are what the inspector has verified. Its commands are safe whenever they are
 * given, so the heuristics that give them can cost time, and never a promise.
 */
public final class Core {
    private final Seat seat;
    private final long boot;
    private final Clock clock;
    private final Effects effects;
    private final PeerStatus peers;
    private final Partition.Shared shared;
    private final Epochs epochs;
    private final Partitions partitions;
    private final Checkpoints checkpoints;
    private final Certification certification;
    private final Rounds rounds;
    private final Ordering ordering;
    private final ViewChanges viewChanges;
    private final PeerCounters counters;
    private final Amnesia amnesia;
    private final Recoveries recoveries;
    /** Null in group 0. */
    private final @Nullable GovernanceFollower follower;

    private int keysRetiredUpTo;

    /** It calls none of the last three until {@link #restore}, so they may be made after it. */
    public Core(
            Environment env,
            long clockToleranceMillis,
            RecoveredState recovered,
            Vetoes vetoes,
            PeerStatus peers,
            CoreListener listener) {
        this.seat = env.seat();
        this.boot = env.boot();
        this.clock = env.clock();
        this.effects = env.effects();
        this.peers = peers;
        var eligibility = new Eligibility(seat, recovered.recovery());
        var groupCommit = new GroupCommit(
                boot, recovered.counter(), recovered.starts(), seat.roster().keyNumber(seat.groupId(), seat.member()));
        var holdings = new Holdings(seat.size(), listener::onAbandoned);
        epochs = new Epochs(seat, effects);
        shared = new Partition.Shared(
                seat,
                clock,
                epochs,
                eligibility,
                groupCommit,
                holdings,
                new Invariants(),
                listener,
                new ArrayDeque<>());
        partitions = new Partitions(shared, clock, effects, recovered.governance());
        checkpoints = new Checkpoints(partitions, epochs, eligibility, clock, clockToleranceMillis);
        certification = new Certification(partitions, epochs, shared, effects);
        rounds = new Rounds(seat.size());
        var rules = new BatchRules(partitions, epochs, checkpoints, vetoes, clockToleranceMillis);
        ordering = new Ordering(shared, clock, effects, partitions, rounds, rules, vetoes, certification);
        viewChanges = new ViewChanges(seat, clock, checkpoints, vetoes, peers, listener);
        counters = new PeerCounters(seat, epochs, groupCommit, effects);
        amnesia = new Amnesia(boot, recovered, partitions, epochs, counters, shared, effects);
        recoveries = new Recoveries(partitions, epochs, shared, amnesia, effects);
        follower = seat.ordersGovernance()
                ? null
                : new GovernanceFollower(partitions, epochs, shared, peers, recoveries, effects);
        keysRetiredUpTo = seat.roster().epoch();
    }

    /** Call it once, first, with the state that the constructor was given. */
    public void restore(RecoveredState recovered) {
        partitions.restore(recovered);
        recovered.witnessed().forEach(counters::restore);
        if (follower != null) {
            follower.onSynced(partitions.governanceHeight());
        }
        if (recovered.hasAmnesia()) {
            amnesia.begin();
        }
        partitions.all().forEach(Partition::markChanged);
    }

    /**
     * A replica ends before it has stored the certificate of the change that ends it, and would take no slice until that had been made again. But its
     * roster holds it. Call it in the first turn.
     */
    public void takeProofOfResize() {
        int epoch = seat.generation().firstEpoch();
        Partition governance = partitions.get(Catalog.GOVERNANCE_PARTITION);
        if (epoch > 0 && governance != null && !recovery().isHalted()) {
            EpochProof proof = EpochProof.chainOf(seat.roster()).get(epoch - 1);
            if (proof.batch().follows(governance.chain.certified())) {
                certification.adopt(governance, new CertifiedRange(List.of(proof.batch()), proof.certificate()), null);
            }
        }
    }

    // Inputs.

    /**
     * Learns the roster by which a message was judged, and says whether to hear its sender. A replica that is halted for a
     * recovery hears no survey, so it never speaks, and what it has reported stays all that it holds.
     */
    public boolean hears(int sender, Roster roster) {
        learn(roster);
        return !recovery().isHalted() && !epochs.isRekeyedAfter(roster.epoch(), sender);
    }

    public void learn(Roster roster) {
        epochs.learn(roster);
        retireKeys();
    }

    /** @param admitted the entries whose slices all come from their publishers */
    public void onProposal(int proposer, Proposal proposal, BitSet admitted) {
        ordering.onProposal(proposer, proposal, admitted);
    }

    /** Statements about a partition that is not known here are dropped. Their senders repeat what matters. */
    public void onEnvelope(Envelope envelope) {
        boolean isChecked = !envelope.hasOnlyCommits();
        for (int i = 0; i < envelope.statements().size(); i++) {
            int index = i;
            switch (envelope.statements().get(i)) {
                case Statement.Vote vote -> ordering.onVote(vote, envelope, i);
                case Statement.AskView ask ->
                    partitions.ifHosted(
                            ask.partition(), in -> viewChanges.onAsk(envelope.signer(), in, ask.view(), ask.blames()));
                case Statement.ViewChange change ->
                    partitions.ifHosted(
                            change.partition(), in -> viewChanges.onViewChange(in, change, envelope, index));
                case Statement.LockHeight lock ->
                    partitions.ifHosted(lock.partition(), in -> viewChanges.onLockHeight(envelope.signer(), in, lock));
                case Statement.Progress progress -> {
                    if (envelope.signer() != seat.member()) {
                        counters.witness(new Signed<>(progress, envelope.proofOf(i)), isChecked);
                    }
                }
            }
        }
    }

    /** A survey counts only if it names this start's nonce, and so was made after all that the node may have forgotten (P7). */
    public void onHeartbeat(int member, Heartbeat heartbeat, int recoverySigners) {
        Heartbeat.Survey survey = heartbeat.survey();
        if (survey != null && survey.askerBoot() == boot) {
            recoveries.onSurvey(member, survey, recoverySigners);
            amnesia.onSurvey(member, survey);
            if (recoveries.takeDeferred() && follower != null) {
                follower.onRecoveryLearned();
            }
        }
        recoveries.countAgreeing(peers);
        amnesia.onStoredStart(member, heartbeat.opinion().storedStart());
        if (follower != null) {
            follower.onHeartbeat(member, heartbeat.boot(), heartbeat.opinion().heard() - boot);
        }
    }

    /** Call it before the heartbeat with this number goes to any peer. */
    public void onSendingHeartbeat(long number) {
        if (follower != null) {
            follower.onSendingHeartbeat(number);
        }
    }

    /** True if its heartbeats may say which of a peer's it has had, and so stand for its governance height. Otherwise it sees to that. */
    public boolean ensureHeightSigned() {
        return follower == null || follower.ensureHeightSigned();
    }

    public void onNewView(Partition partition, NewView start, NewView.KeysThrough keys) {
        // A seat that begins to lie after the change could complete a commit which the retired key has hidden (P2).
        boolean undoesItsLock = keys.ofViewChanges() < epochs.lastRekeying()
                && partition.lock().leaf().outranks(start.base());
        if (honours(keys.all(), partition)
                && !undoesItsLock
                && !recovery().enacted().disowns(start.view(), keys.recent())) {
            viewChanges.onNewView(partition, start);
        }
    }

    public void onLock(int sender, Partition partition, LockChain lock, int keysThrough) {
        if (honours(keysThrough, partition)
                && recoveries.isConfirmed()
                && !recovery().enacted().disowns(lock.proof().leaf().view(), keysThrough)) {
            certification.adopt(partition, lock.proof().bare(), lock.batches(), keysThrough, sender);
        }
    }

    /** Returns false if neither the range nor the trim point before it leads on from this replica's log, or if it takes no history yet. */
    public boolean onRange(Partition partition, CertifiedRange range, @Nullable LogStart start) {
        return recoveries.isConfirmed() && certification.adopt(partition, range, start);
    }

    /** Does nothing unless the range proves the point. */
    public void onRangeAfter(Partition partition, CertifiedRange range, ResumePoint point) {
        if (recoveries.isConfirmed()) {
            certification.resume(partition, range, point);
        }
    }

    /** The summary was made from certified batches. It counts only if they are those of this replica's own log. */
    public void onFullerSummary(Partition partition, LogSummary summary) {
        partition.learnMarks(summary);
    }

    public void onOwnTrimPoint(LogStart start) {
        partitions.ifHosted(start.trim().partition(), partition -> partition.trimTo(start));
    }

    /** A group that does not order the governance log takes it from such ranges. Any other range is ignored. */
    public void onGovernanceRange(CertifiedRange range) {
        if (follower != null) {
            follower.adopt(range);
        }
    }

    /** It is stored, so that a start while the parent group is out of reach does not bring the lost rules back. */
    public void onGovernanceLostIn(long recovery) {
        shared.eligibility().onGovernanceLostIn(recovery);
        groupCommit().record(recovery());
    }

    /** A replica that has itself forgotten does not know what it has asked for, so it notes no nonce (P7). */
    public void onRejoin(int member, long itsBoot, Partition partition) {
        if (partition.maySpeak()) {
            viewChanges.onRejoin(member, itsBoot, partition);
        }
    }

    /** The last flush is on the disk, and these came of it. A replica's own votes count only from now (P1). */
    public void onFlushed(List<Envelope> envelopes) {
        groupCommit().onFlushed();
        if (follower != null) {
            follower.onFlushed();
        }
        if (!epochs.isOwnKeyRetired()) {
            envelopes.forEach(this::onEnvelope);
        }
    }

    // Commands.

    /** Takes the next changed partition as far as it can go, and returns it. Null if there is none. */
    public @Nullable Partition advanceNext() {
        Partition partition = shared.changed().poll();
        if (partition != null) {
            partition.onLookedAt();
            partition.speakIfCovered();
            amnesia.rejoinIfSafe(partition);
            viewChanges.startIfPossible(partition);
            ordering.retry(partition);
        }
        return partition;
    }

    /** A veto on one of its leaves may have ended. */
    public void retry(Partition partition) {
        partition.hasStuckSlots = true;
        partition.markChanged();
    }

    /** Leaves may have been waiting for their partition or their governance height. */
    public void retryAll() {
        ordering.retryAll();
    }

    /**
     * Must run between learning of an epoch and seeing any batch of it, or a retired key's vote could enter its certificate. Votes
     * are counted as bits, for speed. All else that a key has said is in a {@link ByKey}, and has gone already.
     */
    public void retireKeys() {
        if (keysRetiredUpTo == epochs.roster().epoch()) {
            return;
        }
        seat.seats()
                .filter(member -> epochs.isRekeyedAfter(keysRetiredUpTo, member))
                .forEach(rounds::forgetVotesOf);
        keysRetiredUpTo = epochs.roster().epoch();
        shared.listener().onEpoch();
    }

    public void onHeartbeatDue() {
        rounds.expire(clock.now());
        recoveries.takeLoggedSignatures();
        if (follower != null) {
            follower.confirmNoneLacking();
        }
    }

    /** A round needs no timer as long as it is young. Those that arrived by this time have their partitions looked at from now on. */
    public void timeRoundsFrom(long arrivedBy) {
        rounds.timeThoseFrom(arrivedBy);
    }

    public boolean hasUntimedRounds() {
        return rounds.hasUntimed();
    }

    /** Shows the open slots of each peer's round that arrived by this time, once. */
    public void forEachLateSlot(long arrivedBy, BiConsumer<Partition, Slot> action) {
        rounds.forEachLateSlot(arrivedBy, seat.member(), action);
    }

    /**
     * True once the partition's view is on the disk and an envelope has gone out since. Otherwise it sees to that. Without the sync,
     * a power cut could make this leader propose one height twice, as a liar does. Without the envelope so could a lost disk, since
     * no peer would have a counter by which to show the loss.
     */
    public boolean ensureViewSigned(Partition partition) {
        return groupCommit().ensureSignedSince(partition.viewSyncedByFlush());
    }

    /** Proposes, for each of some partitions that {@link Partition#mayPropose}, the batch that it inherits or else a new one. */
    public void propose(List<Proposal.Entry> entries) {
        shared.invariants().checkIntact();
        shared.invariants()
                .check(
                        keysRetiredUpTo == epochs.roster().epoch(),
                        Catalog.GOVERNANCE_PARTITION,
                        "no batch of an epoch meets a retired key's vote");
        ordering.propose(entries);
    }

    /** Stops proposing in this view if any proposal is outstanding. If so, it returns true, and the view needs renewal. */
    public boolean abandonProposals(Partition partition) {
        boolean hasAny = partition.mayPropose() && partition.chain.lastBacked() != null;
        if (hasAny) {
            partition.stopProposing();
        }
        return hasAny;
    }

    /** Lets go of batches that are neither locked nor committed, unless a round is open in which they could still be. */
    public void releaseUnproven(Partition partition) {
        if (partition.awaitsFirstProposal() || clock.since(partition.preparedAt()) > Rounds.LIFETIME_MICROS) {
            partition.releaseUnproven();
        }
    }

    /** Frees memory, and changes nothing else. */
    public void packLock(Partition partition) {
        partition.packLock();
    }

    public void ask(Partition partition, long view, boolean blames) {
        if (partition.maySpeak()) {
            partition.ask(view, blames);
        }
    }

    public void repeatViewChange(Partition partition) {
        viewChanges.repeat(partition);
    }

    /** For a peer that may have missed the start of the present view. */
    public void repeatLockHeight(Partition partition) {
        viewChanges.stateLockHeight(partition);
    }

    /** True if, as far as this replica can tell, the next view could start without any locks being shown. That costs far less. */
    public boolean needsNoNewView(Partition partition) {
        return viewChanges.needsNoNewView(partition);
    }

    public void broadcastNewViews() {
        shared.invariants().checkIntact();
        viewChanges.broadcastStarts(effects);
    }

    public void endAmnesiaIfRejoined() {
        amnesia.endIfRejoined();
    }

    /**
     * Hands all that has been recorded and said to the disk, unless the last flush is still under way. Nothing else
     * leads to a signed envelope.
     */
    public void flush() {
        shared.invariants().checkIntact();
        if (!groupCommit().isFlushing()) {
            effects.flush(
                    groupCommit().take(clock.wallMillis(), recovery().enacted().number()));
        }
    }

    // Questions.

    /**
     * Whether to believe a lock or a view's start, none of whose keys was retired by the epoch {@code keysThrough}. A replica that
     * has just started may not know which keys are retired. The peers that vouch for its disk will have told it.
     */
    public boolean honours(int keysThrough, Partition partition) {
        boolean hasHeardPeers = shared.eligibility().isDiskVouchedFor();
        return hasHeardPeers && epochs.honours(keysThrough, partition, () -> lacksNoCompleteRekeying(partition));
    }

    /**
     * Whether to believe certificates that were judged by that roster. One of an earlier epoch passes with f + 1 keys in use, and to a
     * replica that has missed a change, the liars' and the retired key are as many (P2). So it must have heard a quorum first.
     *
     * @param hasHeardAncestors whether a quorum has answered from the groups above, which tells it of a change as well as its peers do
     */
    public boolean honours(HistoryReply reply, Roster judgedBy, boolean hasHeardAncestors) {
        boolean knowsTheRoster = hasHeardAncestors || shared.eligibility().isDiskVouchedFor();
        return (knowsTheRoster && judgedBy.epoch() == epochs.roster().epoch())
                || Stream.concat(
                                reply.ranges().stream()
                                        .map(range -> range.last().header()),
                                reply.starts().stream()
                                        .map(start -> start.trim().batch().header()))
                        .allMatch(header -> header.epoch() == judgedBy.epoch());
    }

    /** See {@link Recoveries#isConfirmed}. */
    public boolean takesHistory() {
        return recoveries.isConfirmed();
    }

    /** True if the member's word on a recovery keeps this replica from counting it: to catch up, to rejoin, or to be up to date. */
    public boolean awaitsRecoveryOf(int member) {
        return recoveries.isAhead(member);
    }

    /**
     * A quorum had the rekey checkpoint of a change that is complete, and any quorum includes an honest one of them. But one that
     * has lost its disk since has that checkpoint again only once it has rejoined, so only those count who remember their votes.
     * Nor does one count that has stated a recovery which this replica does not know, as that may have lost the checkpoint.
     */
    private boolean lacksNoCompleteRekeying(Partition partition) {
        long notAhead = seat.peers()
                .filter(member -> !recoveries.isAhead(member))
                .filter(member -> peers.remembersItsVotes(member) && peers.holdsAllOf(member, partition))
                .count();
        return peers.isCurrent() && !partition.hasForgotten() && notAhead + 1 >= seat.quorum();
    }

    /** True if the vote would change nothing, whoever cast it. */
    public boolean isSettled(Statement.Vote vote) {
        return ordering.isSettled(vote);
    }

    public boolean hasRoomForCheckpoints(long windowBytes, boolean isAwaited) {
        return rounds.hasRoomForCheckpoints(seat.member(), windowBytes, isAwaited);
    }

    public boolean hasRoomToPropose(long windowBytes) {
        return shared.eligibility().isDiskVouchedFor() && rounds.hasRoomToPropose(seat.member(), windowBytes);
    }

    public JournalRecord.RecoveryStatus recovery() {
        return shared.eligibility().recovery();
    }

    public int recoverySigners() {
        return recoveries.signersInUse();
    }

    public Partitions partitions() {
        return partitions;
    }

    public Epochs epochs() {
        return epochs;
    }

    public Checkpoints checkpoints() {
        return checkpoints;
    }

    public Amnesia amnesia() {
        return amnesia;
    }

    public Holdings holdings() {
        return shared.holdings();
    }

    public GroupCommit groupCommit() {
        return shared.groupCommit();
    }
}
