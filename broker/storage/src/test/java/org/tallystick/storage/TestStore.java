package org.tallystick.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;

/** A store on memory devices, with the verbs that the tests are told in. */
final class TestStore {
    static final StoreOptions SMALL = new StoreOptions(512, 8192, 8192, 6000);

    final TestPower testPower = new TestPower();
    final MemoryDisk disk = new MemoryDisk(testPower);
    final MemoryKeyValues index = new MemoryKeyValues(testPower);
    final ArrayDeque<Runnable> background = new ArrayDeque<>();
    final List<String> notes = new ArrayList<>();
    final Random random;
    StoreOptions options = SMALL;

    TestStore(long seed) {
        random = new Random(seed);
    }

    Store start() {
        background.clear();
        return Store.open(disk, index, SampleRecords.SEAT, options, background::add, random, notes::add);
    }

    /** Starts, appends, and leaves the store running. */
    Store run(List<List<JournalRecord>> appends) {
        Store store = start();
        for (List<JournalRecord> records : appends) {
            store.appendAndSync(records);
            runBackground();
        }
        return store;
    }

    void runBackground() {
        while (!background.isEmpty()) {
            background.remove().run();
        }
    }

    void runOnly(String name) {
        for (Runnable task : List.copyOf(background)) {
            if (task.toString().equals(name)) {
                background.remove(task);
                task.run();
            }
        }
    }

    void losePower() {
        disk.losePower(random);
        index.losePower(random);
    }

    List<String> files(String prefix) {
        return disk.list().stream().filter(file -> file.startsWith(prefix)).toList();
    }

    long bytesIn(String prefix) throws IOException {
        long bytes = 0;
        for (String file : files(prefix)) {
            bytes += disk.size(file);
        }
        return bytes;
    }

    /** Returns the damage that a whole round finds. */
    static List<Height> scrubAll(Store store) {
        store.scrub(Integer.MAX_VALUE);
        return store.damage();
    }
}
