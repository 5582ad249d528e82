package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Watches every wire and disk, and throws a {@link InvariantViolation} at the first broken {@link Invariant}. */
public final class InvariantChecker {
    private record Term(int partition, long view) {}

    private record Era(int partition, int recovery) {}

    private final World world;
    private final MessageRecord messageRecord;
    private final HonestMembers honestMembers;
    private final int group;
    private final LogAudit log;
    private final RetentionAudit retention;
    private final AppAudit apps;
    private final RightsAudit rights;
    private final Map<Era, VoteAudit> votes = new HashMap<>();

    /** The plans that the checks were told of, by number. The views of each are audited apart, from its bases on. */
    private final NavigableMap<Long, RecoveryBases> plans = new TreeMap<>(Map.of(0L, RecoveryBases.NONE));

    private final Set<RecoveryPlan> madeUpPlans = new HashSet<>();
    private final InvariantChecker root;
    private final List<SyncedState> synced = new ArrayList<>();
    private final Map<Integer, Map<Integer, Long>> heightsOwed = new HashMap<>();
    private final Map<Digest, BitSet> attesters;
    private final Set<Term> entered = new HashSet<>();
    private final Set<Term> begun = new HashSet<>();
    private final long[] highestCounterSent;
    private final long[] lastSignedInRecovery;
    private final BitSet haveSigned = new BitSet();
    private final long[] highestGovernanceSynced;
    private final int[] generationsKnown = new int[SimulatedMembers.MOST];
    private boolean hasHadARecovery;

    /** Watches one group. What concerns the whole exchange it shares with group 0's checker, if it is given that. */
    public InvariantChecker(
            World world, SimulatedMembers founders, MessageRecord messageRecord, @Nullable InvariantChecker root) {
        this.world = world;
        this.messageRecord = messageRecord;
        this.root = root == null ? this : root;
        honestMembers = root == null ? new HonestMembers(founders) : root.honestMembers;
        attesters = root == null ? new HashMap<>() : root.attesters;
        log = root == null ? new LogAudit(world, honestMembers, messageRecord, founders.roster()) : root.log;
        retention = root == null ? new RetentionAudit(world, founders, messageRecord) : root.retention;
        apps = root == null ? new AppAudit(world, honestMembers, messageRecord, log::topicOf) : root.apps;
        rights = new RightsAudit(world, honestMembers, messageRecord, founders.roster());
        this.group = founders.group();
        while (synced.size() < SimulatedMembers.MOST) {
            synced.add(new SyncedState(messageRecord, RecoveredState.EMPTY));
        }
        highestCounterSent = new long[SimulatedMembers.MOST];
        lastSignedInRecovery = new long[SimulatedMembers.MOST];
        highestGovernanceSynced = new long[SimulatedMembers.MOST];
    }

    public HonestMembers honestMembers() {
        return honestMembers;
    }

    public AppAudit apps() {
        return apps;
    }

    public RightsAudit rights() {
        return rights;
    }

    public int groupsInLog() {
        return log.groups();
    }

    public Optional<Topic> placedTopic(String name) {
        return log.placedTopic(name);
    }

    public int groupOf(int partition) {
        return log.groupOf(partition);
    }

    /** True for the partitions that this group orders, and for the governance log. */
    public boolean holds(int partition) {
        return partition == Catalog.GOVERNANCE_PARTITION
                || (log.groupOf(partition) == group && (log.exists(partition) || apps.generation() == 0));
    }

    public long highestCounterSentBy(int member) {
        return highestCounterSent[member];
    }

    /** The highest of a member's counters that the witness has on its disk. */
    public long counterWitnessed(int witness, int member) {
        return synced.get(witness).counterSeenFrom(member);
    }

    public void onHonestClock(long dateMillis, long toleranceMillis) {
        log.allowDate(dateMillis + toleranceMillis);
        retention.onHonestClock(dateMillis);
    }

    public void onSynced(int member, List<JournalRecord> records) {
        if (honestMembers.isHonest(member)) {
            synced.get(member).beginFlush();
            for (JournalRecord record : JournalRecord.singly(records)) {
                synced.get(member).apply(record);
                noteGovernance(member);
                auditAmnesia(member, record);
                if (record instanceof JournalRecord.RecoveryStatus status) {
                    Invariant.RECOVERIES_ARE_SIGNED.require(
                            status.approved() == null
                                    || !madeUpPlans.contains(status.approved().plan()),
                            () -> honestMembers.nameOf(member) + " follows recovery "
                                    + status.enacted().number() + ", which liars made up");
                }
                if (record instanceof JournalRecord.Amnesia(boolean isPresent) && !isPresent) {
                    onExcused(member);
                }
                if (record instanceof JournalRecord.Skipped(LogStart start)) {
                    retention.onJump(honestMembers.nameOf(member), start);
                }
            }
            Optional<Leaf> needed = synced.get(member).firstReleasedThatIsNeeded();
            Invariant.LOCKED_BATCHES_ARE_KEPT.require(
                    needed.isEmpty(), () -> honestMembers.nameOf(member) + " let go of " + needed.orElseThrow());
        }
    }

    /** A recovery excuses what was forgotten, and may give up whole partitions. */
    private void auditAmnesia(int member, JournalRecord record) {
        hasHadARecovery |= (record instanceof JournalRecord.RecoveryStatus status
                        && (status.reportedFor() > 0 || status.enacted().number() > 0))
                || (record instanceof JournalRecord.View view && LeaderSchedule.recoveryOf(view.view()) > 0);
        if (record instanceof JournalRecord.Amnesia(boolean isPresent) && !hasHadARecovery) {
            votes.forEach((era, audit) -> {
                if (isPresent) {
                    audit.onAmnesia(member);
                } else {
                    audit.onRejoined(member, era.partition, synced.get(member).partition(era.partition).view);
                }
            });
        }
    }

    private void noteGovernance(int member) {
        rights.onGovernanceHeld(member, synced.get(member).partition(Catalog.GOVERNANCE_PARTITION).certifiedHeight);
        if (group != 0) {
            highestGovernanceSynced[member] = Math.max(
                    highestGovernanceSynced[member],
                    synced.get(member).partition(Catalog.GOVERNANCE_PARTITION).certifiedHeight);
        }
    }

    /** What it forgot no longer matters, so a later start needs no witness of it. */
    private void onExcused(int member) {
        highestCounterSent[member] =
                Math.min(highestCounterSent[member], synced.get(member).counter());
    }

    public void onDamaged(int member, RecoveredState left) {
        synced.set(member, new SyncedState(messageRecord, left));
        noteGovernance(member);
        votes.values().forEach(audit -> audit.onDamage(member));
        if (honestMembers.isHonest(member)) {
            apps.onDiskLost();
            retention.onDisk(honestMembers.nameOf(member), left);
        }
        // What others owe may have rested on this member's word.
        heightsOwed.clear();
    }

    /** @param generation that of its roster */
    public void onRecovered(int member, int generation, RecoveredState recovered, boolean isDamaged) {
        generationsKnown[member] = generation;
        votes.values().forEach(audit -> audit.onRestart(member));
        if (!honestMembers.isHonest(member)) {
            return;
        }
        recovered.partitions().forEach(partition -> log.checkRecovered(member, partition));
        retention.onDisk(honestMembers.nameOf(member), recovered);
        var now = new SyncedState(messageRecord, recovered);
        SyncedState before = synced.set(member, now);
        Optional<String> loss = before.firstLossIn(now);
        Invariant.RECOVERY_KEEPS_WHAT_WAS_SYNCED.require(
                isDamaged || loss.isEmpty(), () -> honestMembers.nameOf(member) + " lost " + loss.orElseThrow());
        noteGovernance(member);
        if (loss.isPresent()) {
            onDamaged(member, recovered);
        } else if ((before.hasAmnesia() || before.isHalted()) && !now.hasAmnesia() && !now.isHalted()) {
            // That flush reached the disk, though the power failed before it was reported as synced.
            onExcused(member);
        }
        var owed = new TreeMap<Integer, Long>();
        messageRecord
                .partitions()
                .forEach(partition -> owed.put(partition, heightThatAnyQuorumShows(member, generation, partition)));
        heightsOwed.put(member, owed);
    }

    private long heightThatAnyQuorumShows(int asker, int generation, int partition) {
        return honestMembers.seatsOf(generation).stream()
                .filter(member -> member != asker && honestMembers.isHonest(member))
                .map(member -> heightShownBy(member, partition))
                .sorted()
                .skip(Math.max(0, honestMembers.honestInQuorumOf(generation) - 2))
                .findFirst()
                .orElse(0L);
    }

    /** A recovery may give a node the batches of a topic that it does not know yet. It says nothing of those. */
    private long heightShownBy(int member, int partition) {
        SyncedState disk = synced.get(member);
        boolean isUnknown = disk.recovery() > 0
                && disk.partition(Catalog.GOVERNANCE_PARTITION).certifiedHeight < log.placedAt(partition);
        return isUnknown ? 0 : disk.partition(partition).certifiedHeight;
    }

    /** The member has begun to answer as current, holding these heights. */
    public void onCurrent(int member, Map<Integer, Long> heights) {
        heightsOwed.getOrDefault(member, Map.of()).forEach((partition, owed) -> {
            long height = heights.getOrDefault(partition, 0L);
            Invariant.P7_CATCH_UP_BEFORE_ANSWERING.require(
                    height >= owed,
                    () -> honestMembers.nameOf(member) + " is at " + height + " of " + owed + " in partition "
                            + partition);
        });
    }

    /** The member has taken this bad signature for proof against an app. */
    public void onSuspicion(int member, BadSignature badSignature) {
        Invariant.NO_APP_IS_FRAMED.require(
                messageRecord.isUnsigned(Slice.digestOf(badSignature.header(), badSignature.authorship())),
                () -> honestMembers.nameOf(member) + " suspects the publisher of "
                        + TraceFormat.slice(badSignature.header()));
        world.record(Milestone.MALICE_PROVEN, honestMembers.nameOf(member));
    }

    /** What a recovery must keep if this member reports. */
    public List<Leaf> decidedOnDiskOf(int member) {
        return synced.get(member).decided().stream()
                .filter(leaf -> log.groupOf(leaf.partition()) == group)
                .filter(leaf -> messageRecord.isCertified(leaf.partition(), leaf.height(), leaf.batchHash())
                        || (!isGivenUp(leaf)
                                && votesOf(leaf.partition(), leaf.view()).isDecided(leaf)))
                .toList();
    }

    public boolean hasAmnesiaOnDisk(int member) {
        return synced.get(member).hasAmnesia();
    }

    public boolean hasEverSigned(int member) {
        return haveSigned.get(member);
    }

    /** One that has signed nothing since it learned of the last recovery needs no witness of a lost disk. */
    public void excuseIfSilent(int member) {
        if (lastSignedInRecovery[member] < plans.lastKey()) {
            highestCounterSent[member] = 0;
        }
    }

    /** Once a recovery is over, true if the node holds lost batches, or if rot has taken its enactment. */
    public boolean needsRebuilding(int member) {
        return synced.get(member).holdsLostBatches() || synced.get(member).isHalted();
    }

    /**
     * From now on the group's logs are those that lead to these bases. Returns the partitions whose logs that changes.
     *
     * @param held by honest reporter, what the plan must keep
     */
    public Set<Integer> onRecoveryPlanned(RecoveryBases bases, Map<Integer, List<Leaf>> held) {
        held.forEach((member, leaves) -> leaves.forEach(leaf -> Invariant.P1_NOTHING_IS_LOST.require(
                messageRecord.covers(bases.of(leaf.partition()).leaf(), leaf),
                () -> "recovery " + bases.number() + " gives up " + TraceFormat.leaf(leaf) + ", which "
                        + honestMembers.nameOf(member) + " holds")));
        plans.put((long) bases.number(), bases);
        var partitions = new TreeSet<>(messageRecord.partitions());
        bases.bases().forEach(base -> partitions.add(base.partition()));
        partitions.removeIf(partition -> log.groupOf(partition) != group
                || !messageRecord.rewindTo(bases.of(partition).leaf()));
        for (int partition : partitions) {
            log.onRewound(partition);
            apps.onRewound(partition);
            heightsOwed.clear();
        }
        if (partitions.contains(Catalog.GOVERNANCE_PARTITION)) {
            retention.onDecisionsLost();
            rights.onDecisionsLost();
            apps.onDecisionsLost();
        }
        return partitions;
    }

    public int lastRecoveryPlanned() {
        return plans.lastEntry().getValue().number();
    }

    /** True if the last recovery has kept this batch, but not the certificate that it had before. */
    public boolean hasLostACertificate(int partition, long height) {
        return messageRecord
                .rangesWith(partition, height)
                .anyMatch(range -> plans.lastEntry().getValue().givesUp(range.certificate()));
    }

    public void onMadeUp(RecoveryPlan plan) {
        madeUpPlans.add(plan);
    }

    /** True for a leaf from before the last plan that does not lead to its base. */
    private boolean isGivenUp(Leaf leaf) {
        RecoveryBases last = (leaf.partition() == Catalog.GOVERNANCE_PARTITION ? root : this)
                .plans
                .lastEntry()
                .getValue();
        return LeaderSchedule.recoveryOf(leaf.view()) < last.number()
                && !messageRecord.covers(last.of(leaf.partition()).leaf(), leaf);
    }

    public void onCertified(int member, CertifiedRange range) {
        Batch last = range.last();
        int commits = attesters.getOrDefault(last.hash(), new BitSet()).cardinality();
        Invariant.P1_CERTIFIED_MEANS_DURABLE.require(
                honestMembers.isQuorumWithLiarsIn(range.certificate().leaf().view(), commits),
                () -> honestMembers.nameOf(member) + " certified " + TraceFormat.batch(last) + " on " + commits
                        + " honest commits");
        if (isGivenUp(range.certificate().leaf())) {
            Invariant.LOST_BATCHES_STAY_LOST.require(
                    !honestMembers.isHonest(member) || synced.get(member).recovery() < plans.lastKey(),
                    () -> honestMembers.nameOf(member) + " certified " + TraceFormat.batch(last)
                            + ", which was given up");
            messageRecord.addLost(range);
            return;
        }
        for (Batch fresh : log.onCertified(member, range)) {
            apps.onCertified(fresh);
            retention.onCertified(fresh);
            rights.onCertified(fresh);
        }
    }

    public void onSent(int member, PeerMessage message) {
        switch (message) {
            case Proposal proposal -> {
                messageRecord.add(proposal);
                if (honestMembers.isHonest(member)) {
                    proposal.entries().stream()
                            .map(entry -> Leaf.of(entry.view(), entry.batch()))
                            .forEach(leaf ->
                                    votesOf(leaf.partition(), leaf.view()).onProposal(member, leaf));
                }
                if (proposal.entries().size() > 1) {
                    world.coverage().count(Milestone.BUNDLE_OF_MANY_PARTITIONS);
                }
            }
            case Envelope envelope when honestMembers.isHonest(member) -> onEnvelope(member, envelope);
            case NewViews starts
            when honestMembers.isHonest(member) -> starts.views().forEach(start -> onNewView(member, start));
            case EvidenceNotice(Evidence evidence)
            when honestMembers.isHonest(member) -> {
                for (SignedVote vote : evidence.first().votes()) {
                    Invariant.NO_MEMBER_IS_FRAMED.require(
                            !honestMembers.isHonest(vote.signer()),
                            () -> honestMembers.nameOf(member) + " holds evidence against "
                                    + honestMembers.nameOf(vote.signer()));
                }
                world.coverage().count(Milestone.LIAR_NAMED);
            }
            case LockChain chain -> {
                chain.batches().forEach(messageRecord::add);
                world.coverage().count(Milestone.LOCK_FETCHED);
            }
            case HistoryReply reply
            when !reply.ranges().isEmpty() -> world.coverage().count(Milestone.HISTORY_FETCHED);
            default -> {}
        }
    }

    private record Cast(Statement.Vote vote, Leaf leaf) {}

    /**
     * An envelope is signed at once, so its statements count as made in the order that excuses them best: the votes first, by phase,
     * and PREPAREs from the lowest up. The envelope itself lists them by bundle.
     */
    private void onEnvelope(int member, Envelope envelope) {
        var casts = new ArrayList<Cast>();
        for (Statement statement : envelope.statements()) {
            if (statement instanceof Statement.Vote vote) {
                leavesOf(member, vote).forEach(leaf -> casts.add(new Cast(vote, leaf)));
            }
        }
        casts.sort(Comparator.comparing((Cast cast) -> cast.vote.phase())
                .thenComparingLong(cast -> cast.vote.phase() == Phase.PREPARE ? cast.leaf.height() : 0));
        casts.forEach(cast -> onVote(member, cast.vote, cast.leaf));
        envelope.statements().forEach(statement -> onStatement(member, statement));
    }

    private void onStatement(int member, Statement statement) {
        SyncedState disk = synced.get(member);
        switch (statement) {
            case Statement.Vote _ -> {}
            case Statement.ViewChange viewChange -> {
                requireSynced(member, disk.partition(viewChange.partition()).view >= viewChange.view(), statement);
                votesOf(viewChange.partition(), viewChange.view()).onReport(member, viewChange);
            }
            case Statement.LockHeight lock -> {
                requireSynced(member, disk.partition(lock.partition()).view >= lock.view(), statement);
                votesOf(lock.partition(), lock.view()).onReport(member, lock);
                onLockHeight(member, lock);
            }
            case Statement.Progress progress -> {
                requireSynced(member, disk.counter() >= progress.counter(), statement);
                highestCounterSent[member] = progress.counter();
                haveSigned.set(member);
                lastSignedInRecovery[member] = Math.max(lastSignedInRecovery[member], disk.recovery());
            }
            case Statement.AskView ask -> votesOf(ask.partition(), ask.view()).onAsk(member);
        }
    }

    private List<Leaf> leavesOf(int member, Statement.Vote vote) {
        if (messageRecord.bundle(vote.bundle()).isEmpty()) {
            throw new IllegalStateException(
                    honestMembers.nameOf(member) + " voted on a bundle that the checks have not seen");
        }
        if (!vote.leaves().equals(LeafSet.ALL)) {
            world.coverage().count(Milestone.VOTE_ON_PART_OF_A_BUNDLE);
        }
        apps.onVote(member);
        return messageRecord.leavesOf(vote);
    }

    private void onVote(int member, Statement.Vote vote, Leaf leaf) {
        requireSynced(member, synced.get(member).backs(vote.phase(), leaf), vote);
        requireOwnPartition(member, leaf);
        requireOwnGeneration(member, leaf);
        honestMembers.onVote(leaf.view(), world.trueDateMillis());
        votesOf(leaf.partition(), leaf.view())
                .onVote(member, vote.phase(), leaf, synced.get(member).partition(leaf.partition()).certifiedHeight);
        if (vote.phase() == Phase.ATTEST) {
            attesters.computeIfAbsent(leaf.batchHash(), _ -> new BitSet()).set(member);
        }
    }

    private void requireOwnGeneration(int member, Leaf leaf) {
        int generation = HonestMembers.generationOf(leaf.view());
        Invariant.VOTES_STAY_IN_THEIR_GENERATION.require(
                generation == generationsKnown[member]
                        && honestMembers.seatsOf(generation).contains(member),
                () -> honestMembers.nameOf(member) + " is in generation " + generationsKnown[member]
                        + ", and voted for " + TraceFormat.leaf(leaf) + " of generation " + generation);
    }

    /** In a following group, a node that loses its disk finds the partitions that it voted in only if this holds. */
    private void requireOwnPartition(int member, Leaf leaf) {
        Invariant.P2_ONE_LOG.require(
                log.groupOf(leaf.partition()) == group,
                () -> honestMembers.nameOf(member) + " of group " + group + " voted for " + leaf);
        if (group != 0) {
            long placedAt = log.placedAt(leaf.partition());
            long holders = honestMembers.honest().stream()
                    .filter(peer -> highestGovernanceSynced[peer] >= placedAt)
                    .count();
            Invariant.NO_STATEMENT_BEFORE_ITS_SYNC.require(
                    honestMembers.isQuorumWithLiarsIn(leaf.view(), holders),
                    () -> honestMembers.nameOf(member) + " voted for " + leaf + ", whose placement only " + holders
                            + " honest members have stored");
        }
    }

    private void requireSynced(int member, boolean isSynced, Statement statement) {
        Invariant.NO_STATEMENT_BEFORE_ITS_SYNC.require(
                isSynced,
                () -> honestMembers.nameOf(member) + " sent " + TraceFormat.statement(statement, messageRecord));
    }

    /** A view may start without a word from its leader, so it counts once that has entered it. */
    private void onLockHeight(int member, Statement.LockHeight lock) {
        int size = honestMembers.sizeIn(lock.view());
        boolean isChange = lock.view() > Math.ceilDiv(lock.view() >> 32 << 32, size) * size;
        if (isChange && honestMembers.leaderOf(lock.partition(), lock.view()) == member) {
            onViewChange(member, new Term(lock.partition(), lock.view()));
        }
    }

    private void onViewChange(int member, Term term) {
        if (entered.add(term)) {
            world.record(Milestone.VIEW_CHANGE, honestMembers.nameOf(member));
        }
    }

    private void onNewView(int member, NewView start) {
        var term = new Term(start.partition(), start.view());
        onViewChange(member, term);
        if (begun.add(term)) {
            long inherited =
                    start.base().height() - messageRecord.log(start.partition()).size();
            if (inherited > 0) {
                world.record(
                        inherited > 1 ? Milestone.LONG_CHAIN_INHERITED : Milestone.CHAIN_INHERITED,
                        honestMembers.nameOf(member));
            }
        }
    }

    private VoteAudit votesOf(int partition, long view) {
        RecoveryBases plan = plans.floorEntry(LeaderSchedule.recoveryOf(view)).getValue();
        return votes.computeIfAbsent(new Era(partition, plan.number()), _ -> {
            var audit = new VoteAudit(world, honestMembers, messageRecord);
            if (plan.of(partition).height() > 0) {
                audit.startFrom(plan.of(partition).leaf());
            }
            return audit;
        });
    }
}
