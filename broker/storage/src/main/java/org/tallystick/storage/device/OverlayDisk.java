package org.tallystick.storage.device;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder as it would be after the changes made to it, none of which reach it. Its files are only ever opened for
 * reading. One that is written to is first copied to a scratch folder.
 */
public final class OverlayDisk implements Disk {
    /** What one or more names stand for. */
    private static final class Content {
        Path path;
        long size;
        boolean isCopy;

        Content(Path path, long size, boolean isCopy) {
            this.path = path;
            this.size = size;
            this.isCopy = isCopy;
        }
    }

    private final Path folder;
    private final Path scratch;
    private final @Nullable FileChannel lock;
    private final Map<String, Content> files = new HashMap<>();

    private OverlayDisk(Path folder, Path scratch, @Nullable FileChannel lock) {
        this.folder = folder;
        this.scratch = scratch;
        this.lock = lock;
    }

    /** Until it is closed, no node can start in the folder. */
    public static OverlayDisk open(Path folder, Path scratch) throws IOException {
        var disk = new OverlayDisk(folder, scratch, FolderLock.share(folder));
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                disk.files.put(path.getFileName().toString(), new Content(path, Files.size(path), false));
            }
        } catch (IOException e) {
            disk.close();
            throw e;
        }
        disk.files.remove(FolderLock.FILE);
        return disk;
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized void create(String file) throws IOException {
        files.put(file, new Content(Files.createTempFile(scratch, "copy-", ""), 0, true));
    }

    @Override
    public synchronized long size(String file) throws IOException {
        return contentOf(file).size;
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        Path path;
        int length;
        synchronized (this) {
            Content content = contentOf(file);
            path = content.path;
            length = Math.clamp(content.size - position, 0, into.remaining());
        }
        ByteBuffer part = into.slice(into.position(), length);
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            for (int count = 0; count >= 0 && part.hasRemaining(); ) {
                count = channel.read(part, position + part.position());
            }
        }
        into.position(into.position() + part.position());
    }

    @Override
    public synchronized void write(String file, long position, ByteBuffer bytes) throws IOException {
        Content content = contentOf(file);
        if (!content.isCopy) {
            Path copy = Files.createTempFile(scratch, "copy-", "");
            try (OutputStream out = Files.newOutputStream(copy)) {
                Files.copy(content.path, out);
            }
            content.path = copy;
            content.isCopy = true;
        }
        try (var channel = FileChannel.open(content.path, StandardOpenOption.WRITE)) {
            long next = position;
            while (bytes.hasRemaining()) {
                next += channel.write(bytes, next);
            }
            content.size = Math.max(content.size, next);
        }
    }

    @Override
    public synchronized void truncate(String file, long size) throws IOException {
        Content content = contentOf(file);
        content.size = Math.min(content.size, size);
    }

    @Override
    public synchronized void rename(String from, String to) throws IOException {
        Content content = contentOf(from);
        files.remove(from);
        files.put(to, content);
    }

    @Override
    public synchronized void delete(String file) {
        files.remove(file);
    }

    @Override
    public synchronized boolean link(String file, String otherName) throws IOException {
        files.put(otherName, contentOf(file));
        return true;
    }

    @Override
    public synchronized boolean hasOtherName(String file) throws IOException {
        return Collections.frequency(files.values(), contentOf(file)) > 1;
    }

    @Override
    public void sync(String file) {}

    @Override
    public void syncFolder() {}

    @Override
    public String describe(String file) {
        return folder.resolve(file).toString();
    }

    @Override
    public void close() throws IOException {
        if (lock != null) {
            lock.close();
        }
    }

    private Content contentOf(String file) throws IOException {
        Content content = files.get(file);
        if (content == null) {
            throw new NoSuchFileException(describe(file), null, "it is missing");
        }
        return content;
    }
}
