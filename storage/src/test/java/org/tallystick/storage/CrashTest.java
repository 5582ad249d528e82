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

/** The store against the model, with the power cut at every step. */
class CrashTest {
    @Property(tries = 6, shrinking = ShrinkingMode.OFF)
    void aCrashAtAnyStepKeepsEverySyncedAppendAndAtMostOneMore(@ForAll long seed) {
        List<List<JournalRecord>> script = Script.of(seed, 20);
        int crashes = 0;
        for (int step = 0; ; step++) {
            var machine = eitherKind(seed + step);
            machine.power.cutAfter(step);
            int synced = runUntilCut(machine, script, 0);
            if (synced == script.size()) {
                break;
            }
            crashes++;
            machine.power.restore();
            machine.losePower();
            assertRecovers(machine, script, synced);
        }
        assertThat(crashes).isGreaterThan(2 * script.size());
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void crashesDuringRecoveryAndLostIndexesChangeNothing(@ForAll long seed) {
        crashAgainAndAgain(seed, Script.of(seed, 50));
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void removedRowsStayRemovedAndTheirSlicesCanStillBeFound(@ForAll long seed) {
        crashAgainAndAgain(seed, Script.withExpiringIds(seed, 50));
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void blocksThatStayOpenForSeveralCheckpointsSurviveCrashes(@ForAll long seed) {
        crashAgainAndAgain(seed, Script.withManyRows(seed, 80));
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void readersSeeOpenBlocksWhileAppendsAndJumpsOvertakeACheckpoint(@ForAll long seed) {
        var rest = new ArrayDeque<>(Script.withManyRows(seed, 120));
        var machine = eitherKind(seed);
        var model = new Model();
        Store store = machine.start();
        Runnable append = () -> {
            if (!rest.isEmpty()) {
                rest.element().forEach(model::apply);
                store.appendAndSync(rest.remove());
            }
            model.assertHistory(store, machine.random);
        };
        machine.index.beforeWrite = append;

        while (!rest.isEmpty()) {
            append.run();
            machine.runBackground();
        }

        machine.index.beforeWrite = () -> {};
        machine.losePower();
        model.assertHistory(machine.start(), machine.random);
    }

    private static void crashAgainAndAgain(long seed, List<List<JournalRecord>> script) {
        var machine = eitherKind(seed);
        int synced = 0;
        while (synced < script.size()) {
            machine.power.cutAfter(machine.random.nextInt(machine.random.nextBoolean() ? 12 : 60));
            synced = runUntilCut(machine, script, synced);
            machine.power.restore();
            // Otherwise only the process was killed, and its unsynced writes wait for a later power cut.
            if (machine.random.nextInt(4) > 0) {
                machine.losePower();
            }
            if (machine.random.nextInt(8) == 0) {
                machine.index.clear();
            }
        }
        assertRecovers(machine, script, synced);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void readersSeeEveryAppendWhateverTheBackgroundIsDoing(@ForAll long seed) {
        var machine = eitherKind(seed);
        var model = new Model();
        Store store = machine.start();
        machine.index.beforeWrite = () -> model.assertHistory(store, machine.random);
        for (List<JournalRecord> records : Script.of(seed, 60)) {
            records.forEach(model::apply);
            store.appendAndSync(records);
            if (machine.random.nextInt(3) == 0) {
                machine.runBackground();
                model.assertHistory(store, machine.random);
            }
        }
        assertThat(model.partitions.values()).anyMatch(partition -> partition.log.height() > 1);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void appendsDuringACheckpointDoNotLeakIntoIt(@ForAll long seed) {
        List<List<JournalRecord>> script = Script.of(seed, 100);
        var rest = new ArrayDeque<>(script);
        var machine = new Machine(seed);
        machine.options = new StoreOptions(512, 8192, 0, 64 * Limits.KIB);
        Store store = machine.start();
        machine.index.beforeWrite = () -> {
            machine.index.beforeWrite = () -> {};
            IntStream.range(0, 6).forEach(_ -> store.appendAndSync(rest.remove()));
            // A read makes the store apply them at once.
            assertThat(store.height(0)).isPositive();
        };
        while (machine.files("state-").isEmpty()) {
            store.appendAndSync(rest.remove());
            machine.runBackground();
        }
        machine.losePower();

        assertRecovers(machine, script, script.size() - rest.size());
    }

    /** Half of them keep journal segments as history, where the others copy the batches. */
    private static Machine eitherKind(long seed) {
        var machine = new Machine(seed);
        machine.options = machine.random.nextBoolean() ? Machine.SMALL : Machine.SMALL.with(Keeping.OFTEN);
        return machine;
    }

    /** Starts and goes on with the script. Returns how many appends the replica could now have acted on. */
    private static int runUntilCut(Machine machine, List<List<JournalRecord>> script, int syncedBefore) {
        int synced = syncedBefore;
        try {
            Store store = machine.start();
            synced = assertIsPrefix(store.recovered(), script, synced);
            while (synced < script.size()) {
                store.appendAndSync(script.get(synced));
                synced++;
                if (machine.random.nextBoolean()) {
                    store.diskSpace();
                    machine.runBackground();
                }
            }
            return synced;
        } catch (Power.Cut cut) {
            return synced;
        }
    }

    private static void assertRecovers(Machine machine, List<List<JournalRecord>> script, int synced) {
        Store store = machine.start();
        int kept = assertIsPrefix(store.recovered(), script, synced);
        Model.of(script.subList(0, kept)).assertHistory(store, machine.random);
        assertThat(machine.notes).noneMatch(note -> note.contains("lost data") || note.contains("damaged"));
    }

    private static int assertIsPrefix(RecoveredState state, List<List<JournalRecord>> script, int synced) {
        int kept = (int) state.counter();
        assertThat(kept).isBetween(synced, synced + 1);
        Model.of(script.subList(0, kept)).assertRecovered(state);
        return kept;
    }
}
