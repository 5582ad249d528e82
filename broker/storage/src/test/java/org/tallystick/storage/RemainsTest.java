package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.SoundStart;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.history.Remains;

/** Whatever part of a block rots, each batch that is untouched can still be got out of it. */
class RemainsTest {
    private static final int PARTITION = 7;

    private final TestStore testStore = new TestStore(1);
    private final BatchSource source = new BatchSource();
    private final List<Batch> logged = new ArrayList<>();

    @Test
    void alsoIfItsLengthsOrItsCertificateRot() throws IOException {
        Store store = withOneBlock();
        List<BatchLocation> places = LongStream.rangeClosed(1, logged.size())
                .mapToObj(height -> store.locate(PARTITION, height).orElseThrow())
                .toList();
        String file = places.getFirst().file();

        for (long at = 0; at < places.getLast().position() + places.getLast().length() + 200; at++) {
            long rotten = at;
            testStore.disk.flipBit(file, rotten);
            assertThat(missingFrom(store)).as("missing with rot at byte %d", at).allMatch(height -> {
                BatchLocation place = places.get(height.intValue() - 1);
                return rotten >= place.position() && rotten < place.position() + place.length();
            });
            testStore.disk.flipBit(file, rotten);
        }
    }

    /** KB-4. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theBatchesBeforeTheRotComeWithTheHeadersThatLeadToTheCertificate(int sound) throws IOException {
        Store store = withOneBlock();
        CertifiedRange whole = store.read(PARTITION, 0, 1).orElseThrow();

        rot(store, sound + 1);
        SoundStart start = store.soundStart(PARTITION, 0).orElseThrow();
        assertThat(start.batches()).hasSize(sound);
        assertThat(start.last()).isEqualTo(CertifiedHeader.of(whole, sound - 1));
        assertThat(store.soundStart(PARTITION, sound)).isEmpty();
    }

    @Test
    void alsoIfItHasBeenMovedSince() throws IOException {
        Store store = withOneBlock();
        String file = rot(store, 2);
        testStore.disk.flipBit(file, testStore.disk.size(file) - 1);

        assertThat(TestStore.scrubAll(store)).isNotEmpty();

        assertThat(testStore.files("history-")).doesNotContain(file);
        assertThat(missingFrom(store)).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfItLayInKeptSegments(boolean isMoved) throws IOException {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 64 * Limits.KIB);
        Store store = testStore.start();
        for (int i = 0; i < 25; i++) {
            List<Batch> three = Stream.generate(() -> source.batch(PARTITION, 0, new byte[4 * Limits.KIB]))
                    .limit(3)
                    .toList();
            logged.addAll(three);
            store.appendAndSync(
                    three.stream().<JournalRecord>map(JournalRecord.Held::new).toList());
            store.appendAndSync(source.certified(List.of(three.getLast())));
            store.appendAndSync(source.certified(List.of(source.batch(PARTITION + 1, 0, new byte[4 * Limits.KIB]))));
            testStore.runOnly("segments");
        }
        testStore.runBackground();
        assertThat(store.read(PARTITION, 0, 1).orElseThrow().batches()).hasSizeGreaterThan(2);
        String segment = rot(store, 2);
        assertThat(segment).matches("history-[0-9]+\\.[0-9]+");
        assertThat(store.soundStart(PARTITION, 0).orElseThrow().batches())
                .map(Batch::hash)
                .containsExactly(logged.getFirst().hash());

        for (int second = 0; isMoved && second < 10; second++) {
            store.diskSpace(1000);
            testStore.runBackground();
        }

        assertThat(testStore.disk.exists(segment)).isEqualTo(!isMoved);
        assertThat(missingFrom(store)).containsExactly(2L);
    }

    private Store withOneBlock() {
        testStore.options = StoreOptions.DEFAULT.with(KeepPolicy.NEVER);
        try (Store store = testStore.start()) {
            for (int i = 0; i < 3; i++) {
                log(store, 20);
            }
        }
        Store store = testStore.start();
        assertThat(store.read(PARTITION, 0, 1).orElseThrow().batches()).hasSize(3);
        return store;
    }

    private void log(Store store, int bytes) {
        logged.add(source.batch(PARTITION, 0, new byte[bytes]));
        store.appendAndSync(source.certified(List.of(logged.getLast())));
    }

    private String rot(Store store, long height) throws IOException {
        BatchLocation place = store.locate(PARTITION, height).orElseThrow();
        testStore.disk.flipBit(place.file(), place.position() + place.length() - 1);
        return place.file();
    }

    private List<Long> missingFrom(Store store) throws IOException {
        Remains remains = store.localLog().remainsOf(PARTITION);
        var missing = new ArrayList<Long>();
        for (Batch batch : logged) {
            if (remains.fragmentsAt(batch.height()).stream()
                    .flatMap(fragment -> fragment.slices().stream())
                    .noneMatch(batch.slice(0)::isSameAs)) {
                missing.add(batch.height());
            }
        }
        return missing;
    }
}
