package org.tallystick.simulator.machine;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.tallystick.faults.lies.Dice;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.storage.device.Disk;

/** A folder in memory that keeps, across a power cut, no more than {@link Disk} promises. */
public final class SimulatedDisk implements Disk {
    private final PowerSupply power;
    private final LongSupplier freeBytes;
    private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
    private final Map<String, SimulatedFile> syncedNames = new TreeMap<>();
    private final List<Runnable> unsyncedNameChanges = new ArrayList<>();
    private long syncs;
    private boolean failsNextSync;
    private boolean hasSyncFailed;

    /** One that never fills, and fails only when it is told to {@link #losePower}. */
    public SimulatedDisk() {
        this(new PowerSupply(), () -> Long.MAX_VALUE);
    }

    SimulatedDisk(PowerSupply power, LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
        this.power = power;
    }

    @Override
    public long freeBytes() {
        return freeBytes.getAsLong();
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void create(String name) throws IOException {
        power.draw();
        var file = new SimulatedFile();
        if (files.putIfAbsent(name, file) != null) {
            throw new FileAlreadyExistsException(name);
        }
        unsyncedNameChanges.add(() -> syncedNames.put(name, file));
    }

    @Override
    public long size(String name) throws IOException {
        return file(name).size();
    }

    @Override
    public void read(String name, long position, ByteBuffer into) throws IOException {
        file(name).read((int) Math.min(position, Integer.MAX_VALUE), into);
    }

    @Override
    public void write(String name, long position, ByteBuffer bytes) throws IOException {
        power.draw();
        file(name).write(Math.toIntExact(position), bytes);
    }

    @Override
    public void truncate(String name, long size) throws IOException {
        power.draw();
        file(name).truncate(Math.toIntExact(size));
    }

    @Override
    public void sync(String name) throws IOException {
        power.draw();
        Invariant.RECOVERY_KEEPS_WHAT_WAS_SYNCED.require(
                !hasSyncFailed, () -> name + " was synced after a sync had failed");
        if (failsNextSync) {
            failsNextSync = false;
            hasSyncFailed = true;
            throw new IOException("simulated failure of a sync");
        }
        file(name).sync();
        syncs++;
    }

    @Override
    public void rename(String from, String to) throws IOException {
        power.draw();
        SimulatedFile file = file(from);
        files.remove(from);
        files.put(to, file);
        unsyncedNameChanges.add(() -> {
            syncedNames.remove(from, file);
            syncedNames.put(to, file);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        power.draw();
        SimulatedFile file = file(name);
        files.remove(name);
        unsyncedNameChanges.add(() -> syncedNames.remove(name, file));
    }

    @Override
    public boolean link(String name, String otherName) throws IOException {
        power.draw();
        SimulatedFile file = file(name);
        if (files.putIfAbsent(otherName, file) != null) {
            throw new FileAlreadyExistsException(otherName);
        }
        unsyncedNameChanges.add(() -> syncedNames.put(otherName, file));
        return true;
    }

    @Override
    public boolean hasOtherName(String name) throws IOException {
        return Collections.frequency(files.values(), file(name)) > 1;
    }

    @Override
    public void syncFolder() {
        power.draw();
        syncedNames.clear();
        syncedNames.putAll(files);
        unsyncedNameChanges.clear();
    }

    @Override
    public void close() {}

    private SimulatedFile file(String name) throws NoSuchFileException {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    long sizeBytes(String namePrefix) {
        return files.subMap(namePrefix, namePrefix + Character.MAX_VALUE).values().stream()
                .distinct()
                .mapToLong(SimulatedFile::size)
                .sum();
    }

    long syncs() {
        return syncs;
    }

    boolean hasSyncFailed() {
        return hasSyncFailed;
    }

    void failNextSync(boolean fails) {
        failsNextSync = fails;
    }

    /** Returns true if a write was torn. */
    public boolean losePower(Dice dice) {
        hasSyncFailed = false;
        dice.someOf(unsyncedNameChanges, 0.5).forEach(Runnable::run);
        unsyncedNameChanges.clear();
        boolean isTorn = false;
        files.clear();
        var copies = new IdentityHashMap<SimulatedFile, SimulatedFile>();
        for (Map.Entry<String, SimulatedFile> named : syncedNames.entrySet()) {
            isTorn |= named.getValue().losePower(dice);
            named.setValue(copies.computeIfAbsent(named.getValue(), SimulatedFile::copy));
            files.put(named.getKey(), named.getValue());
        }
        return isTorn;
    }

    record Bit(String file, int position, int index) {}

    /** Often near a file's end, where rot looks most like a torn write. */
    Optional<Bit> anyBit(Dice dice) {
        return dice.shuffled(files.entrySet()).stream()
                .filter(file -> file.getValue().usedBytes() > 0)
                .findFirst()
                .map(file -> {
                    int length = file.getValue().usedBytes();
                    int fromEnd = dice.nextInt(dice.nextBoolean() ? length : Math.min(length, 4 * SECTOR_BYTES));
                    return new Bit(file.getKey(), length - 1 - fromEnd, dice.nextInt(8));
                });
    }

    Bit lastBitOfFirst(String namePrefix) {
        return files.entrySet().stream()
                .filter(file -> file.getKey().startsWith(namePrefix))
                .map(file -> new Bit(file.getKey(), file.getValue().usedBytes() - 1, 0))
                .findFirst()
                .orElseThrow();
    }

    void flip(Bit bit) {
        Objects.requireNonNull(files.get(bit.file)).flipBit(bit.position, bit.index);
    }

    SimulatedDisk copy() {
        return copyOn(power, freeBytes);
    }

    /** For another machine. */
    SimulatedDisk copyOn(PowerSupply itsPower, LongSupplier itsFreeBytes) {
        var copy = new SimulatedDisk(itsPower, itsFreeBytes);
        var copies = new IdentityHashMap<SimulatedFile, SimulatedFile>();
        files.forEach((name, file) -> copy.files.put(name, copies.computeIfAbsent(file, SimulatedFile::copy)));
        copy.syncedNames.putAll(copy.files);
        return copy;
    }
}
