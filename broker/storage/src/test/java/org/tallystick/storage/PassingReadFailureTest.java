package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.StorageException;

/** A device that fails every read for a moment, as when its cable or path drops out, has lost nothing. Nor may the store. */
class PassingReadFailureTest {
    private TestStore testStore = new TestStore(1);
    private long reads;
    private long failsFrom = Long.MAX_VALUE;
    private long failsFor;

    /** P7: a last frame that is cut off as torn takes its votes along, and nothing says so. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void aStartNeverForgetsAVoteWithoutKnowingIt(int failures) {
        List<List<JournalRecord>> script = new BatchSource().messages(1, 4);
        for (int first = 0; first < 40; first++) {
            testStore = new TestStore(1);
            testStore.options = StoreOptions.TINY;
            testStore.run(script);

            Store store = startedThrough(first, failures);

            assertThat(store.height(1) == 4 || store.recovered().hasAmnesia())
                    .as("it has the last frame or knows of the loss, with failures from read %d", first)
                    .isTrue();
        }
    }

    /** The longest failure lasts until the device has taken a write. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8, Integer.MAX_VALUE})
    void norDoesItLoseAnything(int failures) {
        List<List<JournalRecord>> script = new BatchSource().messages(1, 23);
        for (int first = 0; first < 40; first++) {
            testStore = new TestStore(1);
            testStore.run(script);

            Store store = startedThrough(first, failures);

            var recovered = store.recovered();
            assertThat(recovered.hasAmnesia())
                    .as("amnesia, with failures from read %d", first)
                    .isFalse();
            ModelStore.of(script).assertRecovered(recovered);
            ModelStore.of(script).assertHistory(store, testStore.random);
        }
    }

    @Test
    void anArchivePassKeepsWhatItCouldNotReadAtFirst() {
        testStore.options = StoreOptions.TINY;
        List<List<JournalRecord>> script = new BatchSource().messages(1, 20);
        Store store = start();
        script.forEach(store::appendAndSync);

        fail(0, 2);
        store.close();

        assertThat(reads).isGreaterThan(2);
        assertThat(TestStore.scrubAll(start())).isEmpty();
        ModelStore.of(script).assertHistory(start(), testStore.random);
    }

    @Test
    void soDoesAMove() throws IOException {
        var batchSource = new BatchSource();
        var script = new ArrayList<List<JournalRecord>>();
        for (int i = 0; i < 100; i++) {
            script.add(batchSource.certified(List.of(batchSource.batch(7 + i % 2, 0, new byte[4 * Limits.KIB]))));
        }
        for (int first = 0; first < 40; first += 5) {
            testStore = new TestStore(1);
            testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 64 * Limits.KIB);
            Store store = start();
            for (List<JournalRecord> records : script) {
                store.appendAndSync(records);
                testStore.runOnly("segments");
            }
            testStore.runBackground();
            assertThat(testStore.files("history-")).anyMatch(file -> file.endsWith(".0"));

            fail(first, 4);
            for (int second = 0; second < 10; second++) {
                store.diskSpace(1000);
                testStore.runBackground();
            }

            assertThat(testStore.files("history-")).allMatch(file -> file.matches("history-[0-9]+"));
            assertThat(TestStore.scrubAll(store)).isEmpty();
            ModelStore.of(script).assertHistory(store, testStore.random);
        }
    }

    /** It may refuse to start while the device fails, and is then started again. */
    private Store startedThrough(int first, int failures) {
        fail(first, failures);
        try {
            return start();
        } catch (StorageException refused) {
            return testStore.start();
        } finally {
            failsFor = 0;
        }
    }

    private void fail(long first, long failures) {
        reads = 0;
        failsFrom = first;
        failsFor = failures;
    }

    private Store start() {
        var device = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (self, method, arguments) -> {
                    if (method.getName().equals("read") && reads++ >= failsFrom && failsFor-- > 0) {
                        throw new IOException("Input/output error");
                    }
                    if (method.getName().equals("syncFolder") && reads > failsFrom) {
                        failsFor = 0;
                    }
                    try {
                        return method.getName().equals("openBulkReader")
                                ? (Disk.Reader) ((Disk) self)::read
                                : method.invoke(testStore.disk, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
        testStore.background.clear();
        return Store.open(
                device,
                testStore.index,
                SampleRecords.SEAT,
                testStore.options,
                testStore.background::add,
                testStore.random,
                testStore.notes::add);
    }
}
