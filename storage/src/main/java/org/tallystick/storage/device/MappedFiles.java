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

/** Reads through memory maps, which saves a system call for each read. What was read counts as resident until it is closed. */
final class MappedFiles implements Disk.Reader {
    private final Path folder;
    private final Arena arena = Arena.ofShared();
    private final Map<String, MemorySegment> maps = new ConcurrentHashMap<>();

    MappedFiles(Path folder) {
        this.folder = folder;
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        MemorySegment map = maps.get(file);
        if (map == null) {
            map = map(file);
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
                map = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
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
