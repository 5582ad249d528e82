package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.RecordCodec;
import org.tallystick.storage.journal.Segments;
import org.tallystick.storage.journal.Stamp;

class DamageTest {
    private final Machine machine = new Machine(1);
    private final Traffic traffic = new Traffic();

    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void rotLeavesAPrefixAndAmnesiaEvenIfRecoveryCrashesAtAnyStep(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = Script.of(seed, 30);
        boolean wasCut = true;
        for (int step = 0; wasCut; step++) {
            var machine = new Machine(seed);
            machine.run(script);
            List<String> segments = machine.segmentsWithData();
            String victim = segments.get(machine.random.nextInt(segments.size() - 1));
            if (machine.random.nextBoolean()) {
                machine.disk.flipBit(victim, machine.random.nextInt(FrameHeader.BYTES + 9));
                machine.index.clear();
            } else {
                machine.disk.delete(victim);
                machine.disk.syncFolder();
            }
            machine.power.cutAfter(step);
            try {
                machine.start();
                wasCut = false;
            } catch (Power.Cut cut) {
                machine.random.setSeed(seed + step);
            }
            machine.power.restore();
            machine.losePower();

            Store store = machine.start();
            RecoveredState state = store.recovered();
            assertThat(state.counter()).isLessThan(script.size());
            Model expected = Model.of(script.subList(0, (int) state.counter()));
            expected.hasAmnesia = true;
            expected.assertRecovered(state);
            expected.assertHistory(store, machine.random);
        }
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
    void losingTheNewestFilesIsNoticedWithoutAnIndex() throws IOException {
        machine.run(traffic.messages(1, 20));
        machine.index.clear();
        String newest = machine.segmentsWithData().getLast();
        machine.disk.list().stream()
                .filter(file -> file.startsWith("journal") && file.compareTo(newest) >= 0)
                .forEach(machine.disk::delete);

        assertThat(machine.start().recovered().hasAmnesia()).isTrue();
    }

    @Test
    void aJournalShorterThanItsIndexRemembersHasLostVotes() throws IOException {
        machine.options = StoreOptions.TINY;
        machine.run(traffic.messages(1, 5)).close();
        machine.disk.truncate(machine.segmentsWithData().getLast(), 2048);

        assertThat(machine.start().recovered().hasAmnesia()).isTrue();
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
        int valueStart = FrameHeader.BYTES
                + RecordCodec.TYPE_BYTES
                + new Traffic().batch(1, 0, new byte[0]).sizeBytes();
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
                .hasMessageContainingAll("height 7", place.file(), "byte " + (place.position() - 1));
        assertThat(store.read(1, 5, 1)).isPresent();
        assertThat(store.read(1, 7, Limits.MIB).orElseThrow().last().height()).isEqualTo(31);
    }

    @Test
    void noDamagedByteIsEverReturnedAsGood() throws IOException {
        machine.options = StoreOptions.TINY;
        Store first = machine.run(traffic.messages(1, 2));
        byte[] good = first.read(1, 0, 1).orElseThrow().encode();
        first.close();
        int caught = 0;
        for (int position = 0; position < 1300; position++) {
            machine.disk.flipBit(Segments.name(0), position);
            try {
                assertThat(machine.start().read(1, 0, 1).orElseThrow().encode()).isEqualTo(good);
            } catch (DamagedHistoryException e) {
                caught++;
            }
            machine.disk.flipBit(Segments.name(0), position);
        }
        assertThat(caught).isGreaterThanOrEqualTo(good.length);
    }

    @Test
    void rotInTheGovernanceLogDoesNotStopAStart() throws IOException {
        Store first = machine.run(traffic.messages(0, 3));
        BatchLocation place = first.locate(0, 1).orElseThrow();
        first.close();
        machine.disk.flipBit(place.file(), place.position());

        assertThat(machine.start().recovered().governance()).hasSize(3);
    }

    @Test
    void rotInAHeldBatchBehindTheCheckpointMeansAmnesia() throws IOException {
        Store first = machine.run(List.of(List.of(new JournalRecord.Held(traffic.batch(1, 0, new byte[9])))));
        traffic.messages(2, 9).forEach(first::appendAndSync);
        first.close();
        machine.disk.flipBit(Segments.name(0), 100);

        assertThat(machine.start().recovered().hasAmnesia()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(chars = {'M', 'P', 'N', 'T', 'G'})
    void aDamagedCheckpointIsRebuiltWithNothingLost(char table) {
        List<List<JournalRecord>> script = Script.of(3, 60);
        machine.run(script).close();
        machine.index.flipBitIn(table);

        Store store = machine.start();

        assertThat(machine.notes.getFirst()).contains("index is damaged");
        Model.of(script).assertRecovered(store.recovered());
        Model.of(script).assertHistory(store, machine.random);
    }

    @Test
    void aDamagedIndexEntryIsReportedOnReading() {
        Store store = machine.run(traffic.messages(1, 30));
        "BOS".chars().forEach(table -> machine.index.flipBitIn((char) table));

        assertThatThrownBy(() -> store.read(1, 0, 1)).isInstanceOf(DamagedHistoryException.class);
        assertThatThrownBy(() -> store.heightOfOffset(1, 0)).isInstanceOf(DamagedHistoryException.class);
        assertThatThrownBy(() -> store.heightOfSequence(1, Samples.publisher(0), 0))
                .hasMessageContaining("rebuilds the index");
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
}
