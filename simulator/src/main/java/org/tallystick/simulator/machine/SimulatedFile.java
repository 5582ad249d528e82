package org.tallystick.simulator.machine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.simulator.world.Dice;
import org.tallystick.storage.device.Disk;

/** A file's bytes, and what each sector held at the last sync. */
final class SimulatedFile {
    private static final int SECTOR = Disk.SECTOR_BYTES;

    private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;

    int size() {
        return size;
    }

    void read(int position, ByteBuffer into) {
        if (position < size) {
            into.put(bytes, position, Math.min(into.remaining(), size - position));
        }
    }

    void write(int position, ByteBuffer from) {
        int end = position + from.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.ceilDiv(Math.max(end, 2 * bytes.length), SECTOR) * SECTOR);
        }
        willChange(position, end);
        from.get(bytes, position, from.remaining());
        size = Math.max(size, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            willChange(newSize, size);
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    private void willChange(int from, int to) {
        for (int sector = from / SECTOR; sector * SECTOR < to; sector++) {
            syncedSectors.computeIfAbsent(sector, s -> Arrays.copyOfRange(bytes, s * SECTOR, (s + 1) * SECTOR));
        }
    }

    void sync() {
        syncedSectors.clear();
        syncedSize = size;
    }

    /** Leaves any of the outcomes that {@link Disk} allows. Returns true if some unsynced sector did not survive. */
    boolean losePower(Dice dice) {
        double survival = dice.oneOf(List.of(0.0, 0.5, 0.9, 1.0));
        boolean isTorn = false;
        for (Map.Entry<Integer, byte[]> sector : syncedSectors.entrySet()) {
            if (!dice.chance(survival)) {
                byte[] left = dice.chance(0.2) ? dice.bytes(SECTOR) : sector.getValue();
                System.arraycopy(left, 0, bytes, sector.getKey() * SECTOR, SECTOR);
                isTorn = true;
            }
        }
        if (!dice.chance(survival)) {
            size = dice.nextInt(Math.min(size, syncedSize), Math.max(size, syncedSize) + 1);
        }
        Arrays.fill(bytes, size, bytes.length, (byte) 0);
        sync();
        return isTorn;
    }

    /** The length without the zeros that were written ahead. */
    int usedBytes() {
        int used = size;
        while (used > 0 && bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }

    void flipBit(int position, int bit) {
        bytes[position] ^= (byte) (1 << bit);
    }

    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.bytes = bytes.clone();
        copy.size = size;
        copy.syncedSize = size;
        return copy;
    }
}
