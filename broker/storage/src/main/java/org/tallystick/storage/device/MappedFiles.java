package org.tallystick.storage.device;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads through memory maps, which saves a system call for each read. What is mapped counts as the process's memory until it is
 * closed, so files beyond a limit are read the ordinary way.
 */
final class MappedFiles implements Disk.Reader {
    private final Path folder;
    private final Disk.Reader unmapped;
    private final Arena arena = Arena.ofShared();
    private final Map<String, MemorySegment> maps = new ConcurrentHashMap<>();

    private long roomBytes;

    MappedFiles(Path folder, long maxBytes, Disk.Reader unmapped) {
        this.roomBytes = maxBytes;
        this.unmapped = unmapped;
        this.folder = folder;
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        MemorySegment map = maps.get(file);
        if (map == null) {
            map = map(file);
        }
        if (map.byteSize() == 0) {
            unmapped.read(file, position, into);
            return;
        }
        int length = Math.clamp(map.byteSize() - position, 0, into.remaining());
        try {
            if (length > 0) {
                MemorySegment.copy(
                        map,
                        ValueLayout.JAVA_BYTE,
                        position,
                        into.array(),
                        into.arrayOffset() + into.position(),
                        length);
                into.position(into.position() + length);
            }
        } catch (InternalError fault) {
            // This is how the JVM reports that the disk could not supply a mapped page.
            throw new IOException("cannot read " + folder.resolve(file) + " at byte " + position, fault);
        }
    }

    private synchronized MemorySegment map(String file) throws IOException {
        MemorySegment map = maps.get(file);
        if (map == null) {
            try (var channel = FileChannel.open(folder.resolve(file), StandardOpenOption.READ)) {
                long size = channel.size();
                map = size > roomBytes
                        ? MemorySegment.NULL
                        : channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
                roomBytes -= map.byteSize();
            } catch (IOException refused) {
                // No address space, say, which must not pass for rot. If the file itself is at fault, the ordinary read
                // says so.
                map = MemorySegment.NULL;
            }
            maps.put(file, map);
        }
        return map;
    }

    @Override
    public void close() {
        arena.close();
    }
}
