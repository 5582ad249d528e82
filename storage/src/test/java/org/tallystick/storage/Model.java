package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** What {@link JournalRecord}'s documentation says, written as plainly as possible. */
final class Model {
    final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Map<Integer, Signed<Statement.Progress>> witnessed = new TreeMap<>();
    long counter;
    boolean hasAmnesia;

    static final class Partition {
        final List<Batch> log = new ArrayList<>();
        final Map<Long, QuorumProof> certificates = new HashMap<>();
        final Map<Digest, Batch> held = new LinkedHashMap<>();
        long view;
        long askedView;

        @Nullable
        Leaf prepared;

        @Nullable
        Leaf committed;

        @Nullable
        QuorumProof lock;

        /** The held batches from the log's end up to this one. */
        List<Batch> chainTo(Digest hash) {
            var chain = new ArrayList<Batch>();
            for (Batch batch = held.get(hash);
                    batch != null;
                    batch = held.get(batch.header().parent())) {
                chain.addFirst(batch);
            }
            return chain;
        }

        /** Whether these follow the log, and not a rival of its last batch. */
        boolean isFollowedBy(List<Batch> chain) {
            return !chain.isEmpty()
                    && (log.isEmpty()
                            || log.getLast()
                                    .head()
                                    .isFollowedBy(chain.getFirst().header()));
        }

        Map<PublisherId, SequenceState> sequencesAfter(List<Batch> more) {
            var states = new HashMap<PublisherId, SequenceState>();
            for (List<Batch> batches : List.of(log, more)) {
                batches.forEach(batch -> batch.slices()
                        .forEach(slice -> states.put(slice.header().publisher(), SequenceState.after(slice.header()))));
            }
            return states;
        }
    }

    static Model of(List<List<JournalRecord>> appends) {
        var model = new Model();
        appends.forEach(records -> records.forEach(model::apply));
        return model;
    }

    Partition partition(int id) {
        return partitions.computeIfAbsent(id, _ -> new Partition());
    }

    void apply(JournalRecord record) {
        switch (record) {
            case JournalRecord.Held(Batch batch) -> {
                if (batch.height() > partition(batch.partition()).log.size()) {
                    partition(batch.partition()).held.put(batch.hash(), batch);
                }
            }
            case JournalRecord.Prepared(Leaf leaf) -> partition(leaf.partition()).prepared = leaf;
            case JournalRecord.Committed(Leaf leaf) -> partition(leaf.partition()).committed = leaf;
            case JournalRecord.Proven(Quorum quorum, BitSet indexes) ->
                indexes.stream().forEach(i -> prove(quorum.proofOf(i)));
            case JournalRecord.Adopted(QuorumProof proof) -> prove(proof);
            case JournalRecord.View(int id, long view, long askedView) -> {
                partition(id).view = view;
                partition(id).askedView = askedView;
            }
            case JournalRecord.Skipped _ -> throw new IllegalStateException("Nothing is trimmed yet");
            case JournalRecord.Counter(long value) -> counter = value;
            case JournalRecord.Witnessed(var progress) -> witnessed.put(progress.signer(), progress);
            case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
        }
    }

    private void prove(QuorumProof proof) {
        Partition partition = partition(proof.leaf().partition());
        if (partition.lock == null || proof.leaf().outranks(partition.lock.leaf())) {
            partition.lock = proof;
        }
        List<Batch> chain = partition.chainTo(proof.leaf().batchHash());
        if (proof.phase() == Phase.ATTEST && partition.isFollowedBy(chain)) {
            partition.log.addAll(chain);
            partition.certificates.put(proof.leaf().height(), proof);
            partition.held.values().removeIf(batch -> batch.height() <= partition.log.size());
        }
    }

    void assertRecovered(RecoveredState state) {
        assertThat(state.counter()).isEqualTo(counter);
        assertThat(state.hasAmnesia()).as("amnesia").isEqualTo(hasAmnesia);
        assertThat(state.witnessed()).containsExactlyElementsOf(witnessed.values());
        assertThat(hashes(state.governance())).isEqualTo(hashes(partitions.getOrDefault(0, new Partition()).log));
        assertThat(state.partitions().stream().map(RecoveredPartition::partition))
                .containsExactlyElementsOf(partitions.keySet());
        for (RecoveredPartition actual : state.partitions()) {
            Partition expected = partition(actual.partition());
            assertThat(hashes(actual.held())).containsExactlyInAnyOrderElementsOf(expected.held.keySet());
            assertThat(actual)
                    .isEqualTo(new RecoveredPartition(
                            actual.partition(),
                            expected.view,
                            expected.askedView,
                            expected.log.isEmpty()
                                    ? null
                                    : expected.log.getLast().head(),
                            expected.sequencesAfter(List.of()),
                            actual.held(),
                            expected.prepared,
                            expected.committed,
                            expected.lock));
        }
    }

    void assertHistory(History history, Random random) {
        partitions.forEach((id, expected) -> {
            assertThat(history.height(id)).isEqualTo(expected.log.size());
            assertThat(history.read(id, expected.log.size(), 1)).isEmpty();
            var latest = new HashMap<PublisherId, Long>();
            for (Batch batch : expected.log) {
                assertRange(history, expected, batch, random.nextInt(4000));
                assertThat(history.heightOfOffset(
                                id,
                                random.nextLong(
                                        batch.header().firstOffset(),
                                        batch.header().nextOffset())))
                        .contains(batch.height());
                for (Slice slice : batch.slices()) {
                    SliceHeader header = slice.header();
                    long sequence = random.nextLong(header.firstSequence(), header.nextSequence());
                    assertThat(history.heightOfSequence(id, header.publisher(), sequence))
                            .contains(batch.height());
                    latest.put(header.publisher(), batch.height());
                }
            }
            assertThat(history.heightOfOffset(
                            id,
                            expected.log.isEmpty()
                                    ? 0
                                    : expected.log.getLast().header().nextOffset()))
                    .isEmpty();
            Map<PublisherId, SequenceState> sequences = expected.sequencesAfter(List.of());
            for (int number = 0; number <= Script.PUBLISHERS; number++) {
                PublisherId publisher = Samples.publisher(number);
                assertThat(history.heightOfLatest(id, publisher)).isEqualTo(Optional.ofNullable(latest.get(publisher)));
                assertThat(history.heightOfSequence(
                                id,
                                publisher,
                                sequences
                                        .getOrDefault(publisher, SequenceState.NEW)
                                        .nextSequence()))
                        .isEmpty();
            }
        });
    }

    private static void assertRange(History history, Partition expected, Batch first, int softLimit) {
        int from = (int) first.height() - 1;
        int to = 0;
        int bytes = 0;
        for (int i = from; i < Math.min(expected.log.size(), from + Limits.MAX_RANGE_BATCHES); i++) {
            bytes += expected.log.get(i).sizeBytes();
            if (expected.certificates.containsKey(i + 1L) && (to == 0 || bytes <= softLimit)) {
                to = i + 1;
            }
        }
        CertifiedRange range = history.read(first.partition(), from, softLimit).orElseThrow();
        assertThat(hashes(range.batches())).isEqualTo(hashes(expected.log.subList(from, to)));
        assertThat(range.certificate()).isEqualTo(expected.certificates.get((long) to));
    }

    private static List<Digest> hashes(List<Batch> batches) {
        return batches.stream().map(Batch::hash).toList();
    }
}
