package org.tallystick.stories.rig;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import org.tallystick.storage.device.Disk;

/** Says how many bytes each read takes, so that it can be charged for. */
record ChargedDisk(Disk disk, IntConsumer charge) implements Disk {
    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        charge.accept(into.remaining());
        disk.read(file, position, into);
    }

    /** An archive pass reads mapped files, which costs it next to nothing. */
    @Override
    public Reader openBulkReader() {
        return disk.openBulkReader();
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public void create(String file) throws IOException {
        disk.create(file);
    }

    @Override
    public long size(String file) throws IOException {
        return disk.size(file);
    }

    @Override
    public void write(String file, long position, ByteBuffer bytes) throws IOException {
        disk.write(file, position, bytes);
    }

    @Override
    public void truncate(String file, long size) throws IOException {
        disk.truncate(file, size);
    }

    @Override
    public void sync(String file) throws IOException {
        disk.sync(file);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String file) throws IOException {
        disk.delete(file);
    }

    @Override
    public boolean link(String file, String otherName) throws IOException {
        return disk.link(file, otherName);
    }

    @Override
    public boolean hasOtherName(String file) throws IOException {
        return disk.hasOtherName(file);
    }

    @Override
    public void syncFolder() throws IOException {
        disk.syncFolder();
    }

    @Override
    public void close() throws IOException {
        disk.close();
    }
}
