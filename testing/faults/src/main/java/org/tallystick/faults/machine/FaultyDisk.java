package org.tallystick.faults.machine;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.storage.device.Disk;

/** A disk whose syncs can be made slow, and which lists its unsynced writes so that a crash can lose them. */
public final class FaultyDisk implements Disk {
    private final Disk disk;
    private final UnsyncedWrites unsynced;
    private final FaultSwitches switches;

    public FaultyDisk(Disk disk, UnsyncedWrites unsynced, FaultSwitches switches) {
        this.disk = disk;
        this.unsynced = unsynced;
        this.switches = switches;
    }

    @Override
    public void create(String file) throws IOException {
        unsynced.willCreate(file);
        disk.create(file);
    }

    @Override
    public void write(String file, long position, ByteBuffer bytes) throws IOException {
        unsynced.willWrite(file, position, bytes.remaining(), disk.size(file));
        disk.write(file, position, bytes);
    }

    @Override
    public void writeInBulk(String file, long position, ByteBuffer bytes) throws IOException {
        unsynced.willWrite(file, position, bytes.remaining(), disk.size(file));
        disk.writeInBulk(file, position, bytes);
    }

    @Override
    public void willRead(List<Part> parts) {
        disk.willRead(parts);
    }

    @Override
    public Reader openBulkReader() {
        return disk.openBulkReader();
    }

    @Override
    public void sync(String file) throws IOException {
        dawdle();
        disk.sync(file);
        unsynced.synced(file);
    }

    @Override
    public void checkOpenFiles() throws IOException {
        disk.checkOpenFiles();
    }

    @Override
    public void syncFolder() throws IOException {
        dawdle();
        disk.syncFolder();
        unsynced.syncedFolder();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        unsynced.moved(to, null);
        disk.rename(from, to);
        unsynced.moved(from, to);
    }

    @Override
    public void delete(String file) throws IOException {
        disk.delete(file);
        unsynced.moved(file, null);
    }

    @Override
    public boolean link(String file, String otherName) throws IOException {
        unsynced.willCreate(otherName);
        return disk.link(file, otherName);
    }

    @Override
    public boolean hasOtherName(String file) throws IOException {
        return disk.hasOtherName(file);
    }

    private void dawdle() throws InterruptedIOException {
        long millis = switches.millis(Fault.SLOW_DISK);
        if (millis > 0) {
            switches.fire(Fault.SLOW_DISK, 1);
            try {
                Thread.sleep(millis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted during a slow sync");
            }
        }
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public long size(String file) throws IOException {
        return disk.size(file);
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        disk.read(file, position, into);
    }

    @Override
    public void truncate(String file, long size) throws IOException {
        disk.truncate(file, size);
    }

    @Override
    public boolean isStrained() {
        return disk.isStrained();
    }

    @Override
    public void hurry(boolean isUrgent) {
        disk.hurry(isUrgent);
    }

    @Override
    public long freeBytes() throws IOException {
        return disk.freeBytes();
    }

    @Override
    public String describe(String file) {
        return disk.describe(file);
    }

    @Override
    public void close() throws IOException {
        disk.close();
    }
}
