package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;
import static org.tallystick.ledger.proof.InvalidProofException.isConclusive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;

/**
 * Works out a recovery from the reports. The same reports and batches give the same plan, so each authority makes its own and
 * trusts nobody's. Add all reports first, then the claims of the supplied folders, and then the supplied batches.
 *
 * <p>A partition's <i>floor</i> is the highest certificate that f + 1 reports reach. An honest node can serve the log up to there.
 * Whatever lies above counts only with its batches, so a liar cannot wedge a partition with a lock that it never supplies.
 */
public final class RecoveryPlanner {
    private static final int REMEMBERED_SIGNATURES = 1 << 18;

    /** How many folders of one member count. It bounds what a liar can make a signer compare. */
    public static final int MAX_FOLDERS = 64;

    /**
     * @param losses all of them, of which the plan may list only the first
     * @param unsupplied the members whose reports prove more than the plan keeps
     * @param strayed the members whose nodes are on a branch that an earlier recovery gave up, or hold a lost topic, and so cannot enact the plan
     * @param unproven the members whose reports claim more than the plan keeps, on the word of retired keys
     * @param beyondInFolders the members whose supplied folders prove more than the plan keeps
     * @param unprovenInFolders those whose supplied folders claim more than it keeps, on the word of retired keys
     * @param unsettled the earlier recoveries that the kept logs descend from, and that the plan does not state as they were signed
     * @param unknown those of them that it could not infer either, so that it must not be signed
     */
    public record Outcome(
            RecoveryPlan plan,
            RecoveryBases bases,
            List<RecoveryPlan.Loss> losses,
            Set<Integer> unsupplied,
            Set<Integer> strayed,
            Set<Integer> unproven,
            Set<Integer> beyondInFolders,
            Set<Integer> unprovenInFolders,
            Set<Long> unsettled,
            Set<Long> unknown) {}

    /** One member's verified claim, and how far its supplied batches lead on from the floor. */
    private static final class Holding {
        final int member;
        final NodeReport.Claim stated;

        /** False for a folder that is only supplied. No node will run from that, so it makes no floor and need not enact. */
        final boolean isReported;

        /** Without a lock that lies beyond a gap, until that is closed. */
        NodeReport.Proven claim;

        @Nullable
        LockChain beyondAGap;

        @Nullable
        CertifiedHeader reached;

        final Way way = new Way();

        /** The last of the certificates on the way there that can be a base. */
        @Nullable
        CertifiedHeader supplied;

        /** The highest ranked certificate among its supplied ranges that continued nothing. */
        @Nullable
        Leaf passedOver;

        /** True once a range that it supplied has ended in its head. Those of its nodes in other groups may lead further. */
        boolean isHeadSupplied;

        /** The members whose heads are not on the chain of batches that it has supplied since its last trim point. */
        final Set<Integer> contradicted = new HashSet<>();

        /** The lowest governance height that any of its proven batches names. */
        long leastNamed = Long.MAX_VALUE;

        Holding(int member, NodeReport.Claim stated, NodeReport.Proven claim, boolean isReported) {
            this.member = member;
            this.isReported = isReported;
            this.stated = stated;
            beyondAGap = stated.hasAGap() ? claim.lock() : null;
            this.claim = beyondAGap == null ? claim : claim.withLock(null);
            if (claim.head() != null) {
                onShown(claim.head().header());
            }
            if (claim.lock() != null) {
                onShown(claim.lock().batches().getFirst().header());
            }
        }

        /**
         * Thieves of retired keys can name any view up to its anchor's for a true batch, so only a certificate that stands alone has a
         * rank (P1).
         *
         * @param certificate with an anchor only if it does not stand alone
         */
        void onSupplied(CertifiedRange range, QuorumProof certificate, Map<Long, RecoveryBases> earlier) {
            Leaf leaf = certificate.leaf();
            reached = CertifiedHeader.of(range, range.batches().size() - 1);
            way.add(leaf, earlier);
            way.add(certificate.anchorLeaf(), earlier);
            boolean mayBeBase = certificate.anchor() == null && way.leadsTo(leaf, earlier);
            supplied = mayBeBase ? reached : supplied;
            onShown(range.first().header());
            Leaf own = claim.head() == null ? null : claim.head().certificate().leaf();
            isHeadSupplied |= own != null
                    && own.batchHash().equals(leaf.batchHash())
                    && (mayBeBase || way.leadsTo(own, earlier))
                    && (claim.lock() == null
                            || way.isKeptBefore(claim.lock().proof().leaf(), earlier));
            if (mayBeBase && beyondAGap != null) {
                closeGapAt(reached, way, earlier);
            }
        }

        /** @param certificate with an anchor only if it does not stand alone, and so has no rank */
        void onPassedOver(QuorumProof certificate) {
            if (certificate.anchor() == null) {
                passedOver = passedOver == null ? certificate.leaf() : higher(passedOver, certificate.leaf());
            }
        }

        /** The batches up to there are kept, so a lock that follows them is as good as one that follows the head. */
        void closeGapAt(CertifiedHeader kept, Way toThere, Map<Long, RecoveryBases> earlier) {
            LockChain lock = beyondAGap != null ? beyondAGap : claim.lock();
            // Otherwise a liar's head could become the base without its batches (P8).
            boolean coversHead = claim.head() == null
                    || !claim.head()
                            .certificate()
                            .leaf()
                            .outranks(kept.certificate().leaf());
            if (lock != null
                    && coversHead
                    && toThere.leadsTo(lock.proof().leaf(), earlier)
                    && !SuppliedRange.continuing(ChainHead.at(kept.header()), lock.batches())
                            .isEmpty()) {
                claim = claim.withLock(lock);
                beyondAGap = null;
                isHeadSupplied = true;
            }
        }

        boolean isContradictedBy(List<Batch> linked) {
            CertifiedHeader head = claim.head();
            return head != null
                    && Chain.contradict(
                            linked, head.header().height(), head.header().hash());
        }

        /** True if it has shown batches that lead to the base, and the other's head is not among them. */
        boolean leadsPast(Holding other, Leaf base) {
            LockChain lock = claim.lock();
            List<Batch> locked = lock != null && lock.proof().leaf().equals(base) ? lock.batches() : List.of();
            CertifiedHeader last = reached;
            boolean isSuppliedOnTheWay = last != null
                    && (last.header().hash().equals(base.batchHash())
                            || !SuppliedRange.continuing(ChainHead.at(last.header()), locked)
                                    .isEmpty());
            return other.isContradictedBy(locked) || (isSuppliedOnTheWay && contradicted.contains(other.member));
        }

        void onShown(BatchHeader header) {
            leastNamed = Math.min(leastNamed, header.governanceHeight());
        }
    }

    /** A lock or a certificate, and the governance height and the epoch that its batch names. */
    private record Candidate(Leaf leaf, long governanceHeight, int epoch) {
        static Candidate of(CertifiedHeader proof) {
            return new Candidate(
                    proof.certificate().leaf(),
                    proof.header().governanceHeight(),
                    proof.header().epoch());
        }

        Candidate orHigher(Candidate other) {
            return other.leaf.outranks(leaf) ? other : this;
        }
    }

    private final Roster roster;
    private final int group;
    private final int number;
    private final Verifier verifier;
    private final Map<Integer, RecoveryPlan.Reporter> reporters = new TreeMap<>();
    private final Map<Integer, List<Holding>> holdings = new TreeMap<>();
    private final EarlierRecoveries earlier;
    private @Nullable Seams seams;
    private final Map<Integer, Leaf> receipts = new TreeMap<>();

    /** Those whose certificates stand alone, and so prove their views. */
    private final Map<Integer, List<CertifiedHeader>> rankedReceipts = new TreeMap<>();

    /** The certificates in which the suppliers' logs end. */
    private final Map<Integer, Set<Leaf>> suppliersEnds = new TreeMap<>();

    private final List<PlacementProof> placements = new ArrayList<>();
    private @Nullable Map<Long, RecoveryBases> undisputed;
    private boolean isJoined;
    private long governanceInReceipts;

    public RecoveryPlanner(Roster roster, int group, int number) {
        this.roster = roster;
        this.group = group;
        this.number = number;
        verifier = verifierFor(roster, group);
        earlier = new EarlierRecoveries(roster, group, number);
    }

    /** The roster as it was before the group's node keys next changed after these bases were worked out. */
    public static Roster rosterBehind(RecoveryBases bases, Roster latest, int group) {
        Roster then = latest;
        while (then.epoch() > 0 && then.keyEpoch(group) > bases.keyEpoch()) {
            then = then.asOf(then.epoch() - 1);
        }
        return then;
    }

    static Verifier verifierFor(Roster roster, int group) {
        return new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES), (host, _) -> host == group);
    }

    /** Takes the member's report, or nothing of it if any part is false. */
    public void addReport(int member, NodeReport.WithSignature signed) throws InvalidProofException {
        NodeReport report = signed.report();
        check(
                report.group() == group && report.number() == number,
                "it is for recovery " + report.number() + " of group " + report.group());
        check(report.member() == member && !reporters.containsKey(member), "it is another member's");
        Digest digest = report.digest();
        VerifyingKey key = roster.group(group).node(member).keys().signing();
        check(
                key.verifies(SignaturePurpose.REPORT.message(roster.exchange(), digest), signed.signature()),
                "it is not signed with the node key that this roster lists");
        var verified = new ArrayList<Holding>();
        for (NodeReport.Claim claim : report.claims()) {
            verified.add(new Holding(member, claim, claim.verify(verifier, group), true));
        }
        var unreadable = new ArrayList<Leaf>();
        for (QuorumProof lock : report.unreadable()) {
            verifier.verifyQuorum(group, lock);
            if (NodeReport.Claim.hasAnHonestVote(lock, verifier, group)) {
                unreadable.add(lock.leaf());
            }
        }
        addPlacement(report.lastPlaced());
        // Like a receipt, such a lock comes without batches, and can only show a loss.
        unreadable.forEach(leaf -> receipts.merge(leaf.partition(), leaf, RecoveryPlanner::higher));
        reporters.put(member, new RecoveryPlan.Reporter(member, report.counter(), digest));
        earlier.add(report);
        verified.forEach(holding -> holdings.computeIfAbsent(holding.stated.partition(), _ -> new ArrayList<>())
                .add(holding));
    }

    /** Takes, before any batches, what a folder that this reporter supplies would have claimed in a report. */
    public void addUnreported(int member, NodeReport.Claim claim) throws InvalidProofException {
        var holding = new Holding(member, claim, claim.verify(verifier, group), false);
        List<Holding> all = holdings.computeIfAbsent(claim.partition(), _ -> new ArrayList<>());
        check(all.stream().filter(other -> other.member == member).count() <= MAX_FOLDERS, "it has too many folders");
        all.add(holding);
        if (holding.beyondAGap != null) {
            receipts.merge(claim.partition(), holding.beyondAGap.proof().leaf(), RecoveryPlanner::higher);
        }
    }

    public void addPlacement(@Nullable PlacementProof proof) throws InvalidProofException {
        if (proof != null && group == GroupTree.ROOT && isConclusive(() -> proof.verify(verifier))) {
            placements.add(proof);
        }
    }

    public int reporters() {
        return reporters.size();
    }

    public boolean hasReportOf(int member) {
        return reporters.containsKey(member);
    }

    /** The height above which certified batches must be supplied. */
    public long floorHeight(int partition) {
        CertifiedHeader floor = floorOf(holdings.getOrDefault(partition, List.of()));
        return floor == null ? 0 : floor.header().height();
    }

    /** True if that member's report proves this very head. */
    boolean isClaimedBy(int member, ChainHead head) {
        return holdings.getOrDefault(head.partition(), List.of()).stream()
                .filter(holding -> holding.member == member && holding.isReported)
                .flatMap(holding -> Stream.ofNullable(holding.claim.head()))
                .anyMatch(claimed -> claimed.header().hash().equals(head.hash()));
    }

    /** True if a recovery that the floor descends from has given up what the governance log had there in the views of {@code since}. */
    boolean hasLostGovernanceAt(long height, long since) {
        int log = Catalog.GOVERNANCE_PARTITION;
        CertifiedHeader floor = floorOf(holdings.getOrDefault(log, List.of()));
        long next = floor == null ? 0 : floor.recovery();
        for (RecoveryBases bases = undisputed().get(next);
                bases != null && next > since;
                bases = undisputed().get(next)) {
            if (height > bases.of(log).height()) {
                return true;
            }
            next = Math.min(next - 1, LeaderSchedule.recoveryOf(bases.of(log).view()));
        }
        return false;
    }

    /** True if the partition has a floor, and that was certified before the recovery to which this view belongs. */
    boolean hasFloorFromBefore(int partition, long view) {
        CertifiedHeader floor = floorOf(holdings.getOrDefault(partition, List.of()));
        return floor != null && floor.recovery() < LeaderSchedule.recoveryOf(view);
    }

    /** Only heads of one recovery's views are sure to lie on one chain. An older one may be of a branch that was given up. */
    private @Nullable CertifiedHeader floorOf(List<Holding> all) {
        List<CertifiedHeader> heads = all.stream()
                .filter(holding -> holding.isReported)
                .flatMap(holding -> Stream.ofNullable(holding.claim.head()))
                .toList();
        long latest = heads.stream().mapToLong(CertifiedHeader::recovery).max().orElse(0);
        return heads.stream()
                .filter(head -> head.recovery() == latest)
                .sorted(Comparator.comparingLong((CertifiedHeader head) ->
                                head.certificate().leaf().view())
                        .thenComparingLong(head -> head.header().height())
                        .reversed())
                .skip(roster.group(group).maxFaulty())
                .findFirst()
                .orElse(null);
    }

    /**
     * Takes the member's next supplied batches. They count if they continue the floor, or those that it supplied before. Its report
     * need not claim them, so that a member that had to report from an empty folder can supply what its old one holds.
     */
    public void addSupplied(int member, SuppliedRange next) throws InvalidProofException {
        if (!next.isProven(verifier, group)) {
            return;
        }
        int partition = next.range().partition();
        List<Holding> all = holdings.computeIfAbsent(partition, _ -> new ArrayList<>());
        if (reporters.containsKey(member) && all.stream().noneMatch(holding -> holding.member == member)) {
            var none = new NodeReport.Claim(partition, null, null);
            all.add(new Holding(member, none, none.verify(verifier, group), true));
        }
        for (Holding holding : all) {
            if (holding.member == member && !leadOn(holding, all, next)) {
                holding.onPassedOver(verifier.withoutNeedlessAnchor(next.range()));
            }
        }
    }

    /**
     * Once all is supplied, takes batches that lead on from where any member's end. A supply begins at the floor of its time, which may
     * have fallen since (P1). Returns true if the log has got further, so that all are worth offering again.
     */
    public boolean join(SuppliedRange next) throws InvalidProofException {
        isJoined = true;
        List<Holding> all = holdings.getOrDefault(next.range().partition(), List.of());
        Leaf leaf = next.range().certificate().leaf();
        Stream<CertifiedHeader> ends = all.stream().flatMap(holding -> Stream.ofNullable(holding.reached));
        if (ends.allMatch(end -> leaf.outranks(end.certificate().leaf())) && next.isProven(verifier, group)) {
            for (Holding holding : all) {
                if (leadOn(holding, all, next)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean leadOn(Holding holding, List<Holding> all, SuppliedRange next) throws InvalidProofException {
        CertifiedHeader reached = holding.reached != null ? holding.reached : floorOf(all);
        ChainHead head = reached == null
                ? ChainHead.genesis(roster.exchange(), next.range().partition())
                : ChainHead.at(reached.header());
        if (next.after(head).isEmpty()) {
            return false;
        } else if (next.jumpFrom(head) != null) {
            holding.contradicted.clear();
        }
        all.stream()
                .filter(other ->
                        other.isReported && other.isContradictedBy(next.range().batches()))
                .forEach(other -> holding.contradicted.add(other.member));
        QuorumProof certificate = verifier.withoutNeedlessAnchor(next.range());
        noteSeam(holding, next.jumpFrom(head) == null ? reached : null, certificate);
        holding.onSupplied(next.range(), certificate, undisputed());
        return true;
    }

    private void noteSeam(Holding holding, @Nullable CertifiedHeader before, QuorumProof after)
            throws InvalidProofException {
        int partition = after.leaf().partition();
        long recovery = LeaderSchedule.recoveryOf(after.leaf().view());
        if (seams != null && recovery > (before == null ? 0 : before.recovery())) {
            Leaf last = before == null
                    ? emptyBase(partition).leaf
                    : before.certificate().leaf();
            boolean isRanked = before == null
                    || (NodeReport.Claim.hasAnHonestVote(before.certificate(), verifier, group)
                            && holding.way.leadsTo(last, undisputed()));
            seams.add(recovery, partition, isRanked && after.anchor() == null ? last : null);
        }
    }

    /** Those of its batches that lie above the height, if they begin right there and are proven. */
    public Optional<CertifiedRange> provenAfter(int partition, long height, SuppliedRange other)
            throws InvalidProofException {
        CertifiedRange range = other.range();
        if (range.partition() != partition
                || range.first().height() > height + 1
                || range.last().height() <= height
                || !other.isProven(verifier, group)) {
            return Optional.empty();
        }
        return Optional.of(new CertifiedRange(
                range.batches().stream()
                        .filter(batch -> batch.height() > height)
                        .toList(),
                range.certificate()));
    }

    private Map<Long, RecoveryBases> undisputed() {
        if (undisputed == null) {
            undisputed = earlier.undisputed();
        }
        return undisputed;
    }

    /** Takes, before any batches, a plan that the signer knows to be a quorum's, whichever keys have been retired since. */
    public void addApproved(RecoveryBases bases) {
        earlier.addApproved(bases);
    }

    /** Takes, before any batches, the last recovery of a folder that supplies. Its member may have reported from another. */
    public void addEarlier(SignedRecovery shown) {
        earlier.add(shown);
    }

    /** Call it before any batches. The supplied logs then stand in for an earlier recovery that is not proven: see {@link Seams}. */
    public void inferEarlier() {
        seams = new Seams();
    }

    /** Takes the certificate of an app's receipt. It has no batches, so it can only show a loss, or that a lock is false. */
    public void addReceipt(CertifiedHeader proof) throws InvalidProofException {
        check(
                proof.header().group() == group,
                "it is of group " + proof.header().group() + ", and this recovery is of group " + group);
        verifier.verify(proof);
        Leaf leaf = proof.certificate().leaf();
        receipts.merge(leaf.partition(), leaf, RecoveryPlanner::higher);
        if (NodeReport.Claim.hasAnHonestVote(proof.certificate(), verifier, group)) {
            rankedReceipts
                    .computeIfAbsent(leaf.partition(), _ -> new ArrayList<>())
                    .add(proof);
        }
    }

    /** Takes the proof in which a supplier's log ends. Like a receipt it has no batches, and can only show a loss. */
    public void addEnd(QuorumProof end) throws InvalidProofException {
        verifier.verifyQuorum(group, end);
        if (NodeReport.Claim.hasAnHonestVote(end, verifier, group)) {
            Leaf leaf = end.leaf();
            receipts.merge(leaf.partition(), leaf, RecoveryPlanner::higher);
            if (end.phase() == Phase.ATTEST) {
                suppliersEnds
                        .computeIfAbsent(leaf.partition(), _ -> new HashSet<>())
                        .add(leaf);
            }
        }
    }

    /** Takes the governance height that a verified receipt of any group names. It can only show a loss. */
    public void addNamedGovernance(long height) {
        governanceInReceipts = Math.max(governanceInReceipts, height);
    }

    /**
     * @throws InvalidProofException if the number has been used, so that its views are not new, if an earlier recovery or a lock is disputed,
     *     or if the plan would lose a change of the roster, or supplied batches of a later recovery than it keeps
     */
    public Outcome plan() throws InvalidProofException {
        return plan(Set.of());
    }

    /** @param approved the plans that a quorum has signed already. One of them may be signed again after the roster has changed */
    public Outcome plan(Set<RecoveryPlan> approved) throws InvalidProofException {
        holdings.values().forEach(this::closeGaps);
        var bases = new ArrayList<RecoveryBases.Base>();
        var losses = new ArrayList<RecoveryPlan.Loss>();
        var unsupplied = new TreeSet<Integer>();
        var beyondInFolders = new TreeSet<Integer>();
        var strayed = new TreeSet<Integer>();
        // These may yet supply the creation of a topic that seems lost. The governance log comes first.
        var withMoreGovernance = new TreeSet<Integer>();
        var partitions = new TreeSet<>(holdings.keySet());
        partitions.addAll(receipts.keySet());
        int log = Catalog.GOVERNANCE_PARTITION;
        Candidate governance = baseOf(log, holdings.getOrDefault(log, List.of()));
        long namedHeight = 0;
        for (int partition : partitions) {
            List<Holding> all = holdings.getOrDefault(partition, List.of());
            boolean isTopicLost = isOfALostTopic(partition, all, governance.leaf.height());
            Candidate best = isTopicLost ? emptyBase(partition) : baseOf(partition, all);
            Leaf base = best.leaf;
            requireNoRivalLock(base, all);
            if (!isTopicLost) {
                requireNoLaterBranchPassedOver(base, all);
            }
            namedHeight = Math.max(namedHeight, best.governanceHeight);
            Leaf proven = higher(base, receipts.getOrDefault(partition, base));
            for (Holding holding : all) {
                Leaf claimed = highestIn(holding, all, best).leaf;
                proven = higher(proven, claimed);
                if (claimed.outranks(base) && !holding.isReported) {
                    beyondInFolders.add(holding.member);
                } else if (claimed.outranks(base)) {
                    unsupplied.add(holding.member);
                    if (partition == log) {
                        withMoreGovernance.add(holding.member);
                    } else if (isTopicLost && !withMoreGovernance.contains(holding.member)) {
                        // No supply of its own can save it, so it can sign only with a report from an empty folder.
                        strayed.add(holding.member);
                    }
                }
            }
            check(
                    LeaderSchedule.recoveryOf(proven.view()) < number,
                    "the group has voted since recovery " + LeaderSchedule.recoveryOf(proven.view())
                            + ", so this one needs a higher number");
            if (base.height() > 0) {
                bases.add(new RecoveryBases.Base(
                        partition, base.view(), base.height(), base.batchHash(), doubtedBelow(base, all)));
            }
            if (!proven.batchHash().equals(base.batchHash())) {
                losses.add(new RecoveryPlan.Loss(partition, base.height(), proven.height()));
            } else {
                heightOfARivalReceipt(base, all)
                        .ifPresent(height -> losses.add(new RecoveryPlan.Loss(partition, base.height(), height)));
            }
        }
        if (group == GroupTree.ROOT) {
            addLostGovernance(governance.leaf, Math.max(namedHeight, governanceInReceipts), losses);
        }
        long lostHeight = group == GroupTree.ROOT && namedHeight > governance.leaf.height() ? namedHeight : 0;
        EarlierRecoveries.Line line = earlier.behind(bases, seams);
        var kept = new RecoveryBases(number, bases, line.stated(), lostHeight, roster.keyEpoch(group));
        requireNoLostHeadPassesAsKept(kept);
        addLostBranches(kept, losses);
        var plan = new RecoveryPlan(
                group,
                number,
                List.copyOf(reporters.values()),
                kept.digest(),
                losses.size(),
                losses.subList(0, Math.min(losses.size(), RecoveryPlan.MAX_LISTED_LOSSES)));
        if (group == GroupTree.ROOT) {
            int epoch = approved.stream().anyMatch(plan::keepsTheSameAs) ? epochBeforeThisRecovery() : roster.epoch();
            requireChangeKept(epoch, governance.leaf, governance.epoch);
        }
        strayed.addAll(strayedFrom(kept));
        return new Outcome(
                plan,
                kept,
                losses,
                unsupplied,
                strayed,
                unprovenBeyond(kept, true),
                beyondInFolders,
                unprovenBeyond(kept, false),
                line.unsettled(),
                line.unknown());
    }

    /** A branch that an earlier recovery gave up ranks below the base. If that did without its holder, no plan has shown the loss yet. */
    private void addLostBranches(RecoveryBases kept, List<RecoveryPlan.Loss> losses) {
        var unlisted = new TreeMap<>(suppliersEnds);
        losses.forEach(loss -> unlisted.remove(loss.partition()));
        unlisted.forEach((partition, ends) -> ends.stream()
                .filter(kept::givesUp)
                .mapToLong(Leaf::height)
                .max()
                .ifPresent(height -> losses.add(
                        new RecoveryPlan.Loss(partition, kept.of(partition).height(), height))));
        losses.sort(Comparator.comparingInt(RecoveryPlan.Loss::partition));
    }

    /** A lock may follow the floor, or once the supplies are joined, what any member has supplied. */
    private void closeGaps(List<Holding> all) {
        CertifiedHeader floor = floorOf(all);
        for (Holding holding : all) {
            if (floor != null) {
                holding.closeGapAt(floor, new Way(), undisputed());
            }
            for (Holding other : all) {
                if (isJoined && other.supplied != null) {
                    holding.closeGapAt(other.supplied, other.way, undisputed());
                }
            }
        }
    }

    /**
     * A receipt that does not outrank the base is of one of its ancestors, unless the log has gone on after a rollback that no node
     * could see. So one that another certificate contradicts proves a loss. Only the base's own recovery counts, since an earlier
     * one may have lost that batch already.
     */
    private OptionalLong heightOfARivalReceipt(Leaf base, List<Holding> all) {
        long recovery = LeaderSchedule.recoveryOf(base.view());
        List<CertifiedHeader> shown = rankedReceipts.getOrDefault(base.partition(), List.of()).stream()
                .filter(receipt -> receipt.recovery() == recovery)
                .toList();
        if (shown.isEmpty()) {
            return OptionalLong.empty();
        }
        var hashes = new TreeMap<Long, Set<Digest>>();
        BiConsumer<Long, Digest> note = (height, hash) ->
                hashes.computeIfAbsent(height, _ -> new HashSet<>()).add(hash);
        note.accept(base.height(), base.batchHash());
        Stream.concat(
                        shown.stream(),
                        all.stream().flatMap(holding -> Stream.of(holding.claim.head(), holding.supplied)))
                .filter(proof -> proof != null && proof.recovery() == recovery)
                .flatMap(proof -> proof.chain().stream())
                .forEach(header -> {
                    note.accept(header.height(), header.hash());
                    note.accept(header.height() - 1, header.parent());
                });
        return shown.stream()
                .flatMap(receipt -> receipt.chain().stream())
                .flatMapToLong(header -> LongStream.of(header.height() - 1, header.height()))
                .filter(height -> height > base.height()
                        || hashes.getOrDefault(height, Set.of()).size() > 1)
                .max();
    }

    /**
     * A quorum votes for a batch only once it has the governance height which that names. So a batch that names more than is kept
     * proves a loss.
     */
    private static void addLostGovernance(Leaf base, long namedHeight, List<RecoveryPlan.Loss> losses) {
        int log = Catalog.GOVERNANCE_PARTITION;
        if (namedHeight <= base.height()) {
            return;
        }
        long listed = !losses.isEmpty() && losses.getFirst().partition() == log
                ? losses.removeFirst().provenHeight()
                : 0;
        losses.addFirst(new RecoveryPlan.Loss(log, base.height(), Math.max(listed, namedHeight)));
    }

    /**
     * The true locks of one view lie on one chain. So one of two rivals was made up with a key that has leaked since, and the other
     * may hold acknowledged messages. Nothing in them tells which, so only the authorities may choose (P1).
     */
    private void requireNoRivalLock(Leaf base, List<Holding> all) throws InvalidProofException {
        for (Holding kept : all) {
            LockChain lock = kept.claim.lock();
            if (lock == null || !lock.proof().leaf().equals(base)) {
                continue;
            }
            for (Holding other : all) {
                Leaf rival = highestIn(other, all, emptyBase(base.partition())).leaf;
                check(
                        rival.height() == 0 || rival.view() != base.view() || !refutes(rival, lock),
                        "the reports of " + roster.memberName(kept.member) + " and " + roster.memberName(other.member)
                                + " hold rival locks of one view in partition ID " + base.partition()
                                + ", so one of them is false. See docs/guides/recovery.md");
            }
        }
    }

    /**
     * If no report has a head of the last recovery, the floor may lie on a branch which that gave up. A folder that supplies without
     * having reported may then be all that holds what was acknowledged since (P1). A liar gains only that its supply is taken out.
     */
    private void requireNoLaterBranchPassedOver(Leaf base, List<Holding> all) throws InvalidProofException {
        for (Holding holding : all) {
            Leaf later = holding.passedOver;
            if (later == null || later.batchHash().equals(base.batchHash())) {
                continue;
            }
            long recovery = LeaderSchedule.recoveryOf(later.view());
            if (recovery > LeaderSchedule.recoveryOf(base.view()) && recovery < number) {
                throw new InvalidProofException(roster.memberName(holding.member)
                        + " has supplied batches of partition ID " + base.partition() + " from after recovery "
                        + recovery + ", which the plan would lose. " + whyNoneContinues(all)
                        + ". See docs/guides/recovery.md");
            }
        }
    }

    private String whyNoneContinues(List<Holding> all) {
        CertifiedHeader floor = floorOf(all);
        if (floor == null) {
            return "They do not start where the log does, so it must supply again";
        }
        Leaf least = floor.certificate().leaf();
        List<String> holders = all.stream()
                .filter(holding -> holding.isReported
                        && holding.claim.head() != null
                        && !least.outranks(holding.claim.head().certificate().leaf()))
                .map(holding -> roster.memberName(holding.member))
                .toList();
        return "They do not continue the older log in the reports of " + holders;
    }

    /**
     * A lock with a retired key may be made up, though nothing here refutes it. The liars may then hold the certificate of a shorter
     * rival, which its rank would not tell from an ancestor's (P2). That many reports hold it shows nothing, because an earlier recovery
     * may have given it to all. Returns how many batches lie between it and the last that is known to be certified.
     */
    private int doubtedBelow(Leaf base, List<Holding> all) {
        List<Holding> holders = all.stream()
                .filter(holding -> holding.claim.lock() != null
                        && holding.claim.lock().proof().leaf().equals(base))
                .toList();
        if (holders.isEmpty()
                || holders.stream().anyMatch(holding -> holding.claim.lockKeysThrough() >= roster.epoch())) {
            return 0;
        }
        List<Batch> batches =
                Objects.requireNonNull(holders.getFirst().claim.lock()).batches();
        long certified = all.stream()
                .flatMap(holding -> Stream.of(holding.claim.head(), holding.supplied))
                .filter(Objects::nonNull)
                .map(proof -> proof.certificate().leaf())
                .filter(leaf ->
                        leaf.height() <= base.height() && !Chain.contradict(batches, leaf.height(), leaf.batchHash()))
                .mapToLong(Leaf::height)
                .reduce(batches.getFirst().height() - 1, Math::max);
        return (int) Math.max(0, base.height() - 1 - certified);
    }

    /** A change that was certified in this recovery's own views follows its plan, so that plan cannot lose it. */
    private int epochBeforeThisRecovery() {
        int epoch = roster.epoch();
        while (epoch > 0
                && changeThatBegan(epoch).proof() instanceof EpochProof proof
                && LeaderSchedule.recoveryOf(proof.certificate().leaf().view()) == number) {
            epoch--;
        }
        return epoch;
    }

    private Amendment changeThatBegan(int epoch) {
        return roster.seatHistory().amendments().get(epoch - 1);
    }

    /** The roster would give the lost enactment's height one epoch and the log another, so no batch there could be valid (P8). */
    private void requireChangeKept(int epoch, Leaf base, int epochOfBase) throws InvalidProofException {
        if (epoch == 0) {
            return;
        }
        Amendment last = changeThatBegan(epoch);
        boolean isRival = last.proof() instanceof EpochProof proof
                && base.height() == last.height()
                && !base.batchHash().equals(proof.batch().hash());
        // What follows the change is of its epoch. A branch that an earlier recovery lost can be longer without it.
        check(
                base.height() > last.height()
                        ? epochOfBase >= epoch && epochOfBase <= roster.epoch()
                        : base.height() == last.height() && !isRival,
                "of a LOSS in the governance log: it would be kept to height " + base.height()
                        + ", without the change at height "
                        + last.height() + " that began epoch " + epoch
                        + " of the roster. It could then decide nothing. Have any node that holds that change supply it,"
                        + " or see \"A lost change of the roster\" in docs/guides/recovery.md");
    }

    /**
     * Only an earlier recovery's own bases tell what it gave up below this plan's. If no report states them truly, a node whose head
     * is such a batch would enact the plan, and serve that batch as kept (P1, P2).
     */
    private void requireNoLostHeadPassesAsKept(RecoveryBases kept) throws InvalidProofException {
        for (Map.Entry<Integer, List<Holding>> partition : holdings.entrySet()) {
            Leaf base = kept.of(partition.getKey()).leaf();
            for (Holding other : partition.getValue()) {
                CertifiedHeader head = other.claim.head();
                if (head == null
                        || !other.isReported
                        || head.recovery() >= LeaderSchedule.recoveryOf(base.view())
                        || kept.givesUp(head.certificate().leaf())) {
                    continue;
                }
                long between = kept
                        .basesAfter(base.partition(), head.certificate().leaf().view())
                        .stream()
                        .mapToLong(one -> LeaderSchedule.recoveryOf(one.view()))
                        .filter(recovery -> recovery > head.recovery())
                        .min()
                        .orElseThrow();
                for (Holding holder : partition.getValue()) {
                    if (holder.leadsPast(other, base)) {
                        throw new InvalidProofException(roster.memberName(holder.member) + " and "
                                + roster.memberName(other.member) + " hold different branches of partition ID "
                                + base.partition() + ", and no report truly states what recovery " + between
                                + " kept. See docs/guides/recovery.md");
                    }
                }
            }
        }
    }

    /** A head above the base is not among these: its member has batches to supply. */
    private Set<Integer> strayedFrom(RecoveryBases kept) {
        var strayed = new TreeSet<Integer>();
        holdings.forEach((partition, all) -> {
            RecoveryBases.Base base = kept.of(partition);
            for (Holding holding : all) {
                CertifiedHeader head = holding.claim.head();
                if (head != null
                        && holding.isReported
                        && kept.givesUp(head.certificate().leaf())
                        && !head.certificate().leaf().outranks(base.view(), base.height())) {
                    strayed.add(holding.member);
                }
            }
        });
        return strayed;
    }

    /** Such a claim may be true, so the plan does without it only if its member is named. */
    private Set<Integer> unprovenBeyond(RecoveryBases kept, boolean isReported) {
        var unproven = new TreeSet<Integer>();
        holdings.forEach((partition, all) -> {
            RecoveryBases.Base base = kept.of(partition);
            for (Holding holding : all) {
                CertifiedHeader head = holding.claim.head() == null ? holding.stated.head() : null;
                LockChain lock =
                        holding.claim.lock() == null && holding.beyondAGap == null ? holding.stated.lock() : null;
                boolean isBeyond =
                        (head != null && kept.givesUp(head.certificate().leaf()))
                                || (lock != null && lock.proof().leaf().outranks(base.view(), base.height()));
                if (isBeyond && holding.isReported == isReported) {
                    unproven.add(holding.member);
                }
            }
        });
        return unproven;
    }

    /**
     * Nobody could read a lost topic's batches, so to keep them would only hide their loss. A topic is kept if a batch of it was
     * judged under what is kept of the governance log, or if that places it or a later one, which an honest holder's report proves.
     */
    private boolean isOfALostTopic(int partition, List<Holding> all, long keptHeight) {
        return group == GroupTree.ROOT
                && partition != Catalog.GOVERNANCE_PARTITION
                && floorOf(all) == null
                && all.stream().allMatch(holding -> holding.leastNamed > keptHeight)
                && placements.stream()
                        .noneMatch(proof -> proof.checkpoint().batch().header().height() <= keptHeight
                                && (proof.placement().firstPartition() > partition
                                        || proof.placement().covers(partition)));
    }

    private Candidate emptyBase(int partition) {
        Digest genesis = ChainHead.genesis(roster.exchange(), partition).hash();
        return new Candidate(new Leaf(partition, 0, 0, genesis), 0, 0);
    }

    /**
     * The highest lock or certificate whose batches an honest node holds or will be given. One that names more of the governance log
     * than is kept counts too, because its messages may have been acknowledged (P1).
     */
    private Candidate baseOf(int partition, List<Holding> all) {
        CertifiedHeader floorProof = floorOf(all);
        Candidate floor = floorProof != null ? Candidate.of(floorProof) : emptyBase(partition);
        Candidate base = floor;
        for (Holding holding : all) {
            CertifiedHeader head = holding.claim.head();
            // A later view may have certified the floor's own batch again.
            boolean isHeadHeld = head == null
                    || !head.certificate().leaf().outranks(floor.leaf)
                    || head.certificate().leaf().batchHash().equals(floor.leaf.batchHash())
                    || holding.isHeadSupplied;
            base = holding.supplied == null ? base : base.orHigher(Candidate.of(holding.supplied));
            base = isHeadHeld ? highestIn(holding, all, base) : base;
        }
        return base;
    }

    /**
     * The highest of the member's head, its lock and {@code least}. As in a view change, retired keys prove nothing of a later epoch.
     * But a head that outranks the lock says nothing against it, and may be one that a liar never supplies (P1).
     */
    private Candidate highestIn(Holding holding, List<Holding> all, Candidate least) {
        CertifiedHeader head = holding.claim.head();
        LockChain lock = holding.claim.lock();
        Candidate highest = head == null ? least : least.orHigher(Candidate.of(head));
        if (lock == null) {
            return highest;
        }
        BatchHeader last = lock.batches().getLast().header();
        boolean isHonoured = last.epoch() <= holding.claim.lockKeysThrough()
                && all.stream()
                        .flatMap(other -> Stream.ofNullable(other.claim.head()))
                        .filter(other -> !other.certificate()
                                .leaf()
                                .outranks(lock.proof().leaf()))
                        .allMatch(other -> other.header().epoch() <= holding.claim.lockKeysThrough())
                && all.stream()
                        .flatMap(other -> Stream.of(other.claim.head(), other.supplied))
                        .noneMatch(proof ->
                                proof != null && refutes(proof.certificate().leaf(), lock))
                && rankedReceipts.getOrDefault(last.partition(), List.of()).stream()
                        .noneMatch(receipt -> refutes(receipt.certificate().leaf(), lock));
        return isHonoured
                ? highest.orHigher(new Candidate(lock.proof().leaf(), last.governanceHeight(), last.epoch()))
                : highest;
    }

    /**
     * Within one recovery's views, a true lock extends every certified batch that does not outrank it. One that does not was made up
     * from a few honest votes and keys that have leaked since (P1, P2).
     */
    private static boolean refutes(Leaf certified, LockChain lock) {
        Leaf locked = lock.proof().leaf();
        return LeaderSchedule.recoveryOf(certified.view()) == LeaderSchedule.recoveryOf(locked.view())
                && !certified.outranks(locked)
                && Chain.contradict(lock.batches(), certified.height(), certified.batchHash());
    }

    private static Leaf higher(Leaf one, Leaf other) {
        return other.outranks(one) ? other : one;
    }
}
