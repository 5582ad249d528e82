package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * Works out a recovery from the reports. The same reports and batches give the same plan, so each authority makes its own and
 * trusts nobody's. Add all reports first, then the supplied batches.
 *
 * <p>A partition's <i>floor</i> is the highest certificate that f + 1 reports reach. An honest node can serve the log up to there.
 * Whatever lies above counts only with its batches, so a liar cannot wedge a partition with a lock that it never supplies.
 */
public final class RecoveryPlanner {
    private static final int REMEMBERED_SIGNATURES = 1 << 18;

    /**
     * @param losses all of them, of which the plan may list only the first
     * @param unsupplied the members whose reports prove more than the plan keeps
     * @param strayed the members whose nodes are on a branch that an earlier recovery gave up, and so cannot enact the plan
     * @param unproven the members whose reports claim more than the plan keeps, on the word of retired keys
     */
    public record Outcome(
            RecoveryPlan plan,
            RecoveryBases bases,
            List<RecoveryPlan.Loss> losses,
            Set<Integer> unsupplied,
            Set<Integer> strayed,
            Set<Integer> unproven) {}

    /** One member's verified claim, and how far its supplied batches lead on from the floor. */
    private static final class Holding {
        final int member;
        final NodeReport.Claim stated;
        final NodeReport.Proven claim;

        @Nullable
        CertifiedHeader supplied;

        Holding(int member, NodeReport.Claim stated, NodeReport.Proven claim) {
            this.member = member;
            this.stated = stated;
            this.claim = claim;
        }

        /** The highest that any batch names which it offers. */
        long governanceHeight() {
            LockChain lock = claim.lock();
            return Math.max(
                    supplied == null ? 0 : supplied.header().governanceHeight(),
                    lock == null ? 0 : lock.batches().getLast().header().governanceHeight());
        }
    }

    private final Roster roster;
    private final int group;
    private final int number;
    private final Verifier verifier;
    private final Map<Integer, RecoveryPlan.Reporter> reporters = new TreeMap<>();
    private final Map<Integer, List<Holding>> holdings = new TreeMap<>();
    private final Map<Integer, RecoveryBases> enacted = new TreeMap<>();
    private final Map<Integer, Leaf> receipts = new TreeMap<>();

    public RecoveryPlanner(Roster roster, int group, int number) {
        this.roster = roster;
        this.group = group;
        this.number = number;
        verifier = verifierFor(roster, group);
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
            verified.add(new Holding(member, claim, claim.verify(verifier, group)));
        }
        reporters.put(member, new RecoveryPlan.Reporter(member, report.counter(), digest));
        enacted.put(member, report.enacted());
        verified.forEach(holding -> holdings.computeIfAbsent(holding.stated.partition(), _ -> new ArrayList<>())
                .add(holding));
    }

    public int reporters() {
        return reporters.size();
    }

    /** The height above which certified batches must be supplied. */
    public long floorHeight(int partition) {
        CertifiedHeader floor = floorOf(holdings.getOrDefault(partition, List.of()));
        return floor == null ? 0 : floor.header().height();
    }

    /** Only heads of one recovery's views are sure to lie on one chain. An older one may be of a branch that was given up. */
    private @Nullable CertifiedHeader floorOf(List<Holding> all) {
        List<CertifiedHeader> heads = all.stream()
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
            all.add(new Holding(member, none, none.verify(verifier, group)));
        }
        for (Holding holding : all) {
            if (holding.member == member) {
                CertifiedHeader reached = holding.supplied != null ? holding.supplied : floorOf(all);
                ChainHead head = reached == null
                        ? ChainHead.genesis(roster.exchange(), partition)
                        : ChainHead.at(reached.header());
                if (!next.after(head).isEmpty()) {
                    holding.supplied = CertifiedHeader.of(
                            next.range(), next.range().batches().size() - 1);
                }
            }
        }
    }

    /** Takes the certificate of an app's receipt. It has no batches, so it can only show a loss. */
    public void addReceipt(CertifiedHeader proof) throws InvalidProofException {
        check(
                proof.header().group() == group,
                "it is of group " + proof.header().group() + ", and this recovery is of group " + group);
        verifier.verify(proof);
        Leaf leaf = proof.certificate().leaf();
        receipts.merge(leaf.partition(), leaf, RecoveryPlanner::higher);
    }

    /** @throws InvalidProofException if the number has been used, so that its views are not new, or an earlier recovery is disputed */
    public Outcome plan() throws InvalidProofException {
        var bases = new ArrayList<RecoveryBases.Base>();
        var losses = new ArrayList<RecoveryPlan.Loss>();
        var unsupplied = new TreeSet<Integer>();
        var partitions = new TreeSet<>(holdings.keySet());
        partitions.addAll(receipts.keySet());
        long governanceHeight = group == GroupTree.ROOT ? 0 : Long.MAX_VALUE;
        for (int partition : partitions) {
            List<Holding> all = holdings.getOrDefault(partition, List.of());
            boolean isGovernance = partition == Catalog.GOVERNANCE_PARTITION;
            Leaf base = baseOf(partition, all, isGovernance ? Long.MAX_VALUE : governanceHeight);
            if (isGovernance) {
                governanceHeight = base.height();
            }
            Leaf proven = higher(base, receipts.getOrDefault(partition, base));
            for (Holding holding : all) {
                Leaf claimed = highestIn(holding, all, base);
                if (claimed.outranks(base)) {
                    unsupplied.add(holding.member);
                    proven = higher(proven, claimed);
                }
            }
            check(
                    LeaderSchedule.recoveryOf(proven.view()) < number,
                    "the group has voted since recovery " + LeaderSchedule.recoveryOf(proven.view())
                            + ", so this one needs a higher number");
            if (base.height() > 0) {
                bases.add(RecoveryBases.Base.of(base));
            }
            if (!proven.batchHash().equals(base.batchHash())) {
                losses.add(new RecoveryPlan.Loss(partition, base.height(), proven.height()));
            }
        }
        var kept = new RecoveryBases(number, bases, earlierThan(bases));
        var plan = new RecoveryPlan(
                group,
                number,
                List.copyOf(reporters.values()),
                kept.digest(),
                losses.size(),
                losses.subList(0, Math.min(losses.size(), RecoveryPlan.MAX_LISTED_LOSSES)));
        return new Outcome(plan, kept, losses, unsupplied, strayedFrom(kept), unprovenBeyond(kept));
    }

    /** The recoveries in whose views these bases lie, and so on back, as far as any report knows them and there is room. */
    private List<RecoveryBases> earlierThan(List<RecoveryBases.Base> bases) throws InvalidProofException {
        var earlier = new ArrayList<RecoveryBases>();
        var wanted = new TreeSet<Long>();
        bases.forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
        int room = RecoveryBases.MAX_BASES;
        for (Long next = wanted.lower((long) number); next != null && next > 0; next = wanted.lower(next)) {
            RecoveryBases found = agreedBasesOf(next);
            if (found != null && found.weight() <= room) {
                room -= found.weight();
                earlier.add(found);
                found.bases().forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
            }
        }
        return earlier;
    }

    /**
     * One report's word is enough if no other contradicts it, because a single honest node may be all that remembers. False bases
     * would make empty nodes refuse the true log, so a dispute takes f + 1 reports to settle.
     */
    private @Nullable RecoveryBases agreedBasesOf(long recovery) throws InvalidProofException {
        var versions = new LinkedHashMap<RecoveryBases, List<String>>();
        enacted.forEach((member, known) -> known.only(recovery)
                .ifPresent(version -> versions.computeIfAbsent(version, _ -> new ArrayList<>())
                        .add(roster.memberName(member))));
        for (Map.Entry<RecoveryBases, List<String>> version : versions.entrySet()) {
            if (versions.size() == 1
                    || version.getValue().size() > roster.group(group).maxFaulty()) {
                return version.getKey();
            }
        }
        check(
                versions.isEmpty(),
                "the reports disagree about what recovery " + recovery
                        + " kept, so some of them are false. The sides are " + versions.values()
                        + ". See docs/guides/recovery.md");
        return null;
    }

    /** A head above the base is not among these: its member has batches to supply. */
    private Set<Integer> strayedFrom(RecoveryBases kept) {
        var strayed = new TreeSet<Integer>();
        holdings.forEach((partition, all) -> {
            RecoveryBases.Base base = kept.of(partition);
            for (Holding holding : all) {
                CertifiedHeader head = holding.claim.head();
                if (head != null
                        && kept.givesUp(head.certificate().leaf())
                        && !head.certificate().leaf().outranks(base.view(), base.height())) {
                    strayed.add(holding.member);
                }
            }
        });
        return strayed;
    }

    /** Such a claim may be true, so the plan does without it only if its member is named. */
    private Set<Integer> unprovenBeyond(RecoveryBases kept) {
        var unproven = new TreeSet<Integer>();
        holdings.forEach((partition, all) -> {
            RecoveryBases.Base base = kept.of(partition);
            for (Holding holding : all) {
                CertifiedHeader head = holding.claim.head() == null ? holding.stated.head() : null;
                LockChain lock = holding.claim.lock() == null ? holding.stated.lock() : null;
                if ((head != null && kept.givesUp(head.certificate().leaf()))
                        || (lock != null && lock.proof().leaf().outranks(base.view(), base.height()))) {
                    unproven.add(holding.member);
                }
            }
        });
        return unproven;
    }

    /**
     * The highest lock or certificate whose batches an honest node holds or will be given.
     *
     * @param governanceHeight what is kept of the governance log. A batch that was judged under more rests on decisions
     *     that are lost, and may be of a topic that no longer exists
     */
    private Leaf baseOf(int partition, List<Holding> all, long governanceHeight) {
        CertifiedHeader floorProof = floorOf(all);
        Leaf floor = floorProof != null
                ? floorProof.certificate().leaf()
                : new Leaf(
                        partition,
                        0,
                        0,
                        ChainHead.genesis(roster.exchange(), partition).hash());
        Leaf base = floor;
        for (Holding holding : all) {
            if (holding.governanceHeight() > governanceHeight) {
                continue;
            }
            Leaf reached = holding.supplied == null
                    ? floor
                    : holding.supplied.certificate().leaf();
            CertifiedHeader head = holding.claim.head();
            boolean isHeadHeld = head == null
                    || !head.certificate().leaf().outranks(floor)
                    || head.certificate().leaf().batchHash().equals(reached.batchHash());
            base = higher(base, reached);
            base = isHeadHeld ? highestIn(holding, all, base) : base;
        }
        return base;
    }

    /** The highest of the member's head, its lock and {@code least}. As in a view change, retired keys prove nothing of a later epoch. */
    private static Leaf highestIn(Holding holding, List<Holding> all, Leaf least) {
        CertifiedHeader head = holding.claim.head();
        LockChain lock = holding.claim.lock();
        Leaf highest = head == null ? least : higher(least, head.certificate().leaf());
        boolean isLockHonoured = lock != null
                && lock.batches().getLast().header().epoch() <= holding.claim.lockKeysThrough()
                && all.stream()
                        .flatMap(other -> Stream.ofNullable(other.claim.head()))
                        .allMatch(other -> other.header().epoch() <= holding.claim.lockKeysThrough());
        return lock != null && isLockHonoured ? higher(highest, lock.proof().leaf()) : highest;
    }

    private static Leaf higher(Leaf one, Leaf other) {
        return other.outranks(one) ? other : one;
    }
}
