package org.tallystick.fuzz;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.Store;
import org.tallystick.storage.journal.Checksums;

/** A start and reads with one index value changed in any way, under a right checksum. No false batch may come back. */
final class IndexSubject implements Subject {
    private final MemoryFolder filled = MemoryFolder.filled();
    private final List<byte[]> keys = List.copyOf(filled.index.keySet());

    @Override
    public List<byte[]> seeds() {
        return IntStream.range(0, keys.size())
                .mapToObj(key -> new byte[] {(byte) key, 0, 11, 1})
                .toList();
    }

    @Override
    public void run(byte[] input) {
        byte[] key = keys.get(Subject.choiceOf(input, keys.size()));
        byte[] original = Objects.requireNonNull(filled.index.get(key));
        byte[] value = Arrays.copyOf(original, original.length - Checksums.BYTES);
        for (var edits = new ByteReader(Subject.restOf(input)); edits.remaining() >= 3; ) {
            value[edits.u16() % value.length] = (byte) edits.u8();
        }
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
