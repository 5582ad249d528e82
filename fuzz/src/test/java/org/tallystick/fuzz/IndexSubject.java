package org.tallystick.fuzz;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.Store;
import org.tallystick.storage.journal.Checksums;

/** A start and reads with one index value replaced by any bytes, under a right checksum. No false batch may come back. */
final class IndexSubject implements Subject {
    private final MemoryFolder filled = MemoryFolder.filled();
    private final List<byte[]> keys = List.copyOf(filled.index.keySet());

    @Override
    public List<byte[]> seeds() {
        var seeds = new ArrayList<byte[]>();
        filled.index
                .values()
                .forEach(value -> seeds.add(
                        Subject.choosing(seeds.size(), Arrays.copyOf(value, value.length - Checksums.BYTES))));
        return seeds;
    }

    @Override
    public void run(byte[] input) {
        byte[] key = keys.get(Subject.choiceOf(input, keys.size()));
        byte[] value = Subject.restOf(input);
        var checksum = new CRC32C();
        checksum.update(key);
        checksum.update(value);
        MemoryFolder folder = filled.copy();
        folder.index.put(
                key,
                ByteBuffer.allocate(value.length + Checksums.BYTES)
                        .put(value)
                        .putInt((int) checksum.getValue())
                        .array());

        Store store = folder.open();
        for (Batch batch : MemoryFolder.readAll(store, store.recovered())) {
            Subject.require(Recording.HONEST.isInLog(batch.header()), "a false batch was returned as good");
        }
    }
}
