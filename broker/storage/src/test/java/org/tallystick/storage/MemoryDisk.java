package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tallystick.storage.device.Disk;

/** A disk that is as unkind in a power cut as {@link Disk} allows. */
final class MemoryDisk implements Disk {
    private static final Pattern SEALED = Pattern.compile("(history|state)-[0-9]+");

    private final TestPower testPower;
    private Map<String, File> files = new TreeMap<>();
    private Map<String, File> syncedFiles = new TreeMap<>();
    private final List<Consumer<Map<String, File>>> unsyncedNames = new ArrayList<>();
    long bytesRead;
    long bytesWritten;
    long freeBytes = Long.MAX_VALUE;
    int syncs;
    int createdSegments;
    boolean isFull;
    boolean isStrained;
    boolean failsSyncs;

    private static final class File {
        byte[] bytes = {};
        byte[] synced = {};
        final BitSet unsyncedSectors = new BitSet();

        void sync() {
            synced = bytes.clone();
            unsyncedSectors.clear();
        }

        void tear(Random random) {
            int size = random.nextInt(3) > 0
                    ? bytes.length
                    : random.nextInt(Math.min(bytes.length, synced.length), Math.max(bytes.length, synced.length) + 1);
            byte[] torn = Arrays.copyOf(synced, size);
            int lossPercent = List.of(0, 10, 50, 100).get(random.nextInt(4));
            unsyncedSectors.stream().map(sector -> sector * SECTOR_BYTES).forEach(from -> {
                boolean isLost = random.nextInt(100) < lossPercent;
                boolean isGarbage = isLost && random.nextInt(4) == 0;
                for (int i = from; i < Math.min(from + SECTOR_BYTES, Math.min(size, bytes.length)); i++) {
                    torn[i] = isGarbage ? (byte) random.nextInt() : isLost ? torn[i] : bytes[i];
                }
            });
            bytes = torn;
            sync();
        }
    }

    MemoryDisk(TestPower testPower) {
        this.testPower = testPower;
    }

    void losePower(Random random) {
        unsyncedNames.stream().filter(_ -> random.nextBoolean()).forEach(change -> change.accept(syncedFiles));
        unsyncedNames.clear();
        files = new TreeMap<>(syncedFiles);
        files.values().forEach(file -> file.tear(random));
    }

    void flipBit(String file, long position) throws IOException {
        file(file).bytes[(int) position] ^= 4;
        file(file).synced[(int) position] ^= 4;
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void create(String name) {
        assertThat(files).doesNotContainKey(name);
        createdSegments += name.startsWith("journal-") ? 1 : 0;
        var file = new File();
        changeNames(names -> names.put(name, file));
    }

    @Override
    public long size(String file) throws IOException {
        return file(file).bytes.length;
    }

    @Override
    public void read(String name, long position, ByteBuffer into) throws IOException {
        byte[] bytes = file(name).bytes;
        int length = (int) Math.min(into.remaining(), bytes.length - position);
        if (length > 0) {
            into.put(bytes, (int) position, length);
            bytesRead += length;
        }
    }

    @Override
    public void write(String name, long position, ByteBuffer bytes) throws IOException {
        testPower.step();
        File file = file(name);
        int from = (int) position;
        assertThat(from % SECTOR_BYTES + bytes.remaining() % SECTOR_BYTES).isZero();
        assertThat(from).isLessThanOrEqualTo(file.bytes.length);
        syncedFiles.forEach((synced, same) -> {
            if (same.equals(file) && SEALED.matcher(synced).matches()) {
                throw new AssertionError("A crash could leave new contents under the name " + synced);
            }
        });
        int to = from + (isFull ? bytes.remaining() / 2 : bytes.remaining());
        file.bytes = Arrays.copyOf(file.bytes, Math.max(file.bytes.length, to));
        bytes.get(file.bytes, from, to - from);
        bytesWritten += to - from;
        file.unsyncedSectors.set(from / SECTOR_BYTES, Math.ceilDiv(to, SECTOR_BYTES));
        if (isFull) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public void truncate(String name, long size) throws IOException {
        testPower.step();
        file(name).bytes = Arrays.copyOf(file(name).bytes, (int) size);
    }

    @Override
    public void sync(String file) throws IOException {
        testPower.step();
        syncs++;
        if (failsSyncs) {
            throw new IOException("Input/output error");
        }
        file(file).sync();
    }

    @Override
    public void rename(String from, String to) {
        assertThat(files.keySet().stream().filter(name -> name.startsWith(to + ".")))
                .as("the segments that %s points into are named durably", to)
                .allMatch(syncedFiles::containsKey);
        changeNames(names -> {
            File file = names.remove(from);
            if (file != null) {
                names.put(to, file);
            }
        });
    }

    @Override
    public void delete(String file) {
        changeNames(names -> names.remove(file));
    }

    @Override
    public boolean link(String name, String otherName) throws IOException {
        assertThat(files).doesNotContainKey(otherName);
        File file = file(name);
        changeNames(names -> names.put(otherName, file));
        return true;
    }

    @Override
    public boolean hasOtherName(String name) throws IOException {
        return Collections.frequency(files.values(), file(name)) > 1;
    }

    /** Counts a file once, however many names it has. */
    long usedBytes() {
        return files.values().stream()
                .distinct()
                .mapToLong(file -> file.bytes.length)
                .sum();
    }

    @Override
    public void syncFolder() {
        testPower.step();
        syncedFiles = new TreeMap<>(files);
        unsyncedNames.clear();
    }

    @Override
    public boolean isStrained() {
        return isStrained;
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    @Override
    public void close() {}

    private void changeNames(Consumer<Map<String, File>> change) {
        testPower.step();
        change.accept(files);
        unsyncedNames.add(change);
    }

    private File file(String name) throws IOException {
        File file = files.get(name);
        if (file == null) {
            throw new IOException("no such file: " + name);
        }
        return file;
    }
}
