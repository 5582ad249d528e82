package org.tallystick.bench.machine;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.tallystick.bench.folder.Latencies;

/**
 * What a disk can sync for several copies, with nothing else to do. Each copy has a thread that writes a chunk and syncs it,
 * over and over.
 *
 * @param mbPerCopySecond of the slowest copy
 */
public record DiskSpeed(int chunkKib, double mbPerCopySecond, double syncP99Ms) {
    private static final int MIB = 1 << 20;
    private static final int RING_BYTES = 128 * MIB;

    /** Round files whose blocks exist already. No journal can be cheaper, and a cache below the disk may hold all of it. */
    public static List<DiskSpeed> overwriting(Path folder, int copies, List<Integer> chunksKib, Duration each)
            throws IOException, InterruptedException {
        List<FileChannel> files = create(folder, copies);
        try {
            for (FileChannel file : files) {
                fill(file);
            }
            var speeds = new ArrayList<DiskSpeed>();
            for (int chunkKib : chunksKib) {
                speeds.add(measure(files, chunkKib, RING_BYTES, each));
            }
            return speeds;
        } finally {
            close(files);
        }
    }

    /** On to new blocks, as a broker that keeps its messages must. It goes round only at half of the free space. */
    public static DiskSpeed appending(Path folder, int copies, Duration time) throws IOException, InterruptedException {
        List<FileChannel> files = create(folder, copies);
        try {
            return measure(files, 1024, Math.max(1, folder.toFile().getUsableSpace() / 2 / copies / MIB) * MIB, time);
        } finally {
            close(files);
        }
    }

    private static List<FileChannel> create(Path folder, int copies) throws IOException {
        var files = new ArrayList<FileChannel>();
        for (int copy = 0; copy < copies; copy++) {
            files.add(FileChannel.open(
                    folder.resolve("copy-" + copy),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE));
        }
        return files;
    }

    private static void close(List<FileChannel> files) throws IOException {
        for (FileChannel file : files) {
            file.close();
        }
    }

    private static void fill(FileChannel file) throws IOException {
        // A page at a time, so that the page cache holds small pages and a small chunk dirties no more than itself.
        ByteBuffer page = noise(4096);
        for (long at = 0; at < RING_BYTES; at += page.capacity()) {
            write(file, page, at);
        }
        file.force(true);
    }

    private static DiskSpeed measure(List<FileChannel> files, int chunkKib, long fileBytes, Duration time)
            throws IOException, InterruptedException {
        var all = new Latencies();
        long fewest = Long.MAX_VALUE;
        long began = System.nanoTime();
        try (ExecutorService threads = Executors.newFixedThreadPool(files.size())) {
            for (Future<Latencies> copy : threads.invokeAll(files.stream()
                    .map(file ->
                            (Callable<Latencies>) () -> syncUntil(began + time.toNanos(), file, chunkKib, fileBytes))
                    .toList())) {
                Latencies syncs = Tasks.result(copy);
                fewest = Math.min(fewest, syncs.count());
                all.add(syncs);
            }
        }
        return new DiskSpeed(
                chunkKib, fewest * chunkKib / 1024.0 / ((System.nanoTime() - began) / 1e9), all.percentileMs(99));
    }

    private static Latencies syncUntil(long endNanos, FileChannel file, int chunkKib, long fileBytes)
            throws IOException {
        var syncs = new Latencies();
        ByteBuffer chunk = noise(chunkKib * 1024);
        long at = 0;
        for (long began = System.nanoTime(); began - endNanos < 0; began = System.nanoTime()) {
            write(file, chunk, at);
            file.force(false);
            syncs.record((System.nanoTime() - began) / 1000);
            at = (at + chunk.capacity()) % fileBytes;
        }
        return syncs;
    }

    private static void write(FileChannel file, ByteBuffer bytes, long at) throws IOException {
        bytes.clear();
        while (bytes.hasRemaining()) {
            file.write(bytes, at + bytes.position());
        }
    }

    private static ByteBuffer noise(int length) {
        var bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return ByteBuffer.allocateDirect(length).put(bytes);
    }
}
