package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.history.SetAside;

/** A start after damage goes back to an earlier state, but destroys no intact batch (P1). */
class SetAsideTest {
    private static final int PARTITION = 7;

    private final TestStore testStore = new TestStore(1);
    private final BatchSource source = new BatchSource();
    private final List<Digest> logged = new ArrayList<>();

    @Test
    void allBehindARottenFrameIsFoundAlsoAfterFurtherRot() throws IOException {
        testStore.options = new StoreOptions(512, 16 * Limits.KIB, 0, Limits.MIB).with(KeepPolicy.NEVER);
        Store store = testStore.start();
        log(store, 20);

        rot(store.locate(PARTITION, 4).orElseThrow());
        store = restart();
        source.messages(PARTITION + 1, 20).forEach(store::appendAndSync);
        rot(store.locate(PARTITION + 1, 1).orElseThrow());
        store = restart();

        assertThat(store.height(PARTITION)).isEqualTo(3);
        assertThat(certifiedIn(store, 5)).isEqualTo(logged.subList(4, 20));
        assertThat(setAsideIn(store).end().leaf().height()).isEqualTo(20);
        assertThat(setAsideIn(store).lock()).isEmpty();
    }

    @Test
    void soIsALastBatchThatIsOnlyLocked() throws IOException {
        testStore.options = StoreOptions.DEFAULT;
        Store store = testStore.start();
        log(store, 3);
        Batch locked = source.batch(PARTITION, 0, new byte[1]);
        List<JournalRecord> records = source.certified(List.of(locked));
        store.appendAndSync(records.subList(0, records.size() - 1));

        rot(store.locate(PARTITION, 2).orElseThrow());

        assertThat(setAsideIn(restart()).lock().orElseThrow().batches())
                .map(Batch::hash)
                .containsExactly(locked.hash());
    }

    @Test
    void soIsAllThatOnlyARottenStateFileKnewOf() throws IOException {
        testStore.options = new StoreOptions(512, 4 * Limits.KIB, 0, 16 * Limits.KIB).with(KeepPolicy.NEVER);
        log(testStore.start(), 100);

        testStore.disk.flipBit(testStore.files("state-").getLast(), 70);
        Store store = restart();

        int kept = (int) store.height(PARTITION);
        assertThat(testStore.files("set-aside-history-")).isNotEmpty();
        assertThat(certifiedIn(store, kept + 1)).isNotEmpty().isEqualTo(logged.subList(kept, 100));
    }

    private void log(Store store, int count) {
        for (int i = 0; i < count; i++) {
            Batch batch = source.batch(PARTITION, 0, new byte[500]);
            logged.add(batch.hash());
            store.appendAndSync(source.certified(List.of(batch)));
            testStore.runBackground();
        }
    }

    private void rot(BatchLocation place) throws IOException {
        testStore.disk.flipBit(place.file(), place.position() + place.length() - 1);
    }

    private Store restart() {
        testStore.losePower();
        return testStore.start();
    }

    private static SetAside setAsideIn(Store store) throws IOException {
        return Objects.requireNonNull(store.setAside(List::of, _ -> true).get(PARTITION));
    }

    private static List<Digest> certifiedIn(Store store, long fromHeight) throws IOException {
        SetAside found = setAsideIn(store);
        var batches = new ArrayList<Batch>();
        for (Optional<CertifiedRange> next = found.rangeWith(fromHeight);
                next.isPresent();
                next = found.rangeWith(fromHeight + batches.size())) {
            batches.addAll(next.get().batches());
        }
        return batches.stream().map(Batch::hash).toList();
    }
}
