package org.tallystick.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file that a running program reads again to follow its changes. If it is mounted by itself, as {@code docker run -v} does with a
 * file, the mount keeps the old one when a new one is put in its place outside. Linux then shows that the mount's source has been deleted
 * or renamed. Thread-safe.
 */
public final class FollowedFile {
    private static final String DELETED = "//deleted";

    /** What can be read here may no longer be the file that its operator keeps. */
    public static final class ReplacedException extends IOException {
        private static final long serialVersionUID = 1;

        private ReplacedException(Path file, String consequence) {
            super(file + " is mounted by itself, " + consequence
                    + ". Mount its folder instead, and restart the container.");
        }
    }

    private final Path path;
    private final Path mountTable;
    private final Optional<String> firstSource;

    public FollowedFile(Path path) {
        this(path, Path.of("/proc/self/mountinfo"));
    }

    public FollowedFile(Path path, Path mountTable) {
        this.path = path;
        this.mountTable = mountTable;
        try {
            firstSource = source();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path path() {
        return path;
    }

    /** For a program that starts. Nothing shows it a link that is turned to another file outside. */
    public Optional<String> warning() {
        return firstSource.map(
                source -> path + " is mounted by itself, so a file that takes its place outside will not be seen here."
                        + " Mount its folder instead.");
    }

    /** For a file whose old contents would grant what has been withdrawn. Nothing would show a link that is turned outside. */
    public void requireNotMountedByItself() throws IOException {
        if (source().isPresent()) {
            throw new ReplacedException(path, "so a file that takes its place outside would not be seen here");
        }
    }

    /** Call it after a read. */
    public void requireNotReplaced() throws IOException {
        if (firstSource.isPresent()
                && source().filter(now -> now.endsWith(DELETED) || !now.equals(firstSource.get()))
                        .isPresent()) {
            throw new ReplacedException(path, "and the mount still shows the file that has been replaced outside");
        }
    }

    /** Where the file lies in its own file system. Empty unless it is a mount point. */
    private Optional<String> source() throws IOException {
        try {
            String mountPoint = path.toRealPath().toString();
            return new String(Files.readAllBytes(mountTable), StandardCharsets.UTF_8)
                    .lines()
                    .map(line -> line.split(" "))
                    .filter(fields ->
                            fields.length > 4 && fields[4].translateEscapes().equals(mountPoint))
                    .map(fields -> fields[3])
                    .reduce((hidden, uppermost) -> uppermost);
        } catch (NoSuchFileException noFileOrNotLinux) {
            return Optional.empty();
        }
    }
}
