package org.tallystick.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;

/** Makes files outlast a power cut. A command may say that it has saved a file only after {@link #sync}. */
public final class SyncedFiles {
    private SyncedFiles() {}

    /** Writes and syncs a new file. One that is in the way is left alone, and the call fails. */
    public static void create(Path file, byte[] content) throws IOException {
        sync(List.of(Files.write(file, content, StandardOpenOption.CREATE_NEW)));
    }

    /** Syncs the files, and then the folders that hold their names, each folder once. */
    public static void sync(List<Path> files) throws IOException {
        var folders = new LinkedHashSet<Path>();
        for (Path file : files) {
            force(file, StandardOpenOption.WRITE);
            folders.add(JsonFile.folderOf(file));
        }
        for (Path folder : folders) {
            syncFolder(folder);
        }
    }

    /** Each folder that has to be made is synced into its parent, or it could vanish with all its files. */
    public static Path createFolders(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = createFolders(JsonFile.folderOf(folder));
            Files.createDirectories(folder);
            syncFolder(parent);
        }
        return folder;
    }

    /** Windows cannot open a folder. */
    public static void syncFolder(Path folder) throws IOException {
        if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            force(folder, StandardOpenOption.READ);
        }
    }

    private static void force(Path path, StandardOpenOption mode) throws IOException {
        try (var channel = FileChannel.open(path, mode)) {
            channel.force(true);
        }
    }
}
