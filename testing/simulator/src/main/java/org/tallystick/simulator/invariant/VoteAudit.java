package org.tallystick.simulator.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Checks the honest members' statements about one partition. Liars are taken to have voted for everything. */
final class VoteAudit {
    /** For one partition. A healthy member needs a handful. */
    private static final int MAX_ASKS_A_SECOND = 100;

    private record Place(long view, long height) {}

    /** One member's highest vote in each phase and view. Its other votes there are for ancestors of these. */
    private static final class Voter {
        final Map<Long, Leaf> prepared = new HashMap<>();
        final Map<Long, Leaf> committed = new HashMap<>();
        final Map<Place, Leaf> proposed = new HashMap<>();
        final Map<Place, Leaf> vouchedFor = new HashMap<>();

        /** The views in which it has prepared nothing since its last restart, and something before. */
        final Set<Long> resumed = new HashSet<>();

        @Nullable
        Leaf attested;

        @Nullable
        Leaf lockOwed;

        /** The highest view in which it had voted when it last found amnesia, or -1. */
        long forgottenView = -1;

        long reportedView;
        long askingSecond;
        int asks;
    }

    private final HonestMembers honestMembers;
    private final MessageRecord messageRecord;
    private final World world;
    private final List<Voter> voters;
    private final NavigableMap<Long, Leaf> binding = new TreeMap<>();
    private final NavigableMap<Long, Set<Leaf>> everPrepared = new TreeMap<>();
    private final Map<Leaf, BitSet> preparers = new HashMap<>();
    private final Set<Leaf> decided = new LinkedHashSet<>();

    VoteAudit(World world, HonestMembers honestMembers, MessageRecord messageRecord) {
        this.world = world;
        this.honestMembers = honestMembers;
        this.messageRecord = messageRecord;
        voters = IntStream.range(0, SimulatedMembers.MOST)
                .mapToObj(_ -> new Voter())
                .toList();
    }

    /** Every vote in a recovery's views must cover its base. */
    void startFrom(Leaf base) {
        binding.put(base.view(), base);
    }

    void onProposal(int member, Leaf leaf) {
        Leaf first = voters.get(member).proposed.putIfAbsent(new Place(leaf.view(), leaf.height()), leaf);
        Invariant.NO_RIVAL_PROPOSALS.require(
                first == null || first.equals(leaf),
                () -> honestMembers.nameOf(member) + " proposed " + leaf + " after " + first);
    }

    void onVote(int member, Phase phase, Leaf leaf, long certifiedHeight) {
        Voter voter = voters.get(member);
        Invariant.NO_VOTE_BELOW_A_REPORTED_VIEW.require(
                phase == Phase.ATTEST || leaf.view() >= voter.reportedView,
                () -> describe(member, phase, leaf) + " after reporting for view " + voter.reportedView);
        if (phase != Phase.ATTEST || honestMembers.leaderOf(leaf.partition(), leaf.view()) == member) {
            Leaf first = voter.vouchedFor.putIfAbsent(new Place(leaf.view(), leaf.height()), leaf);
            Invariant.NO_MEMBER_IS_FRAMED.require(
                    first == null || first.equals(leaf), () -> describe(member, phase, leaf) + " after " + first);
        }
        switch (phase) {
            case PREPARE -> onPrepare(member, voter, leaf, certifiedHeight);
            case COMMIT -> onCommit(member, voter, leaf);
            case ATTEST -> {
                voter.attested = higher(member, phase, voter.attested, leaf);
                Invariant.ATTEST_FOLLOWS_A_QUORUM_OF_COMMITS.require(
                        isDecided(leaf), () -> describe(member, phase, leaf));
            }
        }
    }

    private void onPrepare(int member, Voter voter, Leaf leaf, long certifiedHeight) {
        Leaf earlier = voter.prepared.get(leaf.view());
        boolean isResumed = voter.resumed.remove(leaf.view());
        boolean mayTurn = earlier != null
                && (turnsToTheCertifiedChain(earlier, leaf, certifiedHeight)
                        || (isResumed && turnsToAPreparedChain(earlier, leaf)));
        voter.prepared.put(leaf.view(), higher(member, Phase.PREPARE, mayTurn ? null : earlier, leaf));
        preparers.computeIfAbsent(leaf, _ -> new BitSet()).set(member);
        Set<Leaf> inView = everPrepared.computeIfAbsent(leaf.view(), _ -> new LinkedHashSet<>());
        if (inView.add(leaf)) {
            binding.headMap(leaf.view()).values().forEach(lock -> requireSurvival(lock, leaf));
            if (inView.stream().anyMatch(other -> other.height() == leaf.height() && !other.equals(leaf))) {
                world.record(Milestone.RIVAL_BATCH_PREPARED, honestMembers.nameOf(member));
            }
        }
    }

    /**
     * The first case in which a member changes chain within a view (protocol.md, Lemma 1): a certificate on its own disk
     * contradicts what it backed, and it goes on above both.
     */
    private boolean turnsToTheCertifiedChain(Leaf earlier, Leaf leaf, long certifiedHeight) {
        List<Batch> log = messageRecord.log(leaf.partition());
        // By the time of the sync, the leaf itself may be certified too.
        long height = Math.min(certifiedHeight, leaf.height() - 1);
        if (height == 0 || height > log.size() || leaf.height() <= earlier.height()) {
            return false;
        }
        Leaf certified = Leaf.of(leaf.view(), log.get((int) height - 1));
        return messageRecord.covers(leaf, certified) && !messageRecord.areOnOneChain(earlier, certified);
    }

    /** The second case of Lemma 1: it resumes from a lock of this view that is at least as high as what it backed, and contradicts that. */
    private boolean turnsToAPreparedChain(Leaf earlier, Leaf leaf) {
        return leaf.height() > earlier.height()
                && everPrepared.getOrDefault(leaf.view(), Set.of()).stream()
                        .anyMatch(lock -> lock.height() >= earlier.height()
                                && honestMembers.isQuorumWithLiarsIn(
                                        lock.view(),
                                        preparers
                                                .getOrDefault(lock, new BitSet())
                                                .cardinality())
                                && messageRecord.covers(leaf, lock)
                                && !messageRecord.areOnOneChain(earlier, lock));
    }

    void onRestart(int member) {
        Voter voter = voters.get(member);
        voter.resumed.addAll(voter.prepared.keySet());
    }

    private void onCommit(int member, Voter voter, Leaf leaf) {
        voter.committed.put(leaf.view(), higher(member, Phase.COMMIT, voter.committed.get(leaf.view()), leaf));
        if (!SyncedState.reaches(voter.lockOwed, leaf)) {
            voter.lockOwed = leaf;
        }
        Invariant.COMMIT_FOLLOWS_A_QUORUM_OF_PREPARES.require(
                honestMembers.isQuorumWithLiarsIn(
                        leaf.view(), preparers.getOrDefault(leaf, new BitSet()).cardinality()),
                () -> describe(member, Phase.COMMIT, leaf));
        int commits = countCommits(leaf);
        if (honestMembers.isQuorumWithLiarsIn(leaf.view(), commits)) {
            decided.add(leaf);
        }
        // Had any f others been liars, their commits would now make a quorum, and no honest member could tell.
        int size = honestMembers.sizeIn(leaf.view());
        if (commits + SimulatedMembers.maxFaultyOf(size) >= SimulatedMembers.quorumOf(size)
                && !SyncedState.reaches(binding.get(leaf.view()), leaf)) {
            binding.put(leaf.view(), leaf);
            everPrepared.tailMap(leaf.view(), false).values().stream()
                    .flatMap(Set::stream)
                    .forEach(later -> requireSurvival(leaf, later));
        }
    }

    private void requireSurvival(Leaf lock, Leaf later) {
        Invariant.LOCKS_SURVIVE_VIEW_CHANGES.require(
                messageRecord.covers(later, lock),
                () -> "q-f honest members committed " + TraceFormat.leaf(lock) + ", yet one prepared "
                        + TraceFormat.leaf(later));
    }

    private int countCommits(Leaf leaf) {
        int count = 0;
        for (int member : honestMembers.honest()) {
            Leaf highest = voters.get(member).committed.get(leaf.view());
            count += highest != null && messageRecord.covers(highest, leaf) ? 1 : 0;
        }
        return count;
    }

    /** A member that has begun to lie since the last honest COMMIT may have cast the one that was missing. */
    boolean isDecided(Leaf leaf) {
        return decided.contains(leaf)
                || honestMembers.isQuorumWithLiarsIn(leaf.view(), countCommits(leaf))
                || decided.stream().anyMatch(other -> messageRecord.covers(other, leaf));
    }

    private Leaf higher(int member, Phase phase, @Nullable Leaf earlier, Leaf leaf) {
        if (earlier == null) {
            return leaf;
        }
        Invariant.NO_CONFLICTING_VOTES.require(
                messageRecord.areOnOneChain(earlier, leaf),
                () -> describe(member, phase, leaf) + " after " + TraceFormat.leaf(earlier));
        return leaf.height() > earlier.height() ? leaf : earlier;
    }

    void onAsk(int member) {
        Voter voter = voters.get(member);
        long second = world.nowMicros() / World.SECOND;
        voter.asks = second == voter.askingSecond ? voter.asks + 1 : 1;
        voter.askingSecond = second;
        Invariant.NO_STORM_OF_ASKS.require(
                voter.asks <= MAX_ASKS_A_SECOND, () -> honestMembers.nameOf(member) + " asks without end");
    }

    void onReport(int member, Statement.ViewChange viewChange) {
        Voter voter = voters.get(member);
        Leaf owed = voter.lockOwed;
        Invariant.REPORT_SHOWS_THE_LOCK.require(
                owed == null || owed.view() >= viewChange.view() || SyncedState.reaches(viewChange.lock(), owed),
                () -> honestMembers.nameOf(member) + " reported " + TraceFormat.leaf(viewChange.lock())
                        + " after committing " + owed);
        voter.reportedView = Math.max(voter.reportedView, viewChange.view());
    }

    void onReport(int member, Statement.LockHeight lock) {
        Voter voter = voters.get(member);
        Leaf owed = voter.lockOwed;
        // A lock of a later view may be a lower one, unless the replica's own was binding.
        boolean isBinding = owed != null && SyncedState.reaches(binding.get(owed.view()), owed);
        Invariant.REPORT_SHOWS_THE_LOCK.require(
                owed == null || !isBinding || owed.view() >= lock.view() || lock.height() >= owed.height(),
                () -> honestMembers.nameOf(member) + " stated height " + lock.height() + " after committing " + owed);
        voter.reportedView = Math.max(voter.reportedView, lock.view());
    }

    void onAmnesia(int member) {
        Voter voter = voters.get(member);
        voter.forgottenView =
                voter.prepared.keySet().stream().max(Long::compare).orElse(-1L);
    }

    void onRejoined(int member, int partition, long view) {
        long forgottenView = voters.get(member).forgottenView;
        Invariant.P7_REJOINS_ABOVE_ITS_VOTES.require(
                view > forgottenView,
                () -> honestMembers.nameOf(member) + " has rejoined in view " + view + " of partition " + partition
                        + ", and had voted in view " + forgottenView);
    }

    /** A damaged member may forget a lock that was never binding. Every other rule still applies to it. */
    void onDamage(int member) {
        voters.get(member).lockOwed = null;
    }

    private String describe(int member, Phase phase, Leaf leaf) {
        return honestMembers.nameOf(member) + " sent " + phase + " for " + TraceFormat.leaf(leaf);
    }
}
