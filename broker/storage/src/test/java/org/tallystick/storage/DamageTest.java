package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.RecordWriter;
import org.tallystick.storage.journal.Segments;

class DamageTest {
    private static final StoreOptions NO_CHECKPOINTS = new StoreOptions(512, 8192, 8192, Limits.MIB);

    private final TestStore testStore = new TestStore(1);
    private final BatchSource batchSource = new BatchSource();

    @Test
    void rotIsFoundAlsoWhereTheLastFrameHasASegmentToItself() throws IOException {
        rotLeavesAPrefixAndAmnesiaEvenIfRecoveryCrashesAtAnyStep(-252214);
    }

    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void rotLeavesAPrefixAndAmnesiaEvenIfRecoveryCrashesAtAnyStep(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = JournalScript.of(seed, 36);
        boolean wasCut = true;
        for (int step = 0; wasCut; step++) {
            var victim = new TestStore(seed);
            victim.run(script.subList(0, 16));
            victim.options = NO_CHECKPOINTS;
            victim.run(script.subList(16, 36));
            List<String> segments = victim.files("journal-");
            String spoilt = segments.get(segments.size() - 3);
            if (victim.random.nextBoolean()) {
                // Rot in the very last frame cannot be told from a tear, so the frame that is spoilt is an earlier one.
                boolean isLast = firstFrameOf(victim, spoilt).sequence() == script.size();
                victim.disk.flipBit(
                        isLast ? segments.get(segments.size() - 4) : spoilt,
                        victim.random.nextInt(FrameHeader.BYTES + 9));
            } else {
                victim.disk.delete(spoilt);
                victim.disk.syncFolder();
            }
            victim.testPower.cutAfter(step);
            try {
                victim.start();
                wasCut = false;
            } catch (TestPower.Cut cut) {
                victim.random.setSeed(seed + step);
            }
            victim.testPower.restore();
            victim.losePower();

            assertKeepsAPrefixWithAmnesia(victim, script);
        }
    }

    @Test
    void aRottenStateFileCostsNothingWhileTheJournalStillHasItsFrames() throws IOException {
        List<List<JournalRecord>> script = JournalScript.of(3, 40);
        testStore.run(script.subList(0, 39)).close();
        testStore.run(script.subList(39, 40)).close();
        testStore.disk.flipBit(testStore.files("state-").getLast(), 70);

        Store store = testStore.start();

        ModelStore.of(script).assertRecovered(store.recovered());
        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    @Test
    void theScrubReplacesARottenStateFileBeforeARestartNeedsIt() throws IOException {
        for (int appends = 60; appends < 100; appends++) {
            List<List<JournalRecord>> script = JournalScript.of(appends, appends);
            var own = new TestStore(appends);
            own.options = new StoreOptions(512, 8192, 0, 30_000);
            Store running = own.run(script);
            if (appends % 2 == 0) {
                // The state file now covers the whole journal, so its replacement has the same name.
                running.close();
                running = own.start();
            }
            own.disk.flipBit(own.files("state-").getLast(), 70);

            assertThat(TestStore.scrubAll(running)).isEmpty();
            assertThat(TestStore.scrubAll(running)).isEmpty();
            own.losePower();
            Store store = own.start();

            ModelStore.of(script).assertRecovered(store.recovered());
            ModelStore.of(script).assertHistory(store, own.random);
            assertThat(own.notes).singleElement().asString().contains("The scrub found", "state-");
            assertThat(own.files("state-")).hasSize(2);
        }
    }

    @Test
    void withEveryStateFileRottenTheNodeStartsWithAmnesiaAndCanCatchUp() throws IOException {
        List<List<JournalRecord>> script = JournalScript.of(3, 60);
        testStore.run(script).close();
        for (String file : testStore.files("state-")) {
            testStore.disk.flipBit(file, 70);
        }

        assertKeepsAPrefixWithAmnesia(testStore, script);
    }

    @Test
    void rotInTheReplayedTailIsNotTakenForATornEnd() throws IOException {
        testStore.options = StoreOptions.TINY;
        BatchLocation third =
                testStore.run(batchSource.messages(1, 4)).locate(1, 3).orElseThrow();
        testStore.disk.flipBit(third.file(), third.position() + 200);

        Store store = testStore.start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(2);
        assertThat(testStore.notes).singleElement().asString().contains("lost data", third.file());
        store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));
        assertThat(testStore.start().recovered().hasAmnesia()).isFalse();
    }

    @Test
    void losingTheNewestFilesIsNoticed() {
        testStore.options = NO_CHECKPOINTS;
        testStore.run(batchSource.messages(1, 20));
        testStore.files("journal-").reversed().subList(0, 2).forEach(testStore.disk::delete);

        assertThat(testStore.start().recovered().hasAmnesia()).isTrue();
    }

    @Test
    void aJournalShorterThanTheStateFileRemembersHasLostVotes() throws IOException {
        testStore.options = StoreOptions.TINY;
        testStore.run(batchSource.messages(1, 5)).close();
        testStore.disk.truncate(Segments.name(0), 2048);

        Store store = testStore.start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(5);
        store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));
        assertThat(testStore.start().recovered().hasAmnesia()).isFalse();
    }

    @Test
    void aMessageThatImitatesFramesCannotMakeATornEndLookLikeRot() throws IOException {
        var other = new TestStore(2);
        testStore.options = StoreOptions.TINY;
        other.options = StoreOptions.TINY;
        other.run(batchSource.messages(2, 9));
        var imitation = ByteBuffer.allocate(8192);
        other.disk.read(Segments.name(0), 0, imitation);
        // The message is placed so that each of the other journal's frames lies at exactly its own position.
        var empty = new ByteWriter();
        new RecordWriter(new AppNumbers())
                .write(empty, 0, new JournalRecord.Held(new BatchSource().batch(1, 0, new byte[0])));
        int valueStart = FrameHeader.BYTES + empty.size() - Checksums.BYTES;
        Batch batch = batchSource.batch(1, 0, Arrays.copyOfRange(imitation.array(), valueStart, 8192));
        testStore.run(List.of(List.of(new JournalRecord.Held(batch))));
        var written = ByteBuffer.allocate(4096);
        testStore.disk.read(Segments.name(0), 4096, written);
        assertThat(written.array()).isEqualTo(Arrays.copyOfRange(imitation.array(), 4096, 8192));
        testStore.disk.write(Segments.name(0), 0, ByteBuffer.allocate(512));

        assertThat(testStore.start().recovered()).isEqualTo(RecoveredState.EMPTY);
    }

    @Test
    void rotInOldDataIsReportedOnReadingAndTheRestCarriesOn() throws IOException {
        Store first = testStore.run(batchSource.messages(1, 30));
        BatchLocation place = first.locate(1, 7).orElseThrow();
        first.close();
        testStore.disk.flipBit(place.file(), place.position() + place.length() - 1);

        Store store = testStore.run(batchSource.messages(1, 1));

        assertThat(store.recovered().hasAmnesia()).isFalse();
        assertThatThrownBy(() -> store.read(1, 6, 1))
                .isInstanceOf(DamagedHistoryException.class)
                .hasMessageContainingAll("height 7", place.file(), "byte ");
        assertThat(store.damage()).containsExactly(new Height(1, 6));
        assertThat(store.read(1, 0, Limits.MIB).orElseThrow().last().height()).isEqualTo(6);
        assertThat(store.read(1, 7, Limits.MIB).orElseThrow().last().height()).isEqualTo(31);
    }

    @Test
    void noDamagedByteIsEverReturnedAsGood() throws IOException {
        testStore.options = StoreOptions.TINY;
        Store store = testStore.run(batchSource.messages(1, 2));
        assertEveryFlipIsCaughtOrHarmless(store, Segments.name(0), 1300, 2);
        store.close();
        assertEveryFlipIsCaughtOrHarmless(
                testStore.start(), testStore.files("history-").getFirst(), 1300, 1);
    }

    @Test
    void rotInTheGovernanceLogDoesNotStopAStart() throws IOException {
        Store first = testStore.run(batchSource.messages(0, 9));
        BatchLocation place = first.locate(0, 1).orElseThrow();
        first.close();
        testStore.disk.flipBit(place.file(), place.position());

        assertThat(testStore.start().recovered().governance()).hasSize(9);
    }

    @Test
    void rotInAHeldBatchBehindTheCheckpointMeansAmnesia() throws IOException {
        byte[] value = "held, and voted for".getBytes(StandardCharsets.ISO_8859_1);
        Store first = testStore.run(List.of(List.of(new JournalRecord.Held(batchSource.batch(1, 0, value)))));
        batchSource.messages(2, 9).forEach(first::appendAndSync);
        first.close();
        int copies = 0;
        for (String file : testStore.disk.list()) {
            var content = ByteBuffer.allocate(Math.toIntExact(testStore.disk.size(file)));
            testStore.disk.read(file, 0, content);
            int at = new String(content.array(), StandardCharsets.ISO_8859_1).indexOf("held, and voted for");
            if (at >= 0) {
                testStore.disk.flipBit(file, at);
                copies++;
            }
        }

        assertThat(copies).isPositive();
        assertThat(testStore.start().recovered().hasAmnesia()).isTrue();
    }

    @Test
    void aBatchHeldForLongerThanTheJournalLastsCanStillBeCertified() {
        List<JournalRecord> slow = batchSource.messages(1, 1).getFirst();
        Store store = testStore.run(Stream.concat(Stream.of(slow.subList(0, 1)), batchSource.messages(2, 60).stream())
                .toList());
        assertThat(testStore.files("journal-")).doesNotContain(Segments.name(0));

        store.appendAndSync(slow.subList(1, slow.size()));

        assertThat(store.read(1, 0, 1)).isPresent();
        store.close();
        assertThat(testStore.start().read(1, 0, 1)).isPresent();
    }

    @Test
    void aDamagedIndexEntryIsReportedOnReadingAndGoneAfterARebuild() {
        Store store = testStore.run(batchSource.messages(1, 30));
        testStore.index.flipBitIn('B');
        assertThatThrownBy(() -> store.read(1, 0, 1)).isInstanceOf(DamagedHistoryException.class);
        assertThatThrownBy(() -> store.heightOfOffset(1, 0)).isInstanceOf(DamagedHistoryException.class);

        testStore.index.flipBitIn('N');

        assertThat(TestStore.scrubAll(testStore.start())).isEmpty();
    }

    @Test
    void theStampSurvivesRotInEitherCopyButNotInBoth() throws IOException {
        testStore.run(batchSource.messages(1, 1));
        for (int position : new int[] {50, 4096 + 50, 50}) {
            testStore.disk.flipBit(FolderStamp.FILE, position);
            assertThat(testStore.start().height(1)).isEqualTo(1);
        }
        testStore.disk.flipBit(FolderStamp.FILE, 50);
        testStore.disk.flipBit(FolderStamp.FILE, 4096 + 50);
        assertThatThrownBy(testStore::start)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("stamp is damaged");
        testStore.disk.delete(FolderStamp.FILE);
        assertThatThrownBy(testStore::start)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("stamp is missing");
    }

    private void assertEveryFlipIsCaughtOrHarmless(Store store, String file, int bytes, int share) throws IOException {
        byte[] good = store.readEncoded(1, 0, 1, 1).orElseThrow().after(_ -> {});
        int caught = 0;
        for (int position = 0; position < bytes; position++) {
            testStore.disk.flipBit(file, position);
            try {
                assertThat(store.readEncoded(1, 0, 1, 1).orElseThrow().after(_ -> {}))
                        .isEqualTo(good);
            } catch (DamagedHistoryException e) {
                caught++;
            }
            testStore.disk.flipBit(file, position);
        }
        assertThat(caught).isGreaterThanOrEqualTo(good.length / share);
    }

    private static FrameHeader firstFrameOf(TestStore testStore, String segment) throws IOException {
        var afterSalt = ByteBuffer.allocate(FrameHeader.BYTES - Long.BYTES);
        testStore.disk.read(segment, Long.BYTES, afterSalt);
        return FrameHeader.read(new ByteReader(afterSalt.clear()));
    }

    private static void assertKeepsAPrefixWithAmnesia(TestStore testStore, List<List<JournalRecord>> script) {
        Store store = testStore.start();
        RecoveredState state = store.recovered();
        assertThat(state.counter()).isLessThan(script.size());
        ModelStore expected = ModelStore.of(script.subList(0, (int) state.counter()));
        expected.hasAmnesia = true;
        expected.assertRecovered(state);
        // Files may have been freed on the word of a forgotten trim. Then the store must say that they are missing.
        if (TestStore.scrubAll(store).isEmpty()) {
            expected.assertHistory(store, testStore.random);
        }
        // Going on with the script brings such a trim back.
        script.subList((int) state.counter(), script.size()).forEach(store::appendAndSync);
        ModelStore.of(script).assertHistory(store, testStore.random);
    }
}
