import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * Shows what a disk keeps up for seven journals, with no broker in the way. Each writer syncs 256 KiB at a time, and goes round
 * FILES files of 64 MiB, so its first lap takes new blocks. FOLDER must not exist, and is removed afterwards. With
 * {@code direct} the writes go round the page cache.
 *
 * <p>Usage: java tools/PlainWriters.java FOLDER MB_PER_SECOND_IN_ALL SECONDS FILES [direct]
 */
final class PlainWriters {
    private static final int WRITERS = 7;
    private static final int WRITE_BYTES = 256 << 10;
    private static final int FILE_BYTES = 64 << 20;
    private static final int REPORT_SECONDS = 5;
    private static final long SECOND_NANOS = 1_000_000_000;

    /** A writer that has fallen behind makes up for no more than this. */
    private static final long CATCH_UP_NANOS = 50_000_000;

    private record Sync(long period, long tookNanos) {}

    public static void main(String[] args) throws Exception {
        boolean isDirect = args.length == 5 && args[4].equals("direct");
        if (args.length != 4 && !isDirect) {
            System.err.println("Usage: java tools/PlainWriters.java FOLDER MB_PER_SECOND_IN_ALL SECONDS FILES [direct]");
            System.exit(2);
        }
        long gapNanos = 1000L * WRITERS * WRITE_BYTES / Integer.parseInt(args[1]);
        long runNanos = Integer.parseInt(args[2]) * SECOND_NANOS;
        int fileCount = Integer.parseInt(args[3]);
        Set<OpenOption> options = isDirect
                ? Set.of(StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)
                : Set.of(StandardOpenOption.WRITE);
        Path folder = Files.createDirectory(Path.of(args[0]));
        folder.toFile().deleteOnExit();
        var byPeriod = new TreeMap<Long, List<Long>>();
        try (var threads = Executors.newFixedThreadPool(WRITERS)) {
            var writers = new ArrayList<Future<List<Sync>>>();
            for (int writer = 0; writer < WRITERS; writer++) {
                var files = new ArrayList<Path>();
                for (int i = 0; i < fileCount; i++) {
                    files.add(Files.createFile(folder.resolve(writer + "-" + i)));
                    files.getLast().toFile().deleteOnExit();
                }
                writers.add(threads.submit(() -> write(files, options, gapNanos, runNanos)));
            }
            for (var writer : writers) {
                for (Sync sync : writer.get()) {
                    byPeriod.computeIfAbsent(sync.period, _ -> new ArrayList<>()).add(sync.tookNanos);
                }
            }
        }
        byPeriod.forEach(PlainWriters::report);
    }

    private static List<Sync> write(List<Path> files, Set<OpenOption> options, long gapNanos, long runNanos)
            throws IOException {
        byte[] noise = new byte[WRITE_BYTES];
        new Random().nextBytes(noise);
        ByteBuffer bytes = ByteBuffer.allocateDirect(2 * WRITE_BYTES)
                .alignedSlice(WRITE_BYTES)
                .slice(0, WRITE_BYTES)
                .put(noise);
        var syncs = new ArrayList<Sync>();
        long start = System.nanoTime();
        long due = start;
        for (int file = 0; due - start < runNanos; file = (file + 1) % files.size()) {
            try (var channel = FileChannel.open(files.get(file), options)) {
                while (channel.position() < FILE_BYTES && due - start < runNanos) {
                    LockSupport.parkNanos(due - System.nanoTime());
                    long before = System.nanoTime();
                    for (bytes.clear(); bytes.hasRemaining(); ) {
                        channel.write(bytes);
                    }
                    channel.force(false);
                    long after = System.nanoTime();
                    syncs.add(new Sync((due - start) / (REPORT_SECONDS * SECOND_NANOS), after - before));
                    due = Math.max(due + gapNanos, after - CATCH_UP_NANOS);
                }
            }
        }
        return syncs;
    }

    private static void report(long period, List<Long> nanos) {
        nanos.sort(null);
        System.out.printf(
                "%3d s: %4.0f MB/s, sync p50 %.1f, p99 %.1f ms%n",
                period * REPORT_SECONDS,
                (double) nanos.size() * WRITE_BYTES / REPORT_SECONDS / 1e6,
                nanos.get(nanos.size() / 2) / 1e6,
                nanos.get(nanos.size() * 99 / 100) / 1e6);
    }
}
