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
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.RecordCodec;
import org.tallystick.storage.journal.Segments;
import org.tallystick.storage.journal.Stamp;

class DamageTest {
    private static final StoreOptions NO_CHECKPOINTS = new StoreOptions(512, 8192, 8192, Limits.MIB);

    private final Machine machine = new Machine(1);
    private final Traffic traffic = new Traffic();

    @Test
    void rotIsFoundAlsoWhereTheLastFrameHasASegmentToItself() throws IOException {
        rotLeavesAPrefixAndAmnesiaEvenIfRecoveryCrashesAtAnyStep(-252214);
    }

    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void rotLeavesAPrefixAndAmnesiaEvenIfRecoveryCrashesAtAnyStep(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = Script.of(seed, 36);
        boolean wasCut = true;
        for (int step = 0; wasCut; step++) {
            var victim = new Machine(seed);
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
            victim.power.cutAfter(step);
            try {
                victim.start();
                wasCut = false;
            } catch (Power.Cut cut) {
                victim.random.setSeed(seed + step);
            }
            victim.power.restore();
            victim.losePower();

            assertKeepsAPrefixWithAmnesia(victim, script);
        }
    }

    @Test
    void aRottenStateFileCostsNothingWhileTheJournalStillHasItsFrames() throws IOException {
        List<List<JournalRecord>> script = Script.of(3, 40);
        machine.run(script.subList(0, 39)).close();
        machine.run(script.subList(39, 40)).close();
        machine.disk.flipBit(machine.files("state-").getLast(), 70);

        Store store = machine.start();

        Model.of(script).assertRecovered(store.recovered());
        Model.of(script).assertHistory(store, machine.random);
    }

    @Test
    void withEveryStateFileRottenTheNodeStartsWithAmnesiaAndCanCatchUp() throws IOException {
        List<List<JournalRecord>> script = Script.of(3, 60);
        machine.run(script).close();
        for (String file : machine.files("state-")) {
            machine.disk.flipBit(file, 70);
        }

        assertKeepsAPrefixWithAmnesia(machine, script);
    }

    @Test
    void rotInTheReplayedTailIsNotTakenForATornEnd() throws IOException {
        machine.options = StoreOptions.TINY;
        BatchLocation third = machine.run(traffic.messages(1, 4)).locate(1, 3).orElseThrow();
        machine.disk.flipBit(third.file(), third.position() + 200);

        Store store = machine.start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(2);
        assertThat(machine.notes).singleElement().asString().contains("lost data", third.file());
        store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));
        assertThat(machine.start().recovered().hasAmnesia()).isFalse();
    }

    @Test
    void losingTheNewestFilesIsNoticed() {
        machine.options = NO_CHECKPOINTS;
        machine.run(traffic.messages(1, 20));
        machine.files("journal-").reversed().subList(0, 2).forEach(machine.disk::delete);

        assertThat(machine.start().recovered().hasAmnesia()).isTrue();
    }

    @Test
    void aJournalShorterThanTheStateFileRemembersHasLostVotes() throws IOException {
        machine.options = StoreOptions.TINY;
        machine.run(traffic.messages(1, 5)).close();
        machine.disk.truncate(Segments.name(0), 2048);

        Store store = machine.start();

        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(1)).isEqualTo(5);
        store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));
        assertThat(machine.start().recovered().hasAmnesia()).isFalse();
    }

    @Test
    void aMessageThatImitatesFramesCannotMakeATornEndLookLikeRot() throws IOException {
        var other = new Machine(2);
        machine.options = StoreOptions.TINY;
        other.options = StoreOptions.TINY;
        other.run(traffic.messages(2, 9));
        var imitation = ByteBuffer.allocate(8192);
        other.disk.read(Segments.name(0), 0, imitation);
        // The message is placed so that each of the other journal's frames lies at exactly its own position.
        var empty = new ByteWriter();
        new RecordCodec(new AppNumbers()).write(empty, new JournalRecord.Held(new Traffic().batch(1, 0, new byte[0])));
        int valueStart = FrameHeader.BYTES + empty.size() - Checksums.BYTES;
        Batch batch = traffic.batch(1, 0, Arrays.copyOfRange(imitation.array(), valueStart, 8192));
        machine.run(List.of(List.of(new JournalRecord.Held(batch))));
        var written = ByteBuffer.allocate(4096);
        machine.disk.read(Segments.name(0), 4096, written);
        assertThat(written.array()).isEqualTo(Arrays.copyOfRange(imitation.array(), 4096, 8192));
        machine.disk.write(Segments.name(0), 0, ByteBuffer.allocate(512));

        assertThat(machine.start().recovered()).isEqualTo(RecoveredState.EMPTY);
    }

    @Test
    void rotInOldDataIsReportedOnReadingAndTheRestCarriesOn() throws IOException {
        Store first = machine.run(traffic.messages(1, 30));
        BatchLocation place = first.locate(1, 7).orElseThrow();
        first.close();
        machine.disk.flipBit(place.file(), place.position() + place.length() - 1);

        Store store = machine.run(traffic.messages(1, 1));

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
        machine.options = StoreOptions.TINY;
        Store store = machine.run(traffic.messages(1, 2));
        assertEveryFlipIsCaughtOrHarmless(store, Segments.name(0), 1300, 2);
        store.close();
        assertEveryFlipIsCaughtOrHarmless(
                machine.start(), machine.files("history-").getFirst(), 1300, 1);
    }

    @Test
    void rotInTheGovernanceLogDoesNotStopAStart() throws IOException {
        Store first = machine.run(traffic.messages(0, 9));
        BatchLocation place = first.locate(0, 1).orElseThrow();
        first.close();
        machine.disk.flipBit(place.file(), place.position());

        assertThat(machine.start().recovered().governance()).hasSize(9);
    }

    @Test
    void rotInAHeldBatchBehindTheCheckpointMeansAmnesia() throws IOException {
        byte[] value = "held, and voted for".getBytes(StandardCharsets.ISO_8859_1);
        Store first = machine.run(List.of(List.of(new JournalRecord.Held(traffic.batch(1, 0, value)))));
        traffic.messages(2, 9).forEach(first::appendAndSync);
        first.close();
        int copies = 0;
        for (String file : machine.disk.list()) {
            var content = ByteBuffer.allocate(Math.toIntExact(machine.disk.size(file)));
            machine.disk.read(file, 0, content);
            int at = new String(content.array(), StandardCharsets.ISO_8859_1).indexOf("held, and voted for");
            if (at >= 0) {
                machine.disk.flipBit(file, at);
                copies++;
            }
        }

        assertThat(copies).isPositive();
        assertThat(machine.start().recovered().hasAmnesia()).isTrue();
    }

    @Test
    void aBatchHeldForLongerThanTheJournalLastsCanStillBeCertified() {
        List<JournalRecord> slow = traffic.messages(1, 1).getFirst();
        Store store = machine.run(Stream.concat(Stream.of(slow.subList(0, 1)), traffic.messages(2, 60).stream())
                .toList());
        assertThat(machine.files("journal-")).doesNotContain(Segments.name(0));

        store.appendAndSync(slow.subList(1, slow.size()));

        assertThat(store.read(1, 0, 1)).isPresent();
        store.close();
        assertThat(machine.start().read(1, 0, 1)).isPresent();
    }

    @Test
    void aDamagedIndexEntryIsReportedOnReadingAndGoneAfterARebuild() {
        Store store = machine.run(traffic.messages(1, 30));
        machine.index.flipBitIn('B');
        assertThatThrownBy(() -> store.read(1, 0, 1)).isInstanceOf(DamagedHistoryException.class);
        assertThatThrownBy(() -> store.heightOfOffset(1, 0)).isInstanceOf(DamagedHistoryException.class);

        machine.index.flipBitIn('N');

        assertThat(Machine.scrubAll(machine.start())).isEmpty();
    }

    @Test
    void theStampSurvivesRotInEitherCopyButNotInBoth() throws IOException {
        machine.run(traffic.messages(1, 1));
        for (int position : new int[] {50, 4096 + 50, 50}) {
            machine.disk.flipBit(Stamp.FILE, position);
            assertThat(machine.start().height(1)).isEqualTo(1);
        }
        machine.disk.flipBit(Stamp.FILE, 50);
        machine.disk.flipBit(Stamp.FILE, 4096 + 50);
        assertThatThrownBy(machine::start)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("stamp is damaged");
        machine.disk.delete(Stamp.FILE);
        assertThatThrownBy(machine::start)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("stamp is missing");
    }

    private void assertEveryFlipIsCaughtOrHarmless(Store store, String file, int bytes, int share) throws IOException {
        byte[] good = store.readEncoded(_ -> {}, 1, 0, 1, 1).orElseThrow().bytes();
        int caught = 0;
        for (int position = 0; position < bytes; position++) {
            machine.disk.flipBit(file, position);
            try {
                assertThat(store.readEncoded(_ -> {}, 1, 0, 1, 1).orElseThrow().bytes())
                        .isEqualTo(good);
            } catch (DamagedHistoryException e) {
                caught++;
            }
            machine.disk.flipBit(file, position);
        }
        assertThat(caught).isGreaterThanOrEqualTo(good.length / share);
    }

    private static FrameHeader firstFrameOf(Machine machine, String segment) throws IOException {
        var afterSalt = ByteBuffer.allocate(FrameHeader.BYTES - Long.BYTES);
        machine.disk.read(segment, Long.BYTES, afterSalt);
        return FrameHeader.read(new ByteReader(afterSalt.clear()));
    }

    private static void assertKeepsAPrefixWithAmnesia(Machine machine, List<List<JournalRecord>> script) {
        Store store = machine.start();
        RecoveredState state = store.recovered();
        assertThat(state.counter()).isLessThan(script.size());
        Model expected = Model.of(script.subList(0, (int) state.counter()));
        expected.hasAmnesia = true;
        expected.assertRecovered(state);
        // Files may have been freed on the word of a forgotten trim. Then the store must say that they are missing.
        if (Machine.scrubAll(store).isEmpty()) {
            expected.assertHistory(store, machine.random);
        }
        // Going on with the script brings such a trim back.
        script.subList((int) state.counter(), script.size()).forEach(store::appendAndSync);
        Model.of(script).assertHistory(store, machine.random);
    }
}
