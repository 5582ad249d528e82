package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** What {@link JournalRecord}'s documentation says, written as plainly as possible. */
final class ModelStore {
    final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Map<Integer, Signed<Statement.Progress>> witnessed = new TreeMap<>();
    private final Map<Integer, Signed<Statement.Progress>> unchecked = new TreeMap<>();
    long counter;
    boolean hasAmnesia;
    JournalRecord.RecoveryStatus recovery = JournalRecord.RecoveryStatus.NONE;
    JournalRecord.Starts starts = JournalRecord.Starts.NONE;

    static final class Partition {
        final ModelLog log;
        final Map<Digest, Batch> held = new LinkedHashMap<>();
        long view;
        long askedView;

        @Nullable
        Leaf prepared;

        @Nullable
        Leaf committed;

        @Nullable
        QuorumProof lock;

        Partition(int id) {
            log = new ModelLog(id);
        }

        void keepDescendantsOfHead() {
            held.values().removeIf(batch -> batch.height() <= log.height());
            held.keySet()
                    .retainAll(held.keySet().stream()
                            .filter(hash -> !chainTo(hash).isEmpty())
                            .toList());
        }

        /** The held batches from the log's end up to this one, or none if they do not follow the log. */
        List<Batch> chainTo(Digest hash) {
            var chain = new ArrayList<Batch>();
            for (Batch batch = held.get(hash);
                    batch != null;
                    batch = held.get(batch.header().parent())) {
                chain.addFirst(batch);
            }
            return !chain.isEmpty() && log.head().isFollowedBy(chain.getFirst().header()) ? chain : List.of();
        }
    }

    static ModelStore of(List<List<JournalRecord>> appends) {
        var modelStore = new ModelStore();
        appends.forEach(records -> records.forEach(modelStore::apply));
        return modelStore;
    }

    Partition partition(int id) {
        return partitions.computeIfAbsent(id, Partition::new);
    }

    void apply(JournalRecord record) {
        switch (record) {
            case JournalRecord.Backed _, JournalRecord.Attested _ ->
                JournalRecord.singly(List.of(record)).forEach(this::apply);
            case JournalRecord.Held(Batch batch) ->
                partition(batch.partition()).held.put(batch.hash(), batch);
            case JournalRecord.Released(int id, Digest hash) ->
                partition(id).held.remove(hash);
            case JournalRecord.Prepared(Leaf leaf) -> partition(leaf.partition()).prepared = leaf;
            case JournalRecord.Committed(Leaf leaf) -> partition(leaf.partition()).committed = leaf;
            case JournalRecord.Proven(Quorum quorum, BitSet indexes) ->
                indexes.stream().forEach(i -> prove(quorum.proofOf(i)));
            case JournalRecord.Adopted(QuorumProof proof) -> prove(proof);
            case JournalRecord.Resumed(var point) -> {
                partition(point.partition()).log.resumeAt(point);
                partition(point.partition()).keepDescendantsOfHead();
            }
            case JournalRecord.Skipped(LogStart start) -> {
                partition(start.trim().partition()).log.skipTo(start);
                partition(start.trim().partition()).keepDescendantsOfHead();
            }
            case JournalRecord.View(int id, long view, long askedView) -> {
                partition(id).view = view;
                partition(id).askedView = askedView;
            }
            case JournalRecord.Counter(long value) -> counter = value;
            case JournalRecord.Witnessed(var progress) -> {
                witnessed.put(progress.signer(), progress);
                unchecked.remove(progress.signer());
            }
            case JournalRecord.WitnessedUnchecked(var progress) -> {
                if (witnessed.containsKey(progress.signer())) {
                    unchecked.put(progress.signer(), progress);
                }
            }
            case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
            case JournalRecord.RecoveryStatus status -> recovery = status;
            case JournalRecord.Starts latest -> starts = latest;
        }
        partitions
                .values()
                .forEach(partition ->
                        partition.held.values().removeIf(batch -> batch.height() <= partition.log.height()));
    }

    private void prove(QuorumProof proof) {
        Partition partition = partition(proof.leaf().partition());
        if (partition.lock == null || proof.leaf().outranks(partition.lock.leaf())) {
            partition.lock = proof;
        }
        List<Batch> chain = partition.chainTo(proof.leaf().batchHash());
        if (proof.phase() == Phase.ATTEST && !chain.isEmpty()) {
            partition.log.batches.addAll(chain);
            partition.log.certificates.put(proof.leaf().height(), proof);
            partition.keepDescendantsOfHead();
        }
    }

    void assertRecovered(RecoveredState state) {
        assertThat(state.counter()).isEqualTo(counter);
        assertThat(state.hasAmnesia()).as("amnesia").isEqualTo(hasAmnesia);
        assertThat(state.recovery()).isEqualTo(recovery);
        assertThat(state.starts()).isEqualTo(starts);
        assertThat(state.witnessed())
                .containsExactlyElementsOf(Stream.concat(witnessed.values().stream(), unchecked.values().stream())
                        .toList());
        assertThat(hashes(state.governance()))
                .isEqualTo(hashes(partitions.getOrDefault(0, new Partition(0)).log.batches));
        assertThat(state.partitions().stream().map(RecoveredPartition::partition))
                .containsExactlyElementsOf(partitions.keySet());
        for (RecoveredPartition actual : state.partitions()) {
            Partition expected = partition(actual.partition());
            long height = expected.log.height();
            assertThat(hashes(actual.held())).containsExactlyInAnyOrderElementsOf(expected.held.keySet());
            assertThat(actual)
                    .isEqualTo(new RecoveredPartition(
                            actual.partition(),
                            expected.view,
                            expected.askedView,
                            height == 0 ? null : expected.log.head(),
                            new SequenceTable(expected.log.entriesAt(height)),
                            actual.held(),
                            expected.prepared,
                            expected.committed,
                            expected.lock,
                            height == 0 ? null : expected.log.summaryAt(height)));
        }
    }

    void assertHistory(History history, Random random) {
        partitions.values().forEach(partition -> partition.log.assertServedBy(history, random));
    }

    static List<Digest> hashes(List<Batch> batches) {
        return batches.stream().map(Batch::hash).toList();
    }
}
