package org.tallystick.config;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes a file so that a power cut leaves the old one or the new, and never a part. */
public final class AtomicFile {
    public static final String FOR_ALL = "rw-r--r--";
    public static final String FOR_OWNER = "rw-------";

    private static final String DRAFT = ".draft";

    private AtomicFile() {}

    /** True for what a write leaves behind if its process is killed. */
    public static boolean isDraft(Path file) {
        String name = String.valueOf(file.getFileName());
        return name.startsWith(DRAFT) && name.endsWith(".tmp");
    }

    /**
     * A file that exists is replaced where it really lies, and keeps its owner. Otherwise a key behind a link would stay as it was, and
     * one that root has rewritten would be closed to its node.
     */
    public static void write(Path file, byte[] content, String permissions) throws IOException {
        write(file, out -> out.write(content), permissions, false);
    }

    /** Like {@link #write}, but a file that exists keeps its mode and its access list too, so whoever could read it still can. */
    public static void writeKeepingAccess(Path file, byte[] content, String permissionsIfNew) throws IOException {
        write(file, out -> out.write(content), permissionsIfNew, Files.exists(file));
    }

    /** Writes all of a file's bytes. If it throws, the old file stays. */
    public interface Filler {
        void writeTo(OutputStream out) throws IOException;
    }

    /** For a file of any size. One that exists keeps its mode. */
    public static void write(Path file, Filler content, String permissionsIfNew) throws IOException {
        boolean keepsMode = Files.exists(file)
                && file.getFileSystem().supportedFileAttributeViews().contains("posix");
        write(
                file,
                content,
                keepsMode ? PosixFilePermissions.toString(Files.getPosixFilePermissions(file)) : permissionsIfNew,
                false);
    }

    private static void write(Path file, Filler content, String permissions, boolean keepsAccess) throws IOException {
        boolean exists = Files.exists(file);
        Path target = exists ? file.toRealPath() : file;
        Path folder = SyncedFiles.createFolders(JsonFile.folderOf(target));
        boolean isPosix = folder.getFileSystem().supportedFileAttributeViews().contains("posix");
        // A temporary file starts out readable by its owner alone.
        Path draft = Files.createTempFile(folder, DRAFT, ".tmp");
        try {
            if (isPosix && keepsAccess) {
                Files.copy(target, draft, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
                // The copy of a read-only file must be written first.
                Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(FOR_OWNER));
            }
            try (var out = new BufferedOutputStream(Files.newOutputStream(draft), 1 << 16)) {
                content.writeTo(out);
            }
            try (var channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                if (isPosix) {
                    Files.setPosixFilePermissions(
                            draft,
                            keepsAccess
                                    ? Files.getPosixFilePermissions(target)
                                    : PosixFilePermissions.fromString(permissions));
                }
                if (isPosix && exists) {
                    copyOwner(target, draft);
                }
                channel.force(true);
            }
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        SyncedFiles.syncFolder(folder);
    }

    private static void copyOwner(Path from, Path to) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        var view = Files.getFileAttributeView(to, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        try {
            view.setOwner(old.owner());
            view.setGroup(old.group());
        } catch (FileSystemException e) {
            // Only root may give a file away, and only root can have read another's secret. Any other file is open to
            // all.
        }
    }

    /** A write that fails is taken back. Half a line that a power cut has left is ended first, so that it spoils no other. */
    public static synchronized void appendLine(Path file, String line) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // Closing the channel releases it.
            channel.lock();
            long size = channel.size();
            var last = ByteBuffer.allocate(1);
            boolean isEnded = size == 0 || (channel.read(last, size - 1) == 1 && last.get(0) == '\n');
            var bytes = ByteBuffer.wrap(((isEnded ? "" : "\n") + line + "\n").getBytes(StandardCharsets.UTF_8));
            try {
                while (bytes.hasRemaining()) {
                    channel.write(bytes, size + bytes.position());
                }
                channel.force(true);
            } catch (IOException e) {
                channel.truncate(size);
                throw e;
            }
        }
        SyncedFiles.syncFolder(JsonFile.folderOf(file));
    }
}
