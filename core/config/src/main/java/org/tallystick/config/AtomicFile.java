package org.tallystick.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes a file so that a power cut leaves the old one or the new, and never a part. */
public final class AtomicFile {
    public static final String FOR_ALL = "rw-r--r--";
    public static final String FOR_OWNER = "rw-------";

    private AtomicFile() {}

    public static void write(Path file, byte[] content, String permissions) throws IOException {
        Path folder = Files.createDirectories(JsonFile.folderOf(file));
        boolean isPosix = folder.getFileSystem().supportedFileAttributeViews().contains("posix");
        // A temporary file starts out readable by its owner alone.
        Path draft = Files.write(Files.createTempFile(folder, ".draft", null), content);
        try (var channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        if (isPosix) {
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        if (isPosix) {
            try (var channel = FileChannel.open(folder, StandardOpenOption.READ)) {
                channel.force(true);
            }
        }
    }
}
