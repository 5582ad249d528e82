package org.tallystick.cold.objects;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Objects as files. A put is durable when it returns, since the node's own copy may go afterwards. */
public final class FolderObjects implements ObjectStore {
    private static final String DRAFT_SUFFIX = ".draft";

    /** For the whole process, since a put that hangs can outlast its store. */
    private static final List<Object> DRAFT_LOCKS =
            Stream.generate(Object::new).limit(64).toList();

    private final Path root;

    /** The folder must exist, so that a volume that is not mounted is an error and not an empty store. */
    public FolderObjects(Path root) {
        this.root = root;
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        Path file = pathOf(key);
        Path folder = Objects.requireNonNull(file.getParent());
        closeToOthers(Files.createDirectories(folder));
        // One name for the folder, so that crashes leave one draft at most.
        Path draft = folder.resolve(DRAFT_SUFFIX);
        synchronized (DRAFT_LOCKS.get(Math.floorMod(folder.hashCode(), DRAFT_LOCKS.size()))) {
            try (var out = Files.newOutputStream(draft)) {
                ObjectBytes.write(out, bytes);
            } catch (IOException e) {
                // On a full volume it has taken all the room that was left.
                Files.deleteIfExists(draft);
                throw e;
            }
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
        for (Path changed = folder; changed != null && changed.startsWith(root); changed = changed.getParent()) {
            sync(changed);
        }
    }

    @Override
    public Optional<byte[]> get(String key, int from, int length) throws IOException {
        try (var file = FileChannel.open(pathOf(key))) {
            return Optional.of(ObjectBytes.read(
                    Channels.newInputStream(file.position(from)), Math.clamp(file.size() - from, 0, length)));
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        try (Stream<Path> files = Files.list(pathOf(folder))) {
            return files.map(file -> folder + file.getFileName())
                    .filter(key -> key.compareTo(after) > 0 && !key.endsWith(DRAFT_SUFFIX))
                    .sorted()
                    .limit(limit)
                    .toList();
        } catch (NoSuchFileException none) {
            return List.of();
        }
    }

    @Override
    public List<String> folders(String folder, int limit) throws IOException {
        try (Stream<Path> files = Files.list(pathOf(folder))) {
            return files.filter(Files::isDirectory)
                    .map(file -> String.valueOf(file.getFileName()))
                    .limit(limit)
                    .toList();
        } catch (NoSuchFileException none) {
            return List.of();
        }
    }

    @Override
    public void delete(String key) throws IOException {
        Files.deleteIfExists(pathOf(key));
    }

    /** It holds the messages of private topics. */
    private static void closeToOthers(Path folder) throws IOException {
        try {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException refused) {
            // Some network volumes take their modes from the mount alone.
        }
    }

    private Path pathOf(String key) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException(
                    "The folder for cold history, " + root + ", is not there, or its volume is not mounted");
        }
        return root.resolve(key);
    }

    private static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public String toString() {
        return "folder " + root;
    }
}
