package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;

/** One partition's certified log, kept whole. Everything is worked out from its first batch each time that it is asked. */
final class ModelLog {
    final int partition;
    final Retention retention;
    final List<Batch> batches = new ArrayList<>();
    final Map<Long, QuorumProof> certificates = new HashMap<>();
    private @Nullable LogStart base;

    /** If it is set, the batches follow it, and those before lie in a cold store that the model lacks. */
    private @Nullable ResumePoint resumed;

    ModelLog(int partition) {
        this.partition = partition;
        this.retention = SampleRecords.retentionOf(partition);
    }

    /** A copy with more batches. */
    ModelLog plus(List<Batch> more) {
        var longer = new ModelLog(partition);
        longer.base = base;
        longer.resumed = resumed;
        longer.batches.addAll(batches);
        longer.batches.addAll(more);
        return longer;
    }

    void skipTo(LogStart start) {
        base = start;
        resumed = null;
        batches.clear();
    }

    void resumeAt(ResumePoint point) {
        base = null;
        resumed = point;
        batches.clear();
    }

    ChainHead head() {
        if (batches.isEmpty() && resumed != null) {
            return resumed.head();
        }
        return !batches.isEmpty()
                ? batches.getLast().head()
                : base != null ? base.snapshot().head() : ChainHead.genesis(SampleRecords.ROSTER.exchange(), partition);
    }

    long height() {
        return head().height();
    }

    LogSummary summaryAt(long height) {
        LogSummary summary = base != null
                ? LogSummary.at(base)
                : resumed != null
                        ? resumed.summary().copy()
                        : LogSummary.empty(ChainHead.genesis(SampleRecords.ROSTER.exchange(), partition));
        upTo(height).forEach(summary::add);
        return summary;
    }

    /** In the order of the keys' bytes. */
    Map<RowKey, SequenceState> sequencesAt(long height) {
        var states = new TreeMap<RowKey, SequenceState>(Comparator.comparing(RowKey::encode, Arrays::compareUnsigned));
        List<SequenceEntry> first = base != null ? base.sequences() : resumed != null ? resumed.sequences() : List.of();
        first.forEach(entry -> states.put(entry.key(), new SequenceState(entry.session(), entry.nextSequence())));
        for (Batch batch : upTo(height)) {
            batch.slices()
                    .forEach(slice -> states.put(slice.header().publisher().rowKey(), SequenceState.after(slice)));
            Checkpoint checkpoint = batch.checkpoint();
            if (checkpoint != null) {
                List<RowKey> keys = List.copyOf(states.keySet());
                checkpoint.removal().rows().stream().forEach(place -> states.remove(keys.get(place)));
            }
        }
        return states;
    }

    List<SequenceEntry> entriesAt(long height) {
        return sequencesAt(height).entrySet().stream()
                .map(row -> new SequenceEntry(
                        row.getKey(), row.getValue().session(), row.getValue().nextSequence()))
                .toList();
    }

    /** It removes the rows that have expired. */
    Batch checkpointAt(long timeMillis) {
        long time = Math.max(timeMillis, head().timeMillis());
        List<SequenceEntry> entries = entriesAt(height());
        var expired = new BitSet();
        for (int place = 0; place < entries.size(); place++) {
            expired.set(place, entries.get(place).key().expiresAtMillis() <= time);
        }
        Checkpoint checkpoint = summaryAt(height())
                .checkpointAt(time, head(), new SequenceTable(entries), retention, RowRemoval.NONE.with(expired));
        return Batch.checkpointAfter(head(), 0, 0, time, 0, checkpoint);
    }

    private List<Batch> upTo(long height) {
        return batches.stream().filter(batch -> batch.height() <= height).toList();
    }

    void assertServedBy(History history, Random random) {
        Snapshot start = summaryAt(height()).start();
        List<Batch> kept = batches.stream()
                .filter(batch -> batch.height() > start.height())
                .toList();
        assertThat(history.height(partition)).isEqualTo(height());
        assertThat(history.startHeight(partition)).isEqualTo(start.height());
        assertThat(history.read(partition, height(), 1)).isEmpty();
        if (resumed != null) {
            kept.forEach(batch -> assertRange(history, batch, kept, random.nextInt(6000)));
            return;
        }
        assertThat(history.read(partition, start.height() - 1, 1)).isEmpty();
        assertThat(history.heightOfOffset(partition, start.head().nextOffset() - 1))
                .isEmpty();
        assertThat(history.heightOfOffset(partition, head().nextOffset())).isEmpty();
        assertThat(history.proveHistory(partition, start.height(), height())).isEmpty();
        for (Batch batch : kept) {
            assertRange(history, batch, kept, random.nextInt(6000));
            BatchHeader header = batch.header();
            if (header.recordCount() > 0) {
                assertThat(history.heightOfOffset(
                                partition, random.nextLong(header.firstOffset(), header.nextOffset())))
                        .contains(batch.height());
            }
            long time = header.timeMillis() + random.nextInt(-1, 2);
            assertThat(history.heightOfTime(partition, time))
                    .isEqualTo(kept.stream()
                            .filter(other -> other.header().timeMillis() >= time)
                            .map(Batch::height)
                            .findFirst());
            assertThat(history.heightOfCheckpoint(partition, time))
                    .isEqualTo(kept.stream()
                            .filter(other ->
                                    other.checkpoint() != null && other.header().timeMillis() >= time)
                            .map(Batch::height)
                            .findFirst());
            Checkpoint checkpoint = batch.checkpoint();
            if (checkpoint != null) {
                assertThat(history.sequencesBefore(partition, batch.height()).map(SequenceTable::root))
                        .contains(checkpoint.here().sequencesRoot());
            }
        }
        for (int i = 0; i < Math.min(kept.size(), 8); i++) {
            Batch batch = kept.get(random.nextInt(kept.size()));
            long size = random.nextLong(batch.height(), height() + 1);
            assertThat(history.proveHistory(partition, batch.height(), size)
                            .orElseThrow()
                            .rootFrom(batch.hash()))
                    .isEqualTo(summaryAt(size).history().root());
        }
        assertSequences(history, start.height(), random);
        assertTrimPoint(history, start);
    }

    private void assertRange(History history, Batch first, List<Batch> kept, int softLimit) {
        CertifiedRange range =
                history.read(partition, first.height() - 1, softLimit).orElseThrow();
        int from = kept.indexOf(first);
        assertThat(ModelStore.hashes(range.batches()))
                .isEqualTo(ModelStore.hashes(
                        kept.subList(from, from + range.batches().size())));
        assertThat(range.certificate()).isEqualTo(certificates.get(range.last().height()));
        EncodedRange encoded = history.readEncoded(partition, first.height() - 1, Long.MAX_VALUE, softLimit)
                .orElseThrow();
        assertThat(Arrays.equals(encoded.after(_ -> {}), range.encode())).isTrue();
        assertThat(encoded.last().height()).isEqualTo(range.last().height());
        assertThat(encoded.sizeBytes()).isEqualTo(range.sizeBytes());
        if (range.sizeBytes() > softLimit) {
            assertThat(history.read(partition, first.height() - 1, 0)
                            .orElseThrow()
                            .last()
                            .height())
                    .isEqualTo(range.last().height());
        }
    }

    private void assertSequences(History history, long start, Random random) {
        var latest = new HashMap<PublisherId, Long>();
        for (Batch batch : batches) {
            for (Slice slice : batch.slices()) {
                SliceHeader header = slice.header();
                assertThat(history.heightOfSequence(
                                partition,
                                header.publisher(),
                                random.nextLong(header.firstSequence(), header.nextSequence())))
                        .isEqualTo(Optional.of(batch.height()).filter(height -> height > start));
                latest.put(header.publisher(), batch.height());
            }
        }
        Map<RowKey, SequenceState> sequences = sequencesAt(height());
        for (int number = 0; number <= JournalScript.PUBLISHERS; number++) {
            PublisherId publisher = SampleRecords.publisher(number);
            assertThat(history.heightOfLatest(partition, publisher))
                    .isEqualTo(Optional.ofNullable(latest.get(publisher)).filter(height -> height > start));
            assertThat(history.heightOfSequence(
                            partition,
                            publisher,
                            sequences
                                    .getOrDefault(publisher.rowKey(), SequenceState.NEW)
                                    .nextSequence()))
                    .isEmpty();
        }
    }

    private void assertTrimPoint(History history, Snapshot start) {
        long fromPeer = base == null ? 0 : base.trim().batch().header().height();
        long latest = batches.stream()
                .filter(batch -> batch.checkpoint() != null)
                .mapToLong(Batch::height)
                .reduce(fromPeer, Math::max);
        assertThat(history.checkpoint(partition)
                        .map(proof -> proof.batch().header().height())
                        .orElse(0L))
                .isEqualTo(latest);
        Optional<LogStart> found = history.logStart(partition);
        assertThat(found.isPresent()).isEqualTo(start.height() > 0);
        found.ifPresent(logStart -> {
            assertThat(logStart.snapshot()).isEqualTo(start);
            assertThat(logStart.history().root()).isEqualTo(start.historyRoot());
            assertThat(new SequenceTable(logStart.sequences()).root()).isEqualTo(start.sequencesRoot());
        });
    }
}
