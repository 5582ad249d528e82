package org.tallystick.storage;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.tallystick.storage.device.KeyValueStore;

final class MemoryKeyValues implements KeyValueStore {
    private final TestPower testPower;
    private final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private final TreeMap<byte[], byte[]> flushed = new TreeMap<>(Arrays::compareUnsigned);
    boolean failsWrites;

    /** Runs between an archive pass's start and its write, where a real one runs alongside other threads. */
    Runnable beforeWrite = () -> {};

    MemoryKeyValues(TestPower testPower) {
        this.testPower = testPower;
    }

    void losePower(Random random) {
        if (random.nextBoolean()) {
            entries.clear();
            entries.putAll(flushed);
        }
        flushed.clear();
        flushed.putAll(entries);
    }

    int size() {
        return entries.size();
    }

    long bytes() {
        return entries.entrySet().stream()
                .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
                .sum();
    }

    void flipBitIn(char table) {
        entries.ceilingEntry(new byte[] {(byte) table}).getValue()[5] ^= 1;
    }

    @Override
    public void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
        for (var entry : entries.tailMap(from).entrySet()) {
            if (!visitor.test(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public void write(List<Entry> batch) throws IOException {
        beforeWrite.run();
        testPower.step();
        if (failsWrites) {
            throw new IOException("the index: No space left on device");
        }
        batch.forEach(entry -> entries.compute(entry.key(), (_, _) -> entry.value()));
    }

    @Override
    public void flush() {
        testPower.step();
        flushed.clear();
        flushed.putAll(entries);
    }

    @Override
    public void clear() {
        testPower.step();
        entries.clear();
        flushed.clear();
    }

    @Override
    public void close() {}
}
