package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.storage.journal.Segments;

/** A quiet node's frames wait long for an archive pass. While it runs it still knows their votes, and a restart would not. */
class ScrubOfTheJournalTest {
    private final TestStore testStore = new TestStore(1);
    private final List<List<JournalRecord>> script = new BatchSource().messages(1, 4);

    ScrubOfTheJournalTest() {
        testStore.options = StoreOptions.TINY;
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void rotInAFramesHeaderCostsNothingOnceTheScrubHasBeenRound(int height) throws IOException {
        Store store = testStore.run(script);
        long position = store.locate(1, height).orElseThrow().position();
        testStore.disk.flipBit(Segments.name(0), position - position % 512);

        assertThat(TestStore.scrubAll(store)).isEmpty();

        assertARestartHasEverything();
        assertThat(testStore.notes).singleElement().asString().contains("The scrub found the journal");
    }

    @Test
    void norDoesRotInTheFrameThatTheStateFileNames() throws IOException {
        Store first = testStore.run(script);
        long position = first.locate(1, 4).orElseThrow().position();
        first.close();
        Store store = testStore.start();
        testStore.disk.flipBit(Segments.name(0), position - position % 512);

        assertThat(TestStore.scrubAll(store)).isEmpty();

        assertARestartHasEverything();
    }

    @Test
    void aSoundJournalIsLeftAlone() {
        Store store = testStore.run(script);
        long written = testStore.disk.bytesWritten;

        assertThat(TestStore.scrubAll(store)).isEmpty();

        assertThat(testStore.disk.bytesWritten).isEqualTo(written);
    }

    private void assertARestartHasEverything() {
        testStore.losePower();
        Store restarted = testStore.start();
        var recovered = restarted.recovered();
        assertThat(recovered.hasAmnesia()).isFalse();
        ModelStore.of(script).assertRecovered(recovered);
        ModelStore.of(script).assertHistory(restarted, testStore.random);
    }
}
