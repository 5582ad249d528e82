package org.tallystick.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.KeyValueStore;

/** The key-value store, with a checksum over each key and value. Damage throws {@link MalformedException}. */
final class Tables {
    private final KeyValueStore store;

    Tables(KeyValueStore store) {
        this.store = store;
    }

    static KeyValueStore.Entry entry(ByteWriter key, Encodable value) {
        byte[] keyBytes = key.toArray();
        var out = new ByteWriter(64).put(value);
        int length = out.size();
        byte[] sealed = Arrays.copyOf(out.array(), length + Integer.BYTES);
        ByteBuffer.wrap(sealed).putInt(length, checksum(keyBytes, sealed, length));
        return new KeyValueStore.Entry(keyBytes, sealed);
    }

    /** Among the keys that are {@code prefix} and one more number, the value of the last up to {@code number}. */
    <T> @Nullable T floor(ByteWriter prefix, long number, Function<ByteReader, T> read) throws IOException {
        byte[] start = prefix.toArray();
        KeyValueStore.Entry found = store.floor(prefix.i64(number).toArray());
        return found != null && startsWith(found.key(), start) ? decode(found.key(), found.value(), read) : null;
    }

    <T> List<T> readAll(Table table, Function<ByteReader, T> read) throws IOException {
        byte[] prefix = table.key().toArray();
        var values = new ArrayList<T>();
        store.scan(prefix, (key, value) -> startsWith(key, prefix) && values.add(decode(key, value, read)));
        return values;
    }

    void writeAndFlush(List<KeyValueStore.Entry> entries) throws IOException {
        store.write(entries);
        store.flush();
    }

    private static <T> T decode(byte[] key, byte[] value, Function<ByteReader, T> read) {
        int length = value.length - Integer.BYTES;
        MalformedException.require(
                length >= 0 && ByteBuffer.wrap(value).getInt(length) == checksum(key, value, length),
                "an index entry's checksum is wrong");
        return ByteReader.decode(ByteBuffer.wrap(value, 0, length), read);
    }

    private static int checksum(byte[] key, byte[] value, int length) {
        var crc = new CRC32C();
        crc.update(key);
        crc.update(value, 0, length);
        return (int) crc.getValue();
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
