package org.tallystick.consensus.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Anchors;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.SoundStart;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Placements;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;

/** The disk of a node that is not running, as a recovery reads and changes it. Make one for each step. */
public final class StoppedReplica {
    private static final int RANGE_BYTES = Limits.MIB;

    /** What other members have supplied. */
    public interface Spares {
        /** Proven batches that begin just above that height. */
        Optional<CertifiedRange> after(int partition, long height);
    }

    private final Seat seat;
    private final JournalRecord.RecoveryStatus status;
    private final long counter;
    private final Journal journal;
    private final History history;
    private final Anchors anchors;
    private final List<Batch> governance;

    /** Those that its group orders. */
    private final List<RecoveredPartition> partitions;

    private final SortedMap<Integer, DamagedHistoryException> damage = new TreeMap<>();
    private final SortedMap<Integer, QuorumProof> stranded = new TreeMap<>();
    private final SortedMap<Integer, Long> coldEnds = new TreeMap<>();
    private final SortedMap<Integer, LockChain> foundLocks = new TreeMap<>();

    public StoppedReplica(Seat seat, RecoveredState recovered, Journal journal, History history) {
        this.seat = seat;
        this.journal = journal;
        this.history = history;
        status = recovered.recovery();
        counter = recovered.counter();
        governance = recovered.governance();
        anchors = new Anchors(history, seat::roster);
        partitions = recovered.partitions().stream()
                .filter(stored -> seat.ordersGovernance() || stored.partition() != Catalog.GOVERNANCE_PARTITION)
                .sorted(Comparator.comparingInt(RecoveredPartition::partition))
                .toList();
    }

    /**
     * The node's cold history holds batches up to this certificate, beyond a gap at the end of its log. Only {@link Spares} have those.
     *
     * @param isReachable true if the node, once it runs, can take its log up there. Only then does its report count as past the gap
     */
    public void addStranded(QuorumProof end, boolean isReachable) {
        coldEnds.merge(end.leaf().partition(), isReachable ? end.leaf().height() : 0, Math::max);
        strand(end);
    }

    private void strand(QuorumProof end) {
        stranded.merge(end.leaf().partition(), end, (one, other) -> other.leaf().outranks(one.leaf()) ? other : one);
    }

    /**
     * The files that the store has set aside end in this proof. Returns true if that lies beyond a gap, and so is {@linkplain #addStranded stranded}.
     *
     * @param lock its batches, unless it is a certificate
     */
    public boolean addSetAside(QuorumProof end, @Nullable LockChain lock) {
        int partition = end.leaf().partition();
        boolean isOutranked = partitions.stream()
                .filter(stored -> stored.partition() == partition)
                .anyMatch(stored -> stored.lock() != null
                        && !end.leaf().outranks(stored.lock().leaf()));
        if (isOutranked) {
            return false;
        } else if (lock != null) {
            foundLocks.put(partition, lock);
        }
        boolean isStranded = certifiedHeightBelow(end) > history.height(partition);
        if (isStranded) {
            strand(end);
        }
        return isStranded;
    }

    private long certifiedHeightBelow(QuorumProof end) {
        LockChain lock = foundLocks.get(end.leaf().partition());
        return end.leaf().height()
                - (lock != null && lock.proof().equals(end) ? lock.batches().size() : 0);
    }

    public JournalRecord.RecoveryStatus status() {
        return status;
    }

    /** By partition, what cut this step short there. Damage ends only its own partition, since this disk may hold the only copy of the others (P1). */
    public SortedMap<Integer, DamagedHistoryException> damage() {
        return Collections.unmodifiableSortedMap(damage);
    }

    /** Halts the node, durably, and only then signs. Asking again for the same number gives the same report. */
    public NodeReport.WithSignature report(int number, SigningKey nodeKey, long wallMillis) {
        RecoveryPlan.requireNumber(number);
        long used = Math.max(
                status.isHalted() ? status.reportedFor() - 1 : status.enacted().number(),
                LeaderSchedule.recoveryOf(partitions.stream()
                        .mapToLong(RecoveredPartition::view)
                        .max()
                        .orElse(0)));
        if (number <= used) {
            throw new RecoveryRefusedException(
                    "Nothing was done. This node has been through a recovery with that number, or"
                            + " has reported for a later one. Agree with the other members on a number of at least "
                            + (used + 1) + ".");
        }
        int keyNumber = seat.roster().keyNumber(seat.groupId(), seat.member());
        // A report that was made under an outdated roster has a counter below all that the node's present key has
        // signed.
        boolean isRepeated =
                number == status.reportedFor() && status.reportCounter() >= Statement.Progress.counterAt(keyNumber, 0);
        long reportCounter = isRepeated
                ? status.reportCounter()
                : Math.max(counter + 1, Statement.Progress.counterAt(keyNumber, wallMillis));
        List<NodeReport.Claim> claims = claims();
        var unreadable = new TreeMap<>(stranded);
        partitions.stream()
                .filter(stored -> damage.containsKey(stored.partition()))
                .flatMap(stored -> Stream.ofNullable(stored.lock()))
                .forEach(lock -> unreadable.putIfAbsent(lock.leaf().partition(), lock));
        PlacementProof lastPlaced = lastPlaced();
        List<HeightSpan> holes = history.holes(coldEnds).values().stream()
                .flatMap(ofOne -> NodeReport.fewOf(ofOne).stream())
                .toList();
        journal.appendAndSync(List.of(status.withReport(number, reportCounter)));
        return new NodeReport(
                        seat.groupId(),
                        seat.member(),
                        number,
                        reportCounter,
                        claims,
                        status.enacted(),
                        lastPlaced,
                        children(),
                        List.copyOf(unreadable.values()),
                        holes,
                        status.approved(),
                        false)
                .signedBy(nodeKey, seat.roster().exchange());
    }

    /** How far each log has come, with its lock. A folder states the same whether it reports or is supplied (P1). */
    public List<NodeReport.Claim> claims() {
        var claims = new TreeMap<Integer, NodeReport.Claim>();
        foundLocks.forEach((partition, lock) -> claims.put(partition, new NodeReport.Claim(partition, null, lock)));
        partitions.stream()
                .filter(stored -> stored.lock() != null)
                .forEach(stored -> claims.put(stored.partition(), claimOf(stored)));
        return List.copyOf(claims.values());
    }

    /** In group 0, how many groups follow it directly. */
    public int children() {
        return seat.ordersGovernance() ? GroupTree.childrenOfRoot(Catalog.groupsAfter(seat.roster(), governance)) : 0;
    }

    /** In group 0, the last placement that its governance log states. */
    public @Nullable PlacementProof lastPlaced() {
        if (!seat.ordersGovernance()) {
            return null;
        }
        try {
            return Placements.proveLast(
                            seat.roster(), governance, height -> read(Catalog.GOVERNANCE_PARTITION, height - 1))
                    .orElse(null);
        } catch (InvalidProofException e) {
            throw new DamagedHistoryException("A checkpoint of the governance log is false", e);
        } catch (DamagedHistoryException e) {
            damage.putIfAbsent(Catalog.GOVERNANCE_PARTITION, e);
            return null;
        }
    }

    private NodeReport.Claim claimOf(RecoveredPartition stored) {
        LockChain found = foundLocks.get(stored.partition());
        QuorumProof lock = found != null ? found.proof() : Objects.requireNonNull(stored.lock());
        ChainHead head = headOf(stored);
        List<Batch> path = found != null ? found.batches() : stored.lockedBatches();
        boolean isBeyondAGap = found != null && certifiedHeightBelow(lock) > head.height();
        List<Batch> above = isBeyondAGap ? path : SuppliedRange.continuing(head, path);
        return new NodeReport.Claim(
                stored.partition(), lastIntactUpTo(head), above.isEmpty() ? null : new LockChain(lock, above));
    }

    private ChainHead headOf(RecoveredPartition stored) {
        return Objects.requireNonNullElse(
                stored.certified(), ChainHead.genesis(seat.roster().exchange(), stored.partition()));
    }

    /** The head's own proof, unless that is damaged. */
    private @Nullable CertifiedHeader lastIntactUpTo(ChainHead head) {
        return lastIntactUpTo(head.partition(), head.height(), e -> damage.putIfAbsent(head.partition(), e));
    }

    private @Nullable CertifiedHeader lastIntactUpTo(
            int partition, long top, Consumer<DamagedHistoryException> onDamage) {
        for (long height = top; height > 0; height--) {
            try {
                CertifiedRange last = read(partition, height - 1);
                return CertifiedHeader.of(last, last.batches().size() - 1);
            } catch (DamagedHistoryException e) {
                onDamage.accept(unlessAnOutage(e));
                if (height <= history.startHeight(partition)) {
                    break;
                }
            }
        }
        return null;
    }

    /** An outage fails the whole step. The members would otherwise give up batches that are only out of reach (P1). */
    private static DamagedHistoryException unlessAnOutage(DamagedHistoryException failure) {
        if (failure.isOutage()) {
            throw failure;
        }
        return failure;
    }

    /** Damage further on must not take the intact batches before it along. */
    private CertifiedRange read(int partition, long afterHeight) {
        try {
            return read(partition, afterHeight, RANGE_BYTES);
        } catch (DamagedHistoryException e) {
            return read(partition, afterHeight, 1);
        }
    }

    private CertifiedRange read(int partition, long afterHeight, int softLimitBytes) {
        return anchors.addTo(history.read(partition, afterHeight, softLimitBytes)
                .orElseThrow(() -> new DamagedHistoryException("A batch below the head is missing", null)));
    }

    /** What its log holds at the height of that batch. Empty if it has nothing there that can be read. */
    public Optional<CertifiedHeader> headerBeside(BatchHeader other) {
        try {
            return other.height() > history.startHeight(other.partition())
                    ? Optional.of(CertifiedHeader.of(read(other.partition(), other.height() - 1, 1), 0))
                    : Optional.empty();
        } catch (DamagedHistoryException e) {
            return Optional.empty();
        }
    }

    /** Hands out the certified batches that lie above the floors of these reports, in each partition up to its {@link #damage}. */
    public void supply(RecoveryPlanner reports, Consumer<SuppliedRange> out) {
        supply(reports, (_, _) -> Optional.empty(), out);
    }

    /** The same, but it goes on behind any damage that other members' batches bridge. */
    public void supply(RecoveryPlanner reports, Spares spares, Consumer<SuppliedRange> out) {
        Set<Integer> lost = ofLostTopics(reports);
        for (RecoveredPartition stored : partitions) {
            if (lost.contains(stored.partition())) {
                continue;
            }
            try {
                supplyOne(stored, reports, spares, out);
            } catch (DamagedHistoryException e) {
                damage.put(stored.partition(), unlessAnOutage(e));
            }
        }
        stranded.forEach((partition, end) -> {
            long height = Math.max(reports.floorHeight(partition), history.height(partition));
            while (height < certifiedHeightBelow(end) && !damage.containsKey(partition)) {
                CertifiedRange next = spares.after(partition, height).orElse(null);
                if (next == null) {
                    damage.put(
                            partition,
                            new DamagedHistoryException(
                                    "Neither this node nor any supply has height " + (height + 1), null));
                } else {
                    out.accept(new SuppliedRange(null, next));
                    height = next.last().height();
                }
            }
        });
    }

    /** Only this folder's governance log tells which topics an earlier recovery lost. Nobody could read or rescue them in a plan. */
    public Set<Integer> ofLostTopics(RecoveryPlanner reports) {
        return Placements.partitionsPlaced(seat.roster(), governance, reports::hasLostGovernanceAt);
    }

    /**
     * How far each log has come, where its member's report does not show that. A folder may supply without having reported, and what it leaves out or
     * cannot read must still show as a loss.
     */
    public List<QuorumProof> unreportedEnds(RecoveryPlanner reports) {
        var ends = new ArrayList<>(stranded.values());
        for (RecoveredPartition stored : partitions) {
            ChainHead head = headOf(stored);
            if (head.height() > 0 && !reports.isClaimedBy(seat.member(), head)) {
                CertifiedHeader last = lastIntactUpTo(head.partition(), head.height(), _ -> {});
                boolean isIntact = last != null && last.header().height() == head.height();
                Stream.ofNullable(last).forEach(proof -> ends.add(proof.certificate()));
                Stream.ofNullable(isIntact ? null : stored.lock()).forEach(ends::add);
            }
        }
        return ends.stream().map(QuorumProof::bare).toList();
    }

    private void supplyOne(
            RecoveredPartition stored, RecoveryPlanner reports, Spares spares, Consumer<SuppliedRange> out) {
        int partition = stored.partition();
        long floor = reports.floorHeight(partition);
        long end = history.height(partition);
        // The floor may be of a longer branch that a recovery gave up. Only this log's last batch can show that (P1).
        if (end <= floor
                && end > history.startHeight(partition)
                && reports.hasFloorFromBefore(partition, stored.view())) {
            CertifiedRange last = read(partition, end - 1);
            if (reports.hasFloorFromBefore(partition, last.certificate().leaf().view())) {
                out.accept(new SuppliedRange(null, last));
            }
        }
        supplyAbove(
                partition,
                floor,
                (_, height) -> spares.after(partition, height).or(() -> salvage(stored, height, reports)),
                out);
    }

    private Optional<CertifiedRange> salvage(RecoveredPartition stored, long height, RecoveryPlanner reports) {
        return history.salvage(stored.partition(), height)
                .flatMap(range -> ifProven(range, height, reports))
                .or(() -> underAnotherCertificate(stored, height).flatMap(range -> ifProven(range, height, reports)));
    }

    /** A block's batches do not need its own certificate. The next block's proves them too, and the last has a copy in the lock. */
    private Optional<CertifiedRange> underAnotherCertificate(RecoveredPartition stored, long height) {
        var batches = new ArrayList<>(history.salvageBatches(stored.partition(), height));
        QuorumProof certificate = batches.isEmpty() ? null : stored.lock();
        if (!batches.isEmpty() && batches.getLast().height() < history.height(stored.partition())) {
            try {
                CertifiedRange next = read(stored.partition(), batches.getLast().height(), 1);
                batches.addAll(next.batches());
                certificate = next.certificate().bare();
            } catch (DamagedHistoryException e) {
                var _ = unlessAnOutage(e);
                return Optional.empty();
            }
        }
        boolean fits = batches.size() <= Limits.MAX_RANGE_BATCHES
                && batches.stream().mapToLong(Batch::sizeBytes).sum() <= Limits.MAX_RANGE_BYTES;
        return Optional.ofNullable(fits ? certificate : null).map(proof -> new CertifiedRange(batches, proof));
    }

    private Optional<CertifiedRange> ifProven(CertifiedRange range, long afterHeight, RecoveryPlanner reports) {
        try {
            return reports.provenAfter(range.partition(), afterHeight, new SuppliedRange(null, anchors.addTo(range)));
        } catch (InvalidProofException rotten) {
            return Optional.empty();
        }
    }

    /** The intact batches between that height and damage further on in their block, once a quorum has attested them anew. */
    public Optional<CertifiedRange> upToDamage(int partition, long height, Reattestation votes) {
        if (height < history.startHeight(partition) || height >= history.height(partition)) {
            return Optional.empty();
        }
        SoundStart sound = history.soundStart(partition, height).orElse(null);
        if (sound == null || sound.last().chain().size() == 1) {
            return Optional.empty();
        }
        CertifiedHeader earlier = lastIntactUpTo(partition, height, _ -> {});
        return votes.certify(new Reattestation.AttestRequest(
                        sound.last(),
                        earlier == null ? null : earlier.certificate().bare()))
                .map(certificate -> new CertifiedRange(sound.batches(), certificate));
    }

    private void supplyAbove(int partition, long floor, Spares spares, Consumer<SuppliedRange> out) {
        for (long height = floor; height < history.height(partition); ) {
            LogStart start = height < history.startHeight(partition)
                    ? history.logStart(partition).orElseThrow()
                    : null;
            long after = start == null ? height : start.snapshot().height();
            CertifiedRange range;
            try {
                range = read(partition, after);
            } catch (DamagedHistoryException e) {
                range = spares.after(partition, after).orElseThrow(() -> e);
            }
            out.accept(new SuppliedRange(start, range));
            height = range.last().height();
        }
    }

    /** Hands out its copy of the governance log, for a recovery of group 0 that may otherwise lose what this group has acted on. */
    public void supplyGovernance(Consumer<SuppliedRange> out) {
        try {
            supplyAbove(Catalog.GOVERNANCE_PARTITION, 0, (_, _) -> Optional.empty(), out);
        } catch (DamagedHistoryException e) {
            damage.put(Catalog.GOVERNANCE_PARTITION, e);
        }
    }

    /** Checks that this node may enact the recovery. Nothing is written until the result is used. */
    public RecoveryImport enact(ApprovedRecovery recovery, RecoveryBases bases) {
        RecoveryPlan plan = recovery.plan();
        String objection = objectionTo(recovery, bases);
        if (objection != null) {
            throw new RecoveryRefusedException("Nothing was done, because " + objection + ".");
        }
        var heads = new HashMap<Integer, ChainHead>();
        var records = new ArrayList<JournalRecord>(List.of(status.withEnacted(new SignedRecovery(recovery, bases))));
        for (RecoveredPartition stored : partitions) {
            heads.put(stored.partition(), headOf(stored));
            requireKept(stored, bases);
        }
        // Only the very disk that made the report is excused, and only once. Any other may have voted in the new views.
        if (status.isHalted()
                && plan.number() == status.reportedFor()
                && plan.reporter(seat.member())
                        .filter(own -> own.counter() == status.reportCounter())
                        .isPresent()) {
            records.add(new JournalRecord.Counter(status.reportCounter()));
            records.add(new JournalRecord.Amnesia(false));
        }
        return new RecoveryImport(seat, bases, heads, journal, records);
    }

    private @Nullable String objectionTo(ApprovedRecovery recovery, RecoveryBases bases) {
        RecoveryPlan plan = recovery.plan();
        int latest = Math.max(status.reportedFor(), status.enacted().number());
        if (plan.group() != seat.groupId()) {
            return "the recovery is for group " + plan.group() + ", and this node is of group " + seat.groupId();
        } else if (bases.number() != plan.number() || !bases.digest().equals(plan.bases())) {
            return "the list of bases is not the one that was signed";
        } else if (plan.number() < latest) {
            return "this is recovery " + plan.number() + ", and the node has gone on to recovery " + latest;
        } else if (plan.number() == status.enacted().number() && !bases.equals(status.enacted())) {
            return "the node has enacted another recovery with that number";
        } else if (bases.equals(status.enacted())
                && new SignedRecovery(recovery, bases).isProvenIn(seat.roster(), seat.groupId())) {
            // It only brings the node newer signatures for the recovery that it is in.
            return null;
        }
        String unapproved = new SignedRecovery(recovery, bases).objectionToEnactingIn(seat.roster(), seat.groupId());
        return unapproved == null
                ? null
                : unapproved + ". This node's roster is of epoch "
                        + seat.roster().epoch()
                        + ". If the roster has changed since, run `tally roster update` on that roster."
                        + " A member that approved with a key which has been replaced must sign again";
    }

    private void requireKept(RecoveredPartition stored, RecoveryBases bases) {
        ChainHead head = headOf(stored);
        if (head.height() == 0) {
            return;
        }
        CertifiedHeader proof = lastIntactUpTo(head);
        // A damaged certificate is of no later view than the lock.
        long view = proof != null && proof.header().height() == head.height()
                ? proof.view()
                : Objects.requireNonNull(stored.lock()).leaf().view();
        if (bases.givesUp(new Leaf(stored.partition(), view, head.height(), head.hash()))) {
            long kept = bases.basesAfter(stored.partition(), view).getLast().height();
            boolean isGovernance = stored.partition() == Catalog.GOVERNANCE_PARTITION;
            throw new RecoveryRefusedException("Nothing was done. In partition ID " + stored.partition()
                    + " this node holds certified batches up to height " + head.height()
                    + ", and the recovery keeps only " + kept
                    + (isGovernance ? ". If the other nodes have not run" : ". If nobody has published")
                    + " since, a recovery with a higher number and this node's report saves them. Otherwise run"
                    + " `tally recover set-aside`, since the data folder is their only copy, and enact again.");
        }
    }
}
