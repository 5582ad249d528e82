package org.tallystick.simulator.machine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.faults.lies.Dice;
import org.tallystick.storage.device.Disk;

/**
 * A file's bytes, and what each sector held at the last sync. A sector's array is replaced and never changed, so copies of the
 * file share it, and all sectors of zeros are one array. Large messages are mostly zeros, and so take little memory.
 */
final class SimulatedFile {
    private static final int SECTOR = Disk.SECTOR_BYTES;
    private static final byte[] ZEROS = new byte[SECTOR];

    private Map<Integer, byte[]> syncedSectors = new HashMap<>();
    private byte[][] sectors = new byte[0][];
    private int size;
    private int syncedSize;

    int size() {
        return size;
    }

    void read(int position, ByteBuffer into) {
        for (int at = position; at < size && into.hasRemaining(); ) {
            int length = Math.min(SECTOR - at % SECTOR, Math.min(into.remaining(), size - at));
            into.put(sectors[at / SECTOR], at % SECTOR, length);
            at += length;
        }
    }

    void write(int position, ByteBuffer from) {
        int end = position + from.remaining();
        int had = sectors.length;
        if (Math.ceilDiv(end, SECTOR) > had) {
            sectors = Arrays.copyOf(sectors, Math.max(Math.ceilDiv(end, SECTOR), 2 * had));
            Arrays.fill(sectors, had, sectors.length, ZEROS);
        }
        willChange(position, end);
        byte[] changed = new byte[SECTOR];
        for (int at = position; at < end; ) {
            int length = Math.min(SECTOR - at % SECTOR, end - at);
            System.arraycopy(sectors[at / SECTOR], 0, changed, 0, SECTOR);
            from.get(changed, at % SECTOR, length);
            sectors[at / SECTOR] = Arrays.equals(changed, ZEROS) ? ZEROS : changed.clone();
            at += length;
        }
        size = Math.max(size, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            willChange(newSize, size);
            size = newSize;
            clearBeyondTheEnd();
        }
    }

    private void clearBeyondTheEnd() {
        Arrays.fill(sectors, Math.ceilDiv(size, SECTOR), sectors.length, ZEROS);
        if (size % SECTOR != 0) {
            sectors[size / SECTOR] = Arrays.copyOf(Arrays.copyOf(sectors[size / SECTOR], size % SECTOR), SECTOR);
        }
    }

    private void willChange(int from, int to) {
        for (int sector = from / SECTOR; sector * SECTOR < to; sector++) {
            syncedSectors.putIfAbsent(sector, sectors[sector]);
        }
    }

    void sync() {
        syncedSectors = new HashMap<>();
        syncedSize = size;
    }

    /** Leaves any of the outcomes that {@link Disk} allows. Returns true if some unsynced sector did not survive. */
    boolean losePower(Dice dice) {
        double survival = dice.oneOf(List.of(0.0, 0.5, 0.9, 1.0));
        boolean isTorn = false;
        for (Map.Entry<Integer, byte[]> sector : new TreeMap<>(syncedSectors).entrySet()) {
            if (!dice.chance(survival)) {
                sectors[sector.getKey()] = dice.chance(0.2) ? dice.bytes(SECTOR) : sector.getValue();
                isTorn = true;
            }
        }
        if (!dice.chance(survival)) {
            size = dice.nextInt(Math.min(size, syncedSize), Math.max(size, syncedSize) + 1);
        }
        clearBeyondTheEnd();
        sync();
        return isTorn;
    }

    /** The length without the zeros that were written ahead. */
    int usedBytes() {
        int used = size;
        while (used > 0 && sectors[(used - 1) / SECTOR][(used - 1) % SECTOR] == 0) {
            used--;
        }
        return used;
    }

    void flipBit(int position, int bit) {
        byte[] changed = sectors[position / SECTOR].clone();
        changed[position % SECTOR] ^= (byte) (1 << bit);
        sectors[position / SECTOR] = changed;
    }

    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.sectors = sectors.clone();
        copy.size = size;
        copy.syncedSize = size;
        return copy;
    }
}
