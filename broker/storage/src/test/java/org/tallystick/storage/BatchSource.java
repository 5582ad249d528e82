package org.tallystick.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** One-message batches, each certified at once, in bundles across partitions, with the checkpoints that fall due. */
final class BatchSource {
    long clockMillis;
    private final Random random = new Random(7);
    private final Map<Integer, Log> logs = new HashMap<>();
    private final IntFunction<Retention> retentions;

    private static final class Log {
        final Map<Integer, Long> nextSequences = new HashMap<>();
        final LogSummary summary;
        ChainHead head;

        Log(int partition) {
            head = ChainHead.genesis(SampleRecords.ROSTER.exchange(), partition);
            summary = LogSummary.empty(head);
        }
    }

    BatchSource() {
        this(SampleRecords::retentionOf);
    }

    BatchSource(IntFunction<Retention> retentions) {
        this.retentions = retentions;
    }

    /** One topic for each of the partitions that {@link SampleRecords#retentionOf} limits. */
    List<JournalRecord> createTopics() {
        return createTopics(SampleRecords.RETENTIONS.size(), 1);
    }

    List<JournalRecord> createTopics(int count, int partitionsEach) {
        return certified(IntStream.range(0, count)
                .mapToObj(i -> batch(
                        0,
                        0,
                        new CreateTopic("topic-" + i, partitionsEach, retentions.apply(1 + i * partitionsEach))
                                .with(Access.CLOSED)
                                .encode()))
                .toList());
    }

    Batch batch(int partition, int publisher, byte[] value) {
        return batch(partition, List.of(publisher), value);
    }

    /** With a slice for each of the publishers. */
    Batch batch(int partition, List<Integer> publishers, byte[] value) {
        Log log = logs.computeIfAbsent(partition, Log::new);
        var slices = new ArrayList<Slice>();
        for (int publisher : publishers) {
            var at = new SequenceState(0, log.nextSequences.merge(publisher, 1L, Long::sum) - 1);
            slices.add(SampleRecords.slice(partition, publisher, at, List.of(value), random));
        }
        return add(log, Batch.after(log.head, 0, 0, clockMillis, 0, slices));
    }

    Optional<Batch> checkpointIfDue(int partition) {
        Log log = logs.get(partition);
        Retention retention = retentions.apply(partition);
        if (log == null || clockMillis < log.summary.checkpointDueAtMillis(retention)) {
            return Optional.empty();
        }
        var sequences = new SequenceTable(log.nextSequences.entrySet().stream()
                .map(row -> new SequenceEntry(SampleRecords.publisher(row.getKey()), 0, row.getValue()))
                .toList());
        return Optional.of(add(
                log,
                Batch.checkpointAfter(
                        log.head,
                        0,
                        0,
                        clockMillis,
                        0,
                        log.summary.checkpointAt(clockMillis, log.head, sequences, retention, RowRemoval.NONE))));
    }

    private Batch add(Log log, Batch batch) {
        log.head = batch.head();
        log.summary.add(batch);
        return batch;
    }

    List<JournalRecord> certified(List<Batch> batches) {
        var records = new ArrayList<JournalRecord>();
        if (batches.isEmpty()) {
            return records;
        }
        List<Leaf> leaves = batches.stream().map(batch -> Leaf.of(0, batch)).toList();
        var all = new BitSet();
        all.set(0, leaves.size());
        batches.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        leaves.forEach(leaf -> records.add(new JournalRecord.Prepared(leaf)));
        records.add(new JournalRecord.Proven(SampleRecords.quorum(Phase.PREPARE, leaves, random), all));
        leaves.forEach(leaf -> records.add(new JournalRecord.Committed(leaf)));
        records.add(new JournalRecord.Proven(SampleRecords.quorum(Phase.ATTEST, leaves, random), all));
        return records;
    }

    /** One append for each of {@code count} messages. */
    List<List<JournalRecord>> messages(int partition, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> certified(List.of(batch(partition, 0, SampleRecords.bytes(100, random)))))
                .toList();
    }
}
