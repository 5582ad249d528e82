package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;

/** The marker must be durable before the evidence of a loss goes, or one more power cut leaves a node that votes again. */
class LossMarkerTest {
    private final List<List<JournalRecord>> script = new BatchSource().messages(1, 4);

    @Test
    void aLossThatOnlyADamagedStateFileShowsSurvivesAPowerCutInRecovery() throws IOException {
        for (int step = 0; step < 12; step++) {
            // A power cut keeps each unsynced name or not, by chance.
            for (int seed = 0; seed < 16; seed++) {
                TestStore testStore = withTheLastFrameAndTheStateFileRotten(seed);
                testStore.testPower.cutAfter(step);
                try {
                    testStore.start();
                } catch (TestPower.Cut cut) {
                    testStore.random.setSeed(seed * 7919L);
                }
                testStore.testPower.restore();
                testStore.losePower();

                assertThat(testStore.start().recovered().hasAmnesia())
                        .as("after a cut at step %d, with seed %d", step, seed)
                        .isTrue();
            }
        }
    }

    /** The frame alone would pass for a torn one. */
    private TestStore withTheLastFrameAndTheStateFileRotten(long seed) throws IOException {
        var testStore = new TestStore(seed);
        testStore.options = StoreOptions.TINY;
        Store store = testStore.run(script);
        var last = store.locate(1, 4).orElseThrow();
        store.close();
        testStore.disk.flipBit(last.file(), last.position());
        testStore.disk.flipBit(testStore.files("state-").getLast(), 70);
        return testStore;
    }
}
