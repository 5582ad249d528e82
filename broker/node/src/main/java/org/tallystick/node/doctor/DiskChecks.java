package org.tallystick.node.doctor;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.tallystick.storage.StoreOptions;

/** Whether the data folder's disk has room, keeps what it is given, and syncs quickly. */
final class DiskChecks {
    private static final String SUBJECT = "disk";
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
    private static final int SYNCS = 9;

    /** A slower sync gets a warning, because a message waits for several in a row. */
    private static final long SLOW_SYNC_MICROS = 10_000;

    private DiskChecks() {}

    static List<Finding> run(Path data, int groups) {
        Path folder = data.toAbsolutePath();
        while (!Files.exists(folder) && folder.getParent() != null) {
            folder = folder.getParent();
        }
        try {
            FileStore disk = Files.getFileStore(folder);
            return List.of(
                    space(
                            disk.getUsableSpace(),
                            disk.getTotalSpace(),
                            StoreOptions.DEFAULT.asOneOf(groups).reserveBytes()),
                    syncs(disk.type(), medianSyncMicros(folder)));
        } catch (IOException e) {
            return List.of(
                    Finding.problem(
                            SUBJECT,
                            "This user cannot write to " + folder + ", for the data folder " + data + ".",
                            "Run this as the node's user. If you did, check the folder's owner, that the disk has room, and \"data\"."));
        }
    }

    static Finding space(long freeBytes, long totalBytes, long reserveBytes) {
        String text = "It has " + gib(freeBytes) + " free of " + gib(totalBytes) + ". Below " + gib(2 * reserveBytes)
                + " the node refuses publishes.";
        String advice = "Add space, or agree on shorter retention. Do not delete files from the data folder.";
        if (freeBytes < 2 * reserveBytes) {
            return Finding.problem(SUBJECT, text, advice);
        }
        boolean isTight = freeBytes < Math.max(4 * reserveBytes, totalBytes / 10);
        return isTight ? Finding.warning(SUBJECT, text, advice) : Finding.ok(SUBJECT, text);
    }

    static Finding syncs(String fileSystem, long medianMicros) {
        if (IN_MEMORY.contains(fileSystem)) {
            return Finding.warning(
                    SUBJECT,
                    "The data folder is in memory (" + fileSystem + "), so a restart of the machine wipes it.",
                    "Set \"data\" to a folder on a disk.");
        }
        String text = String.format(
                Locale.ROOT, "A small write and its sync take %.1f ms, on %s.", medianMicros / 1e3, fileSystem);
        return medianMicros > SLOW_SYNC_MICROS
                ? Finding.warning(
                        SUBJECT, text, "Give the node a local SSD to itself, or it will trail the other members.")
                : Finding.ok(SUBJECT, text);
    }

    /** The file loses its name as soon as it is open, so none is left behind. */
    private static long medianSyncMicros(Path folder) throws IOException {
        Path probe = folder.resolve(".doctor-" + ProcessHandle.current().pid());
        long[] micros = new long[SYNCS];
        try (FileChannel file = FileChannel.open(probe, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
            for (int i = 0; i < SYNCS; i++) {
                long start = System.nanoTime();
                file.write(ByteBuffer.allocate(4096));
                file.force(false);
                micros[i] = (System.nanoTime() - start) / 1000;
            }
        }
        Arrays.sort(micros);
        return micros[SYNCS / 2];
    }

    private static String gib(long bytes) {
        return String.format(Locale.ROOT, "%.1f GiB", bytes / (double) (1L << 30));
    }
}
