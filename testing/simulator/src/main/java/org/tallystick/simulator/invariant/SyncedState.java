package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.world.MessageRecord;

/** What one member's disk is known to hold, worked out from the records that it synced. */
final class SyncedState {
    static final class Partition {
        long view;
        long certifiedHeight;

        @Nullable
        Digest certifiedHash;

        @Nullable
        Leaf prepared;

        @Nullable
        Leaf committed;

        @Nullable
        Leaf lock;

        @Override
        public String toString() {
            return "view " + view + ", height " + certifiedHeight + ", prepared " + prepared + ", committed "
                    + committed + ", lock " + lock;
        }
    }

    private final MessageRecord messageRecord;
    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Map<Integer, Long> witnessed = new HashMap<>();
    private final Set<Digest> held = new HashSet<>();
    /** By the latest flush. They count as held until the next, because a vote may share its flush with the release of its batch. */
    private final Set<Digest> released = new LinkedHashSet<>();

    private long counter;
    private boolean hasAmnesia;
    private boolean isHalted;
    private RecoveryBases enacted;

    SyncedState(MessageRecord messageRecord, RecoveredState recovered) {
        this.messageRecord = messageRecord;
        counter = recovered.counter();
        hasAmnesia = recovered.hasAmnesia();
        isHalted = recovered.recovery().isHalted();
        enacted = recovered.recovery().enacted();
        recovered.witnessed().forEach(progress -> apply(new JournalRecord.Witnessed(progress)));
        for (RecoveredPartition found : recovered.partitions()) {
            Partition partition = partition(found.partition());
            partition.view = found.view();
            partition.certifiedHeight =
                    found.certified() == null ? 0 : found.certified().height();
            partition.certifiedHash =
                    found.certified() == null ? null : found.certified().hash();
            partition.prepared = found.prepared();
            partition.committed = found.committed();
            partition.lock = found.lock() == null ? null : found.lock().leaf();
            found.held().forEach(batch -> held.add(batch.hash()));
        }
    }

    Partition partition(int id) {
        return partitions.computeIfAbsent(id, _ -> new Partition());
    }

    long counter() {
        return counter;
    }

    boolean isHalted() {
        return isHalted;
    }

    boolean hasAmnesia() {
        return hasAmnesia;
    }

    int recovery() {
        return enacted.number();
    }

    boolean holdsLostBatches() {
        return partitions.values().stream()
                .anyMatch(
                        partition -> partition.certifiedHash != null && messageRecord.isLost(partition.certifiedHash));
    }

    /** In each partition, its certified head, and its last commit if its lock proves that. Neither is of a lost branch. */
    List<Leaf> decided() {
        var decided = new ArrayList<Leaf>();
        partitions.forEach((id, partition) -> {
            if (partition.certifiedHash != null && !messageRecord.isLost(partition.certifiedHash)) {
                decided.add(new Leaf(id, 0, partition.certifiedHeight, partition.certifiedHash));
            }
            if (partition.committed != null
                    && partition.lock != null
                    && isOfThisRecovery(partition.committed)
                    && messageRecord.covers(partition.lock, partition.committed)) {
                decided.add(partition.committed);
            }
        });
        return decided;
    }

    long counterSeenFrom(int member) {
        return witnessed.getOrDefault(member, 0L);
    }

    void beginFlush() {
        held.removeAll(released);
        released.clear();
    }

    /** Call it at the end of a flush, because the lock that makes a batch needless may be written after the release. */
    Optional<Leaf> firstReleasedThatIsNeeded() {
        return released.stream()
                .map(hash -> Leaf.of(0, messageRecord.batch(hash).orElseThrow()))
                .filter(this::isNeeded)
                .findFirst();
    }

    private boolean isNeeded(Leaf batch) {
        Partition partition = partition(batch.partition());
        return batch.height() > partition.certifiedHeight
                && Stream.of(partition.lock, isOfThisRecovery(partition.committed) ? partition.committed : null)
                        .anyMatch(last -> stillCounts(last) && messageRecord.covers(last, batch));
    }

    /** A replica forgets any commit from before a recovery. */
    private boolean isOfThisRecovery(@Nullable Leaf leaf) {
        return leaf != null && LeaderSchedule.recoveryOf(leaf.view()) >= enacted.number();
    }

    /** A replica may let go of whatever a recovery has given up. */
    private boolean stillCounts(@Nullable Leaf leaf) {
        return leaf != null
                && (isOfThisRecovery(leaf)
                        || (leadsTo(enacted.of(leaf.partition()).leaf(), leaf)
                                && !isDoubted(leaf)
                                && !outranksABase(leaf)));
    }

    /** A lock that an earlier recovery gave up stays so, though the log has kept its batch. */
    private boolean outranksABase(Leaf leaf) {
        return enacted.basesAfter(leaf.partition(), leaf.view()).stream().anyMatch(base -> leaf.outranks(base.leaf()));
    }

    /** No replica can tell a true proof at such a height from one that retired keys have made up, so the recovery gives up both. */
    private boolean isDoubted(Leaf leaf) {
        return enacted.basesAfter(leaf.partition(), leaf.view()).stream()
                .anyMatch(base -> leaf.height() < base.height() && leaf.height() >= base.height() - base.doubted());
    }

    private boolean leadsTo(Leaf base, Leaf leaf) {
        return !leaf.outranks(base) && messageRecord.covers(base, leaf);
    }

    void apply(JournalRecord record) {
        switch (record) {
            case JournalRecord.Backed _, JournalRecord.Attested _ ->
                JournalRecord.singly(List.of(record)).forEach(this::apply);
            case JournalRecord.Held(Batch batch) -> {
                held.add(batch.hash());
                released.remove(batch.hash());
                messageRecord.add(batch);
            }
            case JournalRecord.Prepared(Leaf leaf) -> partition(leaf.partition()).prepared = leaf;
            case JournalRecord.Committed(Leaf leaf) -> partition(leaf.partition()).committed = leaf;
            case JournalRecord.Proven(Quorum quorum, BitSet indexes) ->
                indexes.stream()
                        .forEach(i -> prove(quorum.phase(), quorum.bundle().leaf(i)));
            case JournalRecord.Adopted(QuorumProof proof) -> prove(proof.phase(), proof.leaf());
            case JournalRecord.View view -> partition(view.partition()).view = view.view();
            case JournalRecord.Counter(long value) -> counter = value;
            case JournalRecord.WitnessedUnchecked(var progress) ->
                witnessed.put(progress.signer(), progress.statement().counter());
            case JournalRecord.Witnessed(var progress) ->
                witnessed.put(progress.signer(), progress.statement().counter());
            case JournalRecord.Released release -> released.add(release.batchHash());
            case JournalRecord.RecoveryStatus status -> {
                enacted = status.enacted();
                isHalted = status.isHalted();
            }
            case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
            case JournalRecord.Starts _, JournalRecord.Skipped _, JournalRecord.Resumed _ -> {}
        }
    }

    private void prove(Phase phase, Leaf leaf) {
        Partition partition = partition(leaf.partition());
        if (!reaches(partition.lock, leaf) || (!stillCounts(partition.lock) && stillCounts(leaf))) {
            partition.lock = leaf;
        }
        if (phase == Phase.ATTEST && leaf.height() > partition.certifiedHeight) {
            partition.certifiedHeight = leaf.height();
            partition.certifiedHash = leaf.batchHash();
        }
    }

    static boolean reaches(@Nullable Leaf leaf, @Nullable Leaf other) {
        return other == null || (leaf != null && !other.outranks(leaf));
    }

    boolean backs(Phase phase, Leaf leaf) {
        Partition partition = partition(leaf.partition());
        return switch (phase) {
            case PREPARE -> reaches(partition.prepared, leaf) && holds(leaf);
            case COMMIT -> reaches(partition.lock, leaf);
            case ATTEST -> hasCommitted(leaf);
        };
    }

    boolean hasCommitted(Leaf leaf) {
        Leaf committed = partition(leaf.partition()).committed;
        return hasCertified(leaf) || (committed != null && messageRecord.covers(committed, leaf) && holds(leaf));
    }

    private boolean holds(Leaf leaf) {
        return held.contains(leaf.batchHash()) || hasCertified(leaf);
    }

    private boolean hasCertified(Leaf leaf) {
        return leaf.height() <= partition(leaf.partition()).certifiedHeight
                && (messageRecord.isCertified(leaf.partition(), leaf.height(), leaf.batchHash())
                        || messageRecord.isLost(leaf.batchHash()));
    }

    /** A recovery has a replica put its certified head in the place of its last commit, and that head may be the empty log. */
    private boolean isForgottenCommit(Leaf committed) {
        return recovery() > 0 && committed.height() == 0;
    }

    /** True if it has done just that with this commit. The flush may have reached the disk without being reported as synced. */
    private boolean hasReplaced(Leaf committed, long certifiedHeight) {
        Partition partition = partition(committed.partition());
        Leaf now = partition.committed;
        return !isOfThisRecovery(committed)
                && LeaderSchedule.recoveryOf(partition.view) > LeaderSchedule.recoveryOf(committed.view())
                && now != null
                && now.view() == 0
                && now.height() >= certifiedHeight
                && (now.height() == 0 || hasCertified(now));
    }

    /** Names something that this state holds and a later one lacks. */
    Optional<String> firstLossIn(SyncedState later) {
        if (later.counter < counter) {
            return Optional.of("its counter");
        }
        for (Map.Entry<Integer, Partition> entry : partitions.entrySet()) {
            Partition before = entry.getValue();
            Partition after = later.partition(entry.getKey());
            if (after.view < before.view
                    || after.certifiedHeight < before.certifiedHeight
                    || !reaches(after.prepared, before.prepared)
                    || (stillCounts(before.lock) && !reaches(after.lock, before.lock))
                    || (before.committed != null
                            && !isForgottenCommit(before.committed)
                            && stillCounts(before.committed)
                            && !later.hasReplaced(before.committed, before.certifiedHeight)
                            && !later.hasCommitted(before.committed))) {
                return Optional.of("a vote, lock, view or batch of partition " + entry.getKey() + ": it had " + before
                        + ", and has " + after);
            }
        }
        return Optional.empty();
    }
}
