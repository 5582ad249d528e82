package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.Segments;

/**
 * What storage.md says of a damaged file holds however the damage shows: as wrong bytes, or as a read that fails. Each test runs
 * with both, so the flipped bit is the control.
 */
class UnreadableSectorTest {
    enum Rot {
        FLIPPED_BIT,
        FAILING_READ
    }

    private final TestStore testStore = new TestStore(1);
    private final BadSectorDisk disk = new BadSectorDisk(testStore.disk);

    @ParameterizedTest
    @EnumSource
    void rotInHistoryThatWaitsToBeSortedDoesNotStopTheNode(Rot rot) throws IOException {
        testStore.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
        var batchSource = new BatchSource();
        List<List<JournalRecord>> script = IntStream.range(0, 500)
                .mapToObj(i -> batchSource.certified(List.of(batchSource.batch(7 + i % 2, 0, new byte[4096]))))
                .toList();
        // Syncs are slow for a while, so the batches stay where they are.
        testStore.disk.isStrained = true;
        Store store = start();
        passSeconds(store, 1);
        append(store, script);
        BatchLocation place = store.locate(7, 50).orElseThrow();
        assertThat(place.file()).matches("history-[0-9]+\\.[0-9]");
        spoil(rot, place.file(), place.position() + 2000);
        mend(store, script);

        testStore.disk.isStrained = false;

        assertThat(failuresInThreeStarts(running -> passSeconds(running, 60))).isEmpty();
        ModelStore.of(script).assertHistory(start(), testStore.random);
    }

    @ParameterizedTest
    @EnumSource
    void rotInWhatRemainsOfAnExpiredFileDoesNotStopTheNode(Rot rot) throws IOException {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 4 * Limits.MIB);
        var batchSource = new BatchSource(_ -> new Retention(Retention.UNLIMITED, 100 * Limits.KIB));
        var script = new ArrayList<>(List.of(batchSource.createTopics(1, 2)));
        // A quiet partition shares a file with a busy one, whose batches there will be trimmed.
        script.addAll(batchSource.messages(2, 10));
        script.addAll(busy(batchSource, 80));
        Store first = start();
        append(first, script);
        first.close();
        Store store = start();
        BatchLocation place = store.locate(2, 5).orElseThrow();
        spoil(rot, place.file(), place.position());
        mend(store, script);

        List<List<JournalRecord>> later = busy(batchSource, 200);
        later.forEach(store::appendAndSync);
        script.addAll(later);

        assertThat(failuresInThreeStarts(running -> passSeconds(running, 5))).isEmpty();
        ModelStore.of(script).assertHistory(start(), testStore.random);
    }

    @ParameterizedTest
    @EnumSource
    void rotInADirectoryDoesNotStopARebuildOfTheIndex(Rot rot) throws IOException {
        testStore.run(new BatchSource().messages(1, 30)).close();
        String file = testStore.files("history-").getFirst();
        spoil(rot, file, testStore.disk.size(file) - 1);
        testStore.index.clear();

        assertThat(TestStore.scrubAll(start())).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void withRotInTheNewestStateFileTheNodeStartsFromTheOlder(Rot rot) throws IOException {
        List<List<JournalRecord>> script = JournalScript.of(3, 40);
        testStore.run(script.subList(0, 39)).close();
        testStore.run(script.subList(39, 40)).close();
        spoil(rot, testStore.files("state-").getLast(), 70);

        ModelStore.of(script).assertRecovered(start().recovered());
    }

    @ParameterizedTest
    @EnumSource
    void withRotInTheJournalTheNodeKeepsWhatCameBefore(Rot rot) throws IOException {
        testStore.options = StoreOptions.TINY;
        BatchLocation third =
                testStore.run(new BatchSource().messages(1, 4)).locate(1, 3).orElseThrow();
        spoil(rot, third.file(), third.position() + 600);

        Store store = start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void rotBeyondTheEndOfTheJournalCostsNothing(Rot rot) throws IOException {
        testStore.options = StoreOptions.TINY;
        testStore.run(new BatchSource().messages(1, 2));
        spoil(rot, Segments.name(0), testStore.disk.size(Segments.name(0)) - 1);

        Store store = start();

        assertThat(store.recovered().hasAmnesia()).isFalse();
        assertThat(store.height(1)).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void theStampSurvivesRotInOneCopy(Rot rot) throws IOException {
        testStore.run(new BatchSource().messages(1, 1));
        spoil(rot, FolderStamp.FILE, 4096 + 50);

        assertThat(start().height(1)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void rotInTheJournalDoesNotStopAnArchivePass(Rot rot) throws IOException {
        testStore.options = StoreOptions.TINY;
        List<List<JournalRecord>> script = new BatchSource().messages(1, 100);
        Store store = start();
        append(store, script.subList(0, 4));
        BatchLocation third = store.locate(1, 3).orElseThrow();
        spoil(rot, third.file(), third.position() + 150);

        append(store, script.subList(4, 100));

        mend(store, script);
        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    /** A vote that was sent may be in it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void aLastFrameThatCannotBeReadIsNotTakenForATornOne(int offset) throws IOException {
        testStore.options = StoreOptions.TINY;
        BatchLocation last =
                testStore.run(new BatchSource().messages(1, 4)).locate(1, 4).orElseThrow();
        spoil(Rot.FAILING_READ, last.file(), last.position() + offset);

        Store store = start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(3);
    }

    /** It may hide a frame, so it costs the votes. The start cuts it off, so it does that only once. */
    @Test
    void aBadSectorRightBehindTheLastFrameBringsAmnesiaOnce() throws IOException {
        testStore.options = StoreOptions.TINY;
        List<List<JournalRecord>> script = new BatchSource().messages(1, 3);
        long position = testStore.run(script).locate(1, 3).orElseThrow().position();
        spoil(Rot.FAILING_READ, Segments.name(0), position - position % Disk.SECTOR_BYTES);
        Store store = start();
        assertThat(store.recovered().hasAmnesia()).isTrue();
        store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));

        for (int start = 0; start < 3; start++) {
            assertThat(start().recovered().hasAmnesia()).isFalse();
        }
    }

    @Test
    void aFailureThatPassesCostsNeitherVotesNorHistory() {
        List<List<JournalRecord>> script = JournalScript.of(3, 40);
        testStore.run(script);
        var reads = new AtomicInteger();

        // Descriptors have run out, from some read on.
        for (int good = 0; good < 8; good++) {
            reads.set(-good);
            assertThatThrownBy(() -> startOn(failingReads(
                            () -> reads.getAndIncrement() >= 0,
                            new FileSystemException("file", null, "Too many open files"))))
                    .isInstanceOf(StorageException.class);
        }
        // Every read fails the first time.
        Store store =
                startOn(failingReads(() -> reads.getAndIncrement() % 2 == 0, new IOException("Input/output error")));

        ModelStore.of(script).assertRecovered(store.recovered());
        ModelStore.of(script).assertHistory(store, testStore.random);
        assertThat(testStore.notes).isEmpty();
    }

    private Disk failingReads(BooleanSupplier isFailing, IOException failure) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("read") && isFailing.getAsBoolean()) {
                        throw failure;
                    }
                    try {
                        return method.invoke(testStore.disk, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
    }

    private void spoil(Rot rot, String file, long position) throws IOException {
        if (rot == Rot.FLIPPED_BIT) {
            testStore.disk.flipBit(file, position);
        } else {
            disk.spoil(file, position);
        }
    }

    /** The scrub finds the damage, and a peer supplies a good copy. Nothing is then missing. */
    private void mend(Store store, List<List<JournalRecord>> script) {
        Store peer = new TestStore(2).run(script);
        assertThat(TestStore.scrubAll(store)).isNotEmpty();
        for (int round = 0; round < 50 && !store.damage().isEmpty(); round++) {
            Height after = store.damage().getFirst();
            store.repair(
                    peer.read(after.partition(), after.height(), Limits.MIB).orElseThrow(), null);
        }
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    private interface Run {
        void on(Store store);
    }

    /** The operator does as the error says, and starts the node again. */
    private List<String> failuresInThreeStarts(Run run) {
        var failures = new ArrayList<String>();
        for (int start = 1; start <= 3; start++) {
            try {
                run.on(start());
            } catch (RuntimeException e) {
                failures.add("start " + start + ": " + e.getCause());
            }
        }
        return failures;
    }

    private static List<List<JournalRecord>> busy(BatchSource batchSource, int count) {
        var script = new ArrayList<List<JournalRecord>>();
        for (int i = 0; i < count; i++) {
            var batches = new ArrayList<Batch>();
            batchSource.checkpointIfDue(1).ifPresent(batches::add);
            batches.add(batchSource.batch(1, 0, new byte[1024]));
            script.add(batchSource.certified(batches));
        }
        return script;
    }

    private Store start() {
        return startOn(disk);
    }

    private Store startOn(Disk device) {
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

    private void append(Store store, List<List<JournalRecord>> script) {
        for (List<JournalRecord> records : script) {
            store.appendAndSync(records);
            testStore.runBackground();
        }
    }

    private void passSeconds(Store store, int seconds) {
        for (int i = 0; i < seconds; i++) {
            store.diskSpace(1000);
            testStore.runBackground();
        }
    }
}
