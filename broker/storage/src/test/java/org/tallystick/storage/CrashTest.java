package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.KeepPolicy;

/** The store against the model, with the power cut at every step. */
class CrashTest {
    @Property(tries = 6, shrinking = ShrinkingMode.OFF)
    void aCrashAtAnyStepKeepsEverySyncedAppendAndAtMostOneMore(@ForAll long seed) {
        List<List<JournalRecord>> script = JournalScript.of(seed, 20);
        int crashes = 0;
        for (int step = 0; ; step++) {
            var testStore = eitherKind(seed + step);
            testStore.testPower.cutAfter(step);
            int synced = runUntilCut(testStore, script, 0, false);
            if (synced == script.size()) {
                break;
            }
            crashes++;
            testStore.testPower.restore();
            testStore.losePower();
            assertRecovers(testStore, script, synced);
        }
        assertThat(crashes).isGreaterThan(2 * script.size());
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void crashesDuringRecoveryAndLostIndexesChangeNothing(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.of(seed, 50));
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void removedRowsStayRemovedAndTheirSlicesCanStillBeFound(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.withExpiringIds(seed, 50));
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void blocksThatStayOpenForSeveralCheckpointsSurviveCrashes(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.withManyRows(seed, 80));
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void votesThatNameAnEarlierFramesBundleSurviveCrashesAndArchivePasses(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.withBundles(seed, 80));
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void aPartitionIsTakenUpAtAResumePointWhollyOrNotAtAll(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.withResumePoints(seed, 50));
    }

    @Property(tries = 200, shrinking = ShrinkingMode.OFF)
    void whatIsWrittenAheadCountsOnlyOnceItIsAppended(@ForAll long seed) {
        crashAgainAndAgain(seed, JournalScript.withBundles(seed, 80), true);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void readersSeeBundlesWhileAppendsOvertakeAnArchivePass(@ForAll long seed) {
        readWhileAppendsOvertake(seed, JournalScript.withBundles(seed, 120));
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void readersSeeOpenBlocksWhileAppendsAndJumpsOvertakeACheckpoint(@ForAll long seed) {
        readWhileAppendsOvertake(seed, JournalScript.withManyRows(seed, 120));
    }

    private static void readWhileAppendsOvertake(long seed, List<List<JournalRecord>> script) {
        var rest = new ArrayDeque<>(script);
        var testStore = eitherKind(seed);
        var modelStore = new ModelStore();
        Store store = testStore.start();
        Runnable append = () -> {
            if (!rest.isEmpty()) {
                rest.element().forEach(modelStore::apply);
                store.appendAndSync(rest.remove());
            }
            modelStore.assertHistory(store, testStore.random);
        };
        testStore.index.beforeWrite = append;

        while (!rest.isEmpty()) {
            append.run();
            testStore.runBackground();
        }

        testStore.index.beforeWrite = () -> {};
        testStore.losePower();
        modelStore.assertHistory(testStore.start(), testStore.random);
    }

    private static void crashAgainAndAgain(long seed, List<List<JournalRecord>> script) {
        crashAgainAndAgain(seed, script, false);
    }

    private static void crashAgainAndAgain(long seed, List<List<JournalRecord>> script, boolean writesAhead) {
        var testStore = eitherKind(seed);
        int synced = 0;
        while (synced < script.size()) {
            testStore.testPower.cutAfter(testStore.random.nextInt(testStore.random.nextBoolean() ? 12 : 60));
            synced = runUntilCut(testStore, script, synced, writesAhead);
            testStore.testPower.restore();
            // Otherwise only the process was killed, and its unsynced writes wait for a later power cut.
            if (testStore.random.nextInt(4) > 0) {
                testStore.losePower();
            }
            if (testStore.random.nextInt(8) == 0) {
                testStore.index.clear();
            }
        }
        assertRecovers(testStore, script, synced);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void readersSeeEveryAppendWhateverTheBackgroundIsDoing(@ForAll long seed) {
        var testStore = eitherKind(seed);
        var modelStore = new ModelStore();
        Store store = testStore.start();
        testStore.index.beforeWrite = () -> modelStore.assertHistory(store, testStore.random);
        for (List<JournalRecord> records : JournalScript.of(seed, 60)) {
            records.forEach(modelStore::apply);
            store.appendAndSync(records);
            if (testStore.random.nextInt(3) == 0) {
                testStore.runBackground();
                modelStore.assertHistory(store, testStore.random);
            }
        }
        assertThat(modelStore.partitions.values()).anyMatch(partition -> partition.log.height() > 1);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void appendsDuringACheckpointDoNotLeakIntoIt(@ForAll long seed) {
        List<List<JournalRecord>> script = JournalScript.of(seed, 100);
        var rest = new ArrayDeque<>(script);
        var testStore = new TestStore(seed);
        testStore.options = new StoreOptions(512, 8192, 0, 64 * Limits.KIB);
        Store store = testStore.start();
        testStore.index.beforeWrite = () -> {
            testStore.index.beforeWrite = () -> {};
            IntStream.range(0, 6).forEach(_ -> store.appendAndSync(rest.remove()));
            // A read makes the store apply them at once.
            assertThat(store.height(0)).isPositive();
        };
        while (testStore.files("state-").isEmpty()) {
            store.appendAndSync(rest.remove());
            testStore.runBackground();
        }
        testStore.losePower();

        assertRecovers(testStore, script, script.size() - rest.size());
    }

    /** Half of them keep journal segments as history, where the others copy the batches. */
    private static TestStore eitherKind(long seed) {
        var testStore = new TestStore(seed);
        testStore.options = testStore.random.nextBoolean() ? TestStore.SMALL : TestStore.SMALL.with(KeepPolicy.OFTEN);
        return testStore;
    }

    /** Starts and goes on with the script. Returns how many appends the replica could now have acted on. */
    private static int runUntilCut(
            TestStore testStore, List<List<JournalRecord>> script, int syncedBefore, boolean writesAhead) {
        int synced = syncedBefore;
        try {
            Store store = testStore.start();
            synced = assertIsPrefix(store.recovered(), script, synced);
            while (synced < script.size()) {
                if (writesAhead) {
                    guessTheNextAppend(testStore, store, script, synced);
                }
                store.appendAndSync(script.get(synced));
                synced++;
                if (testStore.random.nextBoolean()) {
                    store.diskSpace(1000);
                    testStore.runBackground();
                }
            }
            return synced;
        } catch (TestPower.Cut cut) {
            return synced;
        }
    }

    /** Some guesses are wrong, and an archive pass or a new segment may come between a guess and its append. */
    private static void guessTheNextAppend(
            TestStore testStore, Store store, List<List<JournalRecord>> script, int next) {
        var random = testStore.random;
        for (int count = 0; random.nextInt(4) > 0; ) {
            List<JournalRecord> guess = script.get(random.nextInt(6) == 0 ? random.nextInt(script.size()) : next);
            count = random.nextInt(Math.min(count, guess.size()), guess.size() + 1);
            store.writeAhead(guess.subList(0, count));
            if (random.nextInt(4) == 0) {
                testStore.runBackground();
            }
        }
    }

    private static void assertRecovers(TestStore testStore, List<List<JournalRecord>> script, int synced) {
        Store store = testStore.start();
        int kept = assertIsPrefix(store.recovered(), script, synced);
        ModelStore.of(script.subList(0, kept)).assertHistory(store, testStore.random);
        assertThat(testStore.notes).noneMatch(note -> note.contains("lost data") || note.contains("damaged"));
    }

    private static int assertIsPrefix(RecoveredState state, List<List<JournalRecord>> script, int synced) {
        int kept = (int) state.counter();
        assertThat(kept).isBetween(synced, synced + 1);
        ModelStore.of(script.subList(0, kept)).assertRecovered(state);
        return kept;
    }
}
