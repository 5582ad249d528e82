package org.tallystick.faults.machine;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * The list of what a node has written and not yet synced. A killed process's writes live on in the kernel's page cache,
 * so SIGKILL alone loses nothing. The node keeps this list in a mapped file, which outlives it; whoever killed it then
 * calls {@link #cutPower}. A write is listed before it starts and stays listed until its sync has returned.
 */
public final class UnsyncedWrites {
    private static final int SLOTS = 1024;
    private static final int SLOT_BYTES = 128;
    private static final int MAX_NAME_BYTES = 96;
    // A slot: kind, name length, position, length, size before, name. The kind is written last.
    private static final byte FREE = 0;
    private static final byte WRITE = 1;
    private static final byte CREATION = 2;

    private record Entry(int slot, byte kind, String file, long position, long length, long sizeBefore) {}

    private final ByteBuffer slots;
    private final List<Entry> entries = new ArrayList<>();
    private final BitSet taken = new BitSet();

    public UnsyncedWrites(Path file) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) SLOTS * SLOT_BYTES);
        }
        for (int slot = 0; slot < SLOTS; slot++) {
            int at = slot * SLOT_BYTES;
            if (slots.get(at) != FREE) {
                byte[] name = new byte[slots.get(at + 1)];
                slots.get(at + 32, name);
                taken.set(slot);
                entries.add(new Entry(
                        slot,
                        slots.get(at),
                        new String(name, StandardCharsets.UTF_8),
                        slots.getLong(at + 8),
                        slots.getLong(at + 16),
                        slots.getLong(at + 24)));
            }
        }
    }

    /** A write that continues a listed one joins it, because a long file is written in thousands of pieces. */
    synchronized void willWrite(String file, long position, long length, long sizeBefore) {
        for (int i = 0; i < entries.size(); i++) {
            Entry before = entries.get(i);
            if (before.kind() == WRITE
                    && before.file().equals(file)
                    && before.position() + before.length() == position) {
                long both = before.length() + length;
                slots.putLong(before.slot() * SLOT_BYTES + 16, both);
                entries.set(i, new Entry(before.slot(), WRITE, file, before.position(), both, before.sizeBefore()));
                return;
            }
        }
        add(WRITE, file, position, length, sizeBefore);
    }

    synchronized void willCreate(String file) {
        add(CREATION, file, 0, 0, 0);
    }

    synchronized void synced(String file) {
        remove(entry -> entry.kind() == WRITE && entry.file().equals(file));
    }

    synchronized void syncedFolder() {
        remove(entry -> entry.kind() == CREATION);
    }

    /** A rename or a deletion is taken to have reached the disk. What was unsynced follows the file to its new name. */
    synchronized void moved(String from, @Nullable String to) {
        List<Entry> moving = entries.stream()
                .filter(entry -> entry.kind() == WRITE && entry.file().equals(from))
                .toList();
        remove(entry -> entry.file().equals(from));
        if (to != null) {
            moving.forEach(entry -> add(WRITE, to, entry.position(), entry.length(), entry.sizeBefore()));
        }
    }

    /**
     * Undoes what is listed, once the node is dead: zeroes the writes, takes files back to their synced sizes, and removes
     * those whose names were never synced.
     *
     * @return how many written bytes were lost
     */
    public synchronized long cutPower(Path folder) throws IOException {
        long lost = 0;
        for (Entry entry : entries) {
            Path file = folder.resolve(entry.file());
            if (entry.kind() == CREATION) {
                Files.deleteIfExists(file);
            } else if (Files.exists(file)) {
                try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.truncate(entry.sizeBefore());
                    long end = Math.min(entry.position() + entry.length(), channel.size());
                    for (long at = entry.position(); at < end; ) {
                        at += channel.write(ByteBuffer.allocate((int) Math.min(end - at, Limits.MIB)), at);
                    }
                }
            }
            lost += entry.length();
        }
        remove(_ -> true);
        return lost;
    }

    private void add(byte kind, String file, long position, long length, long sizeBefore) {
        byte[] name = file.getBytes(StandardCharsets.UTF_8);
        int slot = taken.nextClearBit(0);
        if (slot >= SLOTS || name.length > MAX_NAME_BYTES) {
            throw new IllegalStateException("Cannot list an unsynced write to " + file + ", so a crash would keep it");
        }
        int at = slot * SLOT_BYTES;
        slots.put(at + 1, (byte) name.length).put(at + 32, name);
        slots.putLong(at + 8, position).putLong(at + 16, length).putLong(at + 24, sizeBefore);
        VarHandle.storeStoreFence();
        slots.put(at, kind);
        taken.set(slot);
        entries.add(new Entry(slot, kind, file, position, length, sizeBefore));
    }

    private void remove(Predicate<Entry> which) {
        for (Iterator<Entry> rest = entries.iterator(); rest.hasNext(); ) {
            Entry entry = rest.next();
            if (which.test(entry)) {
                slots.put(entry.slot() * SLOT_BYTES, FREE);
                taken.clear(entry.slot());
                rest.remove();
            }
        }
        VarHandle.storeStoreFence();
    }
}
