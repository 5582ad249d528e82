package org.tallystick.cold;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.tallystick.cold.objects.BusyStoreException;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.log.Limits;

/** An object store that a test can take down, or have alter what it is given. */
final class FaultyObjects implements ObjectStore {
    boolean isDown;
    boolean spoilsUploads;
    int listings;

    /** A put of the decisions fails, and leaves its bytes here for the test to store later. */
    boolean delaysDecisions;

    final Map<String, byte[]> delayed = new HashMap<>();
    long capacityBytes = Long.MAX_VALUE;
    private final Map<String, Integer> sizes = new HashMap<>();

    /** Each fails every read until it is written anew. */
    final Set<String> unreadable = new HashSet<>();

    /** Reads of these are to be tried again later. */
    final Set<String> throttled = new HashSet<>();

    final TreeSet<String> keys = new TreeSet<>();
    private final ObjectStore real;

    FaultyObjects(ObjectStore real) {
        this.real = real;
    }

    List<String> segments() {
        return keys.stream().filter(key -> nameOf(key).isPresent()).toList();
    }

    static Optional<SegmentName> nameOf(String key) {
        return SegmentName.parse(PeersLog.PARTITION, key.substring(key.lastIndexOf('/') + 1));
    }

    long usedBytes() {
        return sizes.values().stream().mapToLong(size -> size).sum();
    }

    byte[] whole(String key) throws IOException {
        return real.get(key, 0, 64 * Limits.MIB).orElseThrow();
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        if (usedBytes() + bytes.length > capacityBytes) {
            throw new IOException("No space left on device");
        }
        if (delaysDecisions && key.endsWith("/decisions")) {
            delayed.put(key, bytes);
            throw new IOException("Read timed out");
        }
        byte[] kept = bytes.clone();
        kept[kept.length / 2] ^= (byte) (spoilsUploads ? 1 : 0);
        reached().put(key, kept);
        keys.add(key);
        sizes.put(key, bytes.length);
        unreadable.remove(key);
    }

    @Override
    public Optional<byte[]> get(String key, int from, int length) throws IOException {
        if (throttled.contains(key)) {
            throw new BusyStoreException("SlowDown", new IOException("503"));
        } else if (unreadable.contains(key)) {
            throw new IOException("Input/output error");
        }
        return reached().get(key, from, length);
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        listings++;
        return reached().list(folder, after, limit);
    }

    @Override
    public List<String> folders(String folder, int limit) throws IOException {
        return reached().folders(folder, limit);
    }

    @Override
    public void delete(String key) throws IOException {
        reached().delete(key);
        keys.remove(key);
        sizes.remove(key);
    }

    private ObjectStore reached() throws IOException {
        if (isDown) {
            throw new IOException("it is down");
        }
        return real;
    }

    @Override
    public void close() {
        real.close();
    }
}
