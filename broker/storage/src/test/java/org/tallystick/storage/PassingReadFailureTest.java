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
    private long rightReadsOfFirstBlock = Long.MAX_VALUE;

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
        List<List<JournalRecord>> script = longJournal();
        for (int first = 0; first < 40; first += 5) {
            Store store = withKeptSegments(script);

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

    @ParameterizedTest
    @ValueSource(ints = {2, 4, Integer.MAX_VALUE})
    void aRebuildOfTheIndexKeepsEveryFile(int failures) throws IOException {
        List<List<JournalRecord>> script = longJournal();
        for (int first = 0; first < 60; first++) {
            withKeptSegments(script).close();
            testStore.index.clear();

            Store store = startedThrough(first, failures);

            assertThat(TestStore.scrubAll(store))
                    .as("damage, with failures from read %d", first)
                    .isEmpty();
            ModelStore.of(script).assertHistory(store, testStore.random);
        }
    }

    /** They may be the last copy of their batches, and only the directory is damaged. */
    @Test
    void aFileThatIsSetAsideKeepsItsSegments() throws IOException {
        withKeptSegments(longJournal()).close();
        String segment = testStore.files("history-").stream()
                .filter(file -> file.endsWith(".0"))
                .findFirst()
                .orElseThrow();
        String file = segment.substring(0, segment.length() - 2);
        testStore.disk.flipBit(file, testStore.disk.size(file) - 1);
        testStore.index.clear();

        start();

        assertThat(testStore.files("set-aside-")).contains("set-aside-" + file, "set-aside-" + segment);
    }

    /** A repair of the file system that damages a directory may well take a file too. */
    @Test
    void alsoThoseAfterOneThatIsMissing() throws IOException {
        withKeptSegments(longJournal()).close();
        String second = testStore.files("history-").stream()
                .filter(file -> file.endsWith(".1"))
                .findFirst()
                .orElseThrow();
        String file = second.substring(0, second.length() - 2);
        testStore.disk.delete(file + ".0");
        testStore.disk.flipBit(file, testStore.disk.size(file) - 1);
        testStore.index.clear();

        start();

        assertThat(testStore.files("set-aside-")).contains("set-aside-" + second);
    }

    /** A start deletes the segments that have no file. */
    @Test
    void alsoIfThePowerFailsMeanwhile() throws IOException {
        List<List<JournalRecord>> script = longJournal();
        boolean isCutShort = true;
        for (int steps = 0; isCutShort; steps++) {
            withKeptSegments(script).close();
            String file = testStore.files("history-").stream()
                    .filter(name -> name.endsWith(".0"))
                    .map(segment -> segment.substring(0, segment.length() - 2))
                    .findFirst()
                    .orElseThrow();
            List<String> all = testStore.files(file);
            testStore.disk.flipBit(file, testStore.disk.size(file) - 1);
            testStore.index.clear();

            testStore.testPower.cutAfter(steps);
            try {
                testStore.start();
                isCutShort = false;
            } catch (TestPower.Cut expected) {
                // The next start goes on from there.
            }
            testStore.testPower.restore();
            testStore.losePower();
            testStore.start();

            assertThat(testStore.files("set-aside-"))
                    .as("after a cut at step %d", steps)
                    .containsAll(all.stream().map(name -> "set-aside-" + name).toList());
        }
    }

    /** A bad cable or controller can also bring wrong bytes once, with no error. */
    @Test
    void aMoveDoesNotPutBytesThatWereMisreadInPlaceOfGoodOnes() throws IOException {
        List<List<JournalRecord>> script = new BatchSource().messages(1, 10);
        testStore.options = StoreOptions.TINY;
        testStore.run(script).close();
        String file = testStore.files("history-").getFirst();
        testStore.disk.flipBit(file, testStore.disk.size(file) - 1);
        Store store = start();

        // The scrub reads the block first, and then moves it because of the directory.
        rightReadsOfFirstBlock = 1;
        TestStore.scrubAll(store);

        assertThat(rightReadsOfFirstBlock).isNegative();
        assertThat(TestStore.scrubAll(store)).isEmpty();
        assertThat(testStore.files("history-")).doesNotContain(file);
        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    private static List<List<JournalRecord>> longJournal() {
        var batchSource = new BatchSource();
        var script = new ArrayList<List<JournalRecord>>();
        for (int i = 0; i < 100; i++) {
            script.add(batchSource.certified(List.of(batchSource.batch(7 + i % 2, 0, new byte[4 * Limits.KIB]))));
        }
        return script;
    }

    private Store withKeptSegments(List<List<JournalRecord>> script) {
        testStore = new TestStore(1);
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 64 * Limits.KIB);
        Store store = start();
        for (List<JournalRecord> records : script) {
            store.appendAndSync(records);
            testStore.runOnly("segments");
        }
        testStore.runBackground();
        assertThat(testStore.files("history-")).anyMatch(file -> file.endsWith(".0"));
        return store;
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
                    if (method.getName().equals("read")
                            && arguments[0].toString().startsWith("history-")
                            && arguments[1].equals(0L)
                            && rightReadsOfFirstBlock-- == 0) {
                        // The buffer keeps its zeros.
                        return null;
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
