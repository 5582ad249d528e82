package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.cold.PeersLog.PARTITION;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.consensus.durable.CertifiedBatch;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;

/** What must hold over every kind of object store. */
abstract class ColdHistoryContract {
    static final long UPLOAD_MILLIS = 2 * ColdNode.SETTINGS.uploadMillis();
    static final long KEEP_MILLIS = ColdNode.SETTINGS.keepMillis();

    Path folder;
    PeersLog log;
    FaultyObjects objects;
    ColdNode node;

    abstract ObjectStore emptyStore(Path scratch) throws IOException;

    @BeforeEach
    void begin(@TempDir Path scratch) throws IOException {
        folder = scratch;
        log = new PeersLog(folder.resolve("peer"));
        objects = new FaultyObjects(emptyStore(folder));
        node = new ColdNode(folder.resolve("data"), log, objects, ColdNode.SEAL);
    }

    @AfterEach
    void end() {
        node.close();
        log.close();
        objects.close();
    }

    @Test
    void historyLeavesTheDiskOnlyOnceItIsOldAndEveryQuestionIsAnsweredAsBefore() throws IOException {
        grow(4, Retention.DEFAULT);
        assertThat(objects.segments()).hasSizeGreaterThan(4);
        assertThat(node.firstOnDisk()).isEqualTo(1);

        goCold();

        assertThatAllIsAnsweredAsByThePeer();
        assertThat(node.warnings).isEmpty();
        List<String> segments = objects.segments();
        restartOn("data", ColdNode.SEAL);
        node.pass(KEEP_MILLIS);
        assertThat(objects.segments()).as("a restart uploads nothing again").isEqualTo(segments);
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void aStoreThatAltersWhatItIsGivenCostsNothingAndIsWrittenAnewOnceItIsMended() {
        objects.spoilsUploads = true;
        grow(3, Retention.DEFAULT);

        node.pass(KEEP_MILLIS);

        assertThat(node.firstOnDisk()).isEqualTo(1);
        assertThat(node.cold().counters().releasedBytes.sum()).isZero();
        assertThat(node.cold().counters().faults.sum()).isPositive();
        objects.spoilsUploads = false;
        goCold();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void anOutageKeepsHistoryOnTheDiskAndIsNotTakenForALoss() {
        grow(3, Retention.DEFAULT);
        goCold();
        long cold = log.head().height();

        objects.isDown = true;
        grow(3, Retention.DEFAULT);
        node.pass(KEEP_MILLIS);

        assertThat(node.firstOnDisk()).isLessThanOrEqualTo(cold + 1);
        assertThatThrownBy(() -> node.store.read(PARTITION, 0, 1))
                .hasMessageContaining("it is down")
                .matches(e -> e instanceof DamagedHistoryException failure && failure.isOutage());
        assertThat(node.store.damage()).isEmpty();
        assertThat(node.store.checkpoint(PARTITION)).isPresent();
        assertThat(node.cold().counters().failures.sum()).isPositive();
        objects.isDown = false;
        goCold();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void whatTheStoreLosesCutsOrAltersIsRefilledFromAPeerWithoutAnyReader() throws IOException {
        grow(5, Retention.DEFAULT);
        goCold();
        List<String> segments = objects.segments();
        objects.delete(segments.get(0));
        objects.delete(segments.get(1));
        objects.put(segments.get(3), Arrays.copyOf(objects.whole(segments.get(3)), 100));
        objects.put(segments.get(4), objects.whole(segments.get(5)));
        byte[] withAnAlteredStart = objects.whole(segments.get(6));
        withAnAlteredStart[FaultyObjects.nameOf(segments.get(6)).orElseThrow().directoryBytes() + 200] ^= 1;
        objects.put(segments.get(6), withAnAlteredStart);

        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));

        assertThat(node.cold().counters().faults.sum()).isPositive();
        rebuild();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void anObjectThatOnlyGivesErrorsIsWrittenAnew() {
        grow(3, Retention.DEFAULT);
        goCold();
        objects.unreadable.add(objects.segments().get(1));

        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));

        assertThat(node.cold().counters().faults.sum()).isPositive();
        assertThatAllIsAnsweredAsByThePeer();
    }

    /** OUT-19. */
    @Test
    void segmentsThatAreThrottledWhileTheRestIsServedAreNotDamaged() {
        grow(3, Retention.DEFAULT);
        goCold();
        objects.throttled.addAll(objects.segments());

        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));

        assertThat(node.cold().counters().failures.sum()).isPositive();
        assertThat(node.cold().counters().faults.sum()).isZero();
        objects.throttled.clear();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void whatIsOnTheDiskIsFoundWithoutTheStore() {
        grow(4, Retention.DEFAULT);
        goCold();
        log.publish(200, 1000);
        node.follow();
        objects.isDown = true;

        for (Batch batch : log.batches.subList(log.batches.size() - 200, log.batches.size())) {
            assertThat(node.store.heightOfOffset(PARTITION, batch.firstOffset()))
                    .contains(batch.height());
            assertThatBothAnswer(history -> history.heightOfTime(PARTITION, batch.timeMillis()));
        }
    }

    @Test
    void anEmptyDiskTakesTheLogUpAtItsLastCheckpoint() throws IOException {
        grow(4, new Retention(Retention.UNLIMITED, 1_500_000));

        rebuild();

        assertThat(node.store.startHeight(PARTITION)).isPositive();
        assertThat(node.firstOnDisk()).isEqualTo(log.head().height());
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void onlySegmentsWhollyBelowTheTrimPointAreDeleted() {
        grow(6, new Retention(Retention.UNLIMITED, 1_500_000));

        goCold();

        long trimmed = log.store.startHeight(PARTITION);
        assertThat(node.cold().counters().expiredSegments.sum()).isPositive();
        assertThat(objects.segments())
                .allMatch(key -> FaultyObjects.nameOf(key).orElseThrow().lastHeight() > trimmed);
        assertThatAllIsAnsweredAsByThePeer();
        assertThat(node.warnings).isEmpty();
    }

    @Test
    void aProbeLeavesNothingAndAPartIsCutAtItsObjectsEnd() throws IOException {
        new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS).probe(log.seat());
        assertThat(objects.keys).isEmpty();

        objects.put("a/b", new byte[] {1, 2, 3});

        assertThat(objects.get("a/b", 1, 10).orElseThrow()).containsExactly(2, 3);
        assertThat(objects.get("a/b", 5, 10).orElseThrow()).isEmpty();
        assertThat(objects.get("a/c", 0, 10)).isEmpty();
        assertThat(objects.list("b/", "b/", 10)).isEmpty();

        objects.put("a/d/e", new byte[1]);
        assertThat(objects.folders("a/", 10)).containsExactly("d");
    }

    /** Each stretch is two full segments or so, and a checkpoint. */
    void grow(int stretches, Retention retention) {
        for (int i = 0; i < stretches; i++) {
            log.publish(450, 1000);
            node.follow();
            node.pass(UPLOAD_MILLIS);
            log.checkpoint(retention);
            node.follow();
            node.pass(UPLOAD_MILLIS);
        }
    }

    void goCold() {
        node.pass(2 * KEEP_MILLIS);
        assertThat(node.firstOnDisk()).isGreaterThan(log.head().height() - 450);
    }

    void restartOn(String data, Seal seal) throws IOException {
        node.close();
        node = new ColdNode(folder.resolve(data), log, objects, seal);
    }

    void rebuild() throws IOException {
        restartOn("empty", ColdNode.SEAL);
        ResumePoint point = Objects.requireNonNull(node.resumePoint());
        int height = (int) point.head().height();
        LogSummary replayed = LogSummary.empty(log.genesis);
        log.batches.subList(0, height).forEach(replayed::add);
        assertThat(point.summary()).isEqualTo(replayed);
        assertThat(point.isProvenBy(log.batches.get(height))).isTrue();
        node.store.appendAndSync(List.of(new JournalRecord.Resumed(point)));
        node.follow();
    }

    void assertThatAllIsAnsweredAsByThePeer() {
        long start = log.store.startHeight(PARTITION);
        long head = log.head().height();
        for (long reached = start; reached < head; ) {
            for (Batch batch :
                    node.store.read(PARTITION, reached, 300_000).orElseThrow().batches()) {
                assertThat(batch.encode())
                        .isEqualTo(log.batches.get((int) reached++).encode());
            }
        }
        assertThatBothAnswer(history -> history.logStart(PARTITION));
        for (long step = start + 1; step <= head; step += 173) {
            long height = step;
            Batch batch = log.batches.get((int) height - 1);
            assertThatBothAnswer(history -> history.readBatch(PARTITION, height).map(CertifiedBatch::batch));
            assertThatBothAnswer(history -> history.heightOfOffset(PARTITION, batch.firstOffset()));
            assertThatBothAnswer(history -> history.heightOfTime(PARTITION, batch.timeMillis()));
            assertThatBothAnswer(history -> history.heightOfCheckpoint(PARTITION, batch.timeMillis()));
            assertThatBothAnswer(history -> history.sequencesBefore(PARTITION, height));
            assertThatBothAnswer(history -> history.proveHistory(PARTITION, height, head));
            for (Slice slice : batch.slices()) {
                assertThatBothAnswer(
                        history -> history.heightOfSequence(PARTITION, slice.publisher(), slice.firstSequence()));
                assertThatBothAnswer(history -> history.heightOfLatest(PARTITION, slice.publisher()));
            }
        }
    }

    private void assertThatBothAnswer(Function<History, Optional<?>> question) {
        Function<History, Optional<String>> text = history -> question.apply(history)
                .map(answer -> answer instanceof Encodable bytes
                        ? HexFormat.of().formatHex(bytes.encode())
                        : answer.toString());
        assertThat(text.apply(node.store)).isEqualTo(text.apply(log.store));
    }
}
