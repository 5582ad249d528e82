package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.cold.CertifiedLog.PARTITION;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;

/** What must hold over every kind of object store. */
abstract class ColdHistoryContract {
    private static final int SEGMENT_BYTES = 256 * Limits.KIB;
    private static final long LATER_MILLIS = SegmentUploader.TINY_WAIT_MILLIS;

    CertifiedLog log;
    ObjectStore objects;
    private ColdLog cold;

    abstract ObjectStore emptyStore(Path scratch) throws IOException;

    @BeforeEach
    void begin(@TempDir Path folder) throws IOException {
        log = new CertifiedLog(folder.resolve("data"));
        objects = emptyStore(folder);
        cold = new ColdLog(objects, log, 0);
    }

    @AfterEach
    void end() {
        log.close();
    }

    @Test
    void everyBatchComesBackByteForByteFromAnyHeightAndIsFoundByItsOffset() throws IOException {
        log.publish(450, 1000);
        log.checkpoint(Retention.DEFAULT);
        log.publish(450, 1000);

        assertThat(uploadAll(cold, log.genesis)).isEqualTo(log.head());

        assertThat(keys()).hasSizeGreaterThan(3);
        assertThatAllIsReadAfter(0);
        for (int height = 1; height <= log.batches.size(); height += 49) {
            Batch batch = log.batches.get(height - 1);
            assertThat(cold.read(PARTITION, height - 1).first().hash()).isEqualTo(batch.hash());
            assertThat(cold.heightOfOffset(PARTITION, batch.firstOffset(), 0, log.batches.size()))
                    .isEqualTo(height);
        }
    }

    @Test
    void aSegmentThatIsNotFullWaitsAndATinyOneWaitsLonger() throws IOException {
        var uploader = new SegmentUploader(log.store, cold, ColdSegment.USUAL_BYTES);
        log.publish(10, 1000);
        long later = log.clockMillis + SegmentUploader.USUAL_WAIT_MILLIS;
        assertThat(uploader.step(log.genesis, later)).isEqualTo(log.genesis);

        log.publish(300, 1000);

        assertThat(uploader.step(log.genesis, log.clockMillis)).isEqualTo(log.genesis);
        assertThat(uploader.step(log.genesis, later)).isEqualTo(log.head());
    }

    @Test
    void anUploadThatTheStoreDropsOrAltersDoesNotCount() throws IOException {
        log.publish(100, 1000);
        List<UnaryOperator<byte[]>> faults = List.of(_ -> new byte[0], bytes -> {
            bytes[bytes.length / 2] ^= 1;
            return bytes;
        });

        for (UnaryOperator<byte[]> fault : faults) {
            var faulty = (ObjectStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals("put")) {
                            arguments[1] = fault.apply((byte[]) arguments[1]);
                        }
                        return method.invoke(objects, arguments);
                    });
            assertThatThrownBy(() -> uploadAll(new ColdLog(faulty, log, 0), log.genesis))
                    .hasMessageContaining("damaged or forged");
        }

        assertThat(uploadAll(cold, log.genesis)).isEqualTo(log.head());
        assertThatAllIsReadAfter(0);
    }

    @Test
    void anObjectUnderAnothersNameOrWithTooFewSignaturesIsRefusedAndAGoodCopyIsFoundBesideIt() throws IOException {
        log.publish(400, 1000);
        uploadAll(cold, log.genesis);
        List<String> keys = keys();
        Batch first = log.batches.getFirst();
        var forged =
                new ColdSegment(log.genesis, List.of(new CertifiedRange(List.of(first), log.certificateOf(first, 2))));
        objects.put(forged.name().key(), forged.encode());
        objects.put(SegmentName.folderOf(PARTITION) + "0000000000000005-notes", new byte[1]);
        assertThat(cold.read(PARTITION, 0).batches()).hasSizeGreaterThan(1);

        objects.put(keys.getFirst(), objects.get(keys.getLast(), Limits.MIB).orElseThrow());

        assertThatThrownBy(() -> cold.read(PARTITION, 0)).hasMessageContaining("not what its name says");
    }

    @Test
    void aLostObjectIsReportedAsAGapAndIsUploadedAgain() throws IOException {
        log.publish(900, 1000);
        long end = uploadAll(cold, log.genesis).height();
        assertThat(cold.gaps(PARTITION, 0, end)).isEmpty();
        SegmentName lost = SegmentName.parse(keys().get(1)).orElseThrow();

        objects.delete(lost.key());

        assertThat(cold.gaps(PARTITION, 0, end))
                .containsExactly(new ColdLog.Gap(lost.afterHeight(), lost.lastHeight()));
        assertThatThrownBy(() -> cold.read(PARTITION, lost.afterHeight())).hasMessageContaining("lacks height");
        uploadAll(cold, log.batches.get((int) lost.afterHeight() - 10).head());
        assertThat(cold.gaps(PARTITION, 0, end)).isEmpty();
        assertThatAllIsReadAfter(0);
    }

    @Test
    void onlySegmentsWhollyBelowTheTrimPointGoAndUploadsGoOnFromThere() throws IOException {
        var bySize = new Retention(Retention.UNLIMITED, 300_000);
        log.publish(250, 1000);
        ChainHead safe = uploadAll(cold, log.genesis);
        for (int i = 0; i < 3; i++) {
            log.publish(300, 1000);
            log.checkpoint(bySize);
        }
        long trimmed = log.store.startHeight(PARTITION);
        assertThat(trimmed).isGreaterThan(safe.height());
        int expired = keys().size();

        assertThat(uploadAll(cold, safe)).isEqualTo(log.head());
        assertThat(cold.expire(PARTITION, trimmed + 1)).isEqualTo(expired);

        assertThatAllIsReadAfter(trimmed);
    }

    @Test
    void anObjectThatIsTooLongIsNotReadAndAMissingOneIsEmpty() throws IOException {
        objects.put("a/b", new byte[11]);

        assertThatThrownBy(() -> objects.get("a/b", 10)).hasMessageContaining("longer than");
        assertThat(objects.get("a/c", 10)).isEmpty();
        assertThat(objects.list("b/", "b/", 10)).isEmpty();
    }

    private ChainHead uploadAll(ColdLog into, ChainHead from) throws IOException {
        var uploader = new SegmentUploader(log.store, into, SEGMENT_BYTES);
        ChainHead safe = from;
        for (ChainHead next; !(next = uploader.step(safe, log.clockMillis + LATER_MILLIS)).equals(safe); ) {
            safe = next;
        }
        return safe;
    }

    private void assertThatAllIsReadAfter(long height) throws IOException {
        for (long reached = height; reached < log.batches.size(); ) {
            for (Batch batch : cold.read(PARTITION, reached).batches()) {
                assertThat(batch.encode())
                        .isEqualTo(log.batches.get((int) reached++).encode());
            }
        }
    }

    private List<String> keys() throws IOException {
        return objects.list(SegmentName.folderOf(PARTITION), SegmentName.folderOf(PARTITION), 1000);
    }
}
