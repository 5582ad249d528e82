package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Limits;

/** What happens when background work is late, or the disk is slow. */
class HousekeepingTest {
    private final Machine machine = new Machine(1);
    private final Traffic traffic = new Traffic();

    @Test
    void anAppendIsOneSyncAndNamesNoFileHoweverLateTheBackgroundIs() {
        Store store = machine.start();
        List<String> files = machine.disk.list();
        int syncs = machine.disk.syncs;

        List<List<JournalRecord>> script = traffic.messages(1, 300);
        script.forEach(store::appendAndSync);

        assertThat(store.isFull()).isTrue();
        assertThat(machine.disk.syncs - syncs).isEqualTo(300);
        assertThat(machine.disk.list()).isEqualTo(files);
        machine.losePower();
        Model.of(script).assertRecovered(machine.start().recovered());
    }

    @Test
    void enteringASegmentTakesNoChangeToTheFolder() {
        Store store = machine.start();
        for (List<JournalRecord> records : traffic.messages(1, 100)) {
            List<String> files = machine.disk.list();
            store.appendAndSync(records);
            assertThat(machine.disk.list()).isEqualTo(files);
            machine.runOnly("segments");
        }
        assertThat(machine.files("journal-")).hasSizeGreaterThan(8);
    }

    @Test
    void pressureRisesToTheFullBeforeTheStoreIsFullAndEndsWithoutAnotherAppend() {
        Store store = machine.start();
        var pressures = new ArrayList<Double>();
        while (!store.isFull()) {
            pressures.add(store.pressure());
            store.appendAndSync(traffic.messages(1, 1).getFirst());
        }
        assertThat(pressures).isSorted().startsWith(0.0).endsWith(1.0).anyMatch(p -> p > 0 && p < 1);

        // The checkpoint that runs now is as far behind again by the time that it ends.
        machine.index.beforeWrite = () -> {
            machine.index.beforeWrite = () -> {};
            traffic.messages(1, 2 * pressures.size()).forEach(store::appendAndSync);
        };
        machine.runBackground();
        assertThat(store.isFull()).isTrue();
        store.diskSpace();
        machine.runBackground();

        assertThat(store.pressure()).isZero();
    }

    @Test
    void aJournalThatGrewWhileCheckpointsWereLateShrinksAgain() {
        Store store = machine.start();
        for (List<JournalRecord> records : traffic.messages(1, 100)) {
            store.appendAndSync(records);
            machine.runOnly("segments");
        }
        assertThat(machine.files("journal-")).hasSizeGreaterThan(8);

        for (List<JournalRecord> records : traffic.messages(1, 200)) {
            store.appendAndSync(records);
            machine.runBackground();
        }

        assertThat(machine.files("journal-")).hasSizeLessThanOrEqualTo(machine.options.usualSegments());
    }

    @Test
    void aStrainedDiskGetsFewerCheckpointsOnlyIfTheyAreCostly() {
        int ofOnePartition = checkpointsOnAStrainedDisk(1);

        assertThat(ofOnePartition).isGreaterThanOrEqualTo(8);
        assertThat(checkpointsOnAStrainedDisk(200)).isBetween(3, ofOnePartition / 2);
    }

    private static int checkpointsOnAStrainedDisk(int partitions) {
        var own = new Machine(1);
        var traffic = new Traffic();
        own.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
        own.disk.isStrained = true;
        Store store = own.start();
        var stateFiles = new HashSet<String>();
        for (int i = 0; i < 1500; i++) {
            store.appendAndSync(traffic.certified(List.of(traffic.batch(1 + i % partitions, 0, new byte[8000]))));
            if (i % 50 == 0) {
                store.diskSpace();
            }
            own.runBackground();
            stateFiles.addAll(own.files("state-"));
        }
        return stateFiles.size();
    }

    @Test
    void aStrainedDiskIsWrittenOnceWhateverItWasSaidToTakeAndSortedAfterwards() {
        machine.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
        machine.disk.isStrained = true;
        Store store = machine.start();
        store.diskSpace();
        for (int i = 0; i < 500; i++) {
            store.appendAndSync(traffic.certified(List.of(traffic.batch(7, 0, new byte[4 * Limits.KIB]))));
            machine.runBackground();
        }
        assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");

        machine.disk.isStrained = false;
        for (int second = 0; second < 5; second++) {
            store.diskSpace();
            machine.runBackground();
        }

        assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+");
    }
}
