package org.tallystick.bench.backlog;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Limits;

/** What the machine can do at best, to hold the subscriber's speed against. */
final class MachineCeilings {
    private static final long SAMPLE_BYTES = 2L << 30;

    private MachineCeilings() {}

    /** One core, over one long stream. The best of several tries, as the first run before the compiler has. */
    static double sha256MbPerSecond() {
        MessageDigest sha256;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
        var chunk = new byte[4 * Limits.KIB];
        double best = 0;
        for (int attempt = 0; attempt < 8; attempt++) {
            long began = System.nanoTime();
            for (int i = 0; i < 64 * Limits.MIB / chunk.length; i++) {
                sha256.update(chunk);
            }
            best = Math.max(best, 64e9 / (System.nanoTime() - began));
        }
        return best;
    }

    /** Reads the folder's largest files from the disk, each from start to end. */
    static double diskMbPerSecond(Path folder) throws IOException, InterruptedException {
        evictFromPageCache(folder);
        List<Path> largestFirst;
        try (Stream<Path> files = Files.walk(folder)) {
            largestFirst = files.filter(Files::isRegularFile)
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
        var buffer = new byte[4 * Limits.MIB];
        long bytes = 0;
        long began = System.nanoTime();
        for (int i = 0; i < largestFirst.size() && bytes < SAMPLE_BYTES; i++) {
            try (InputStream in = Files.newInputStream(largestFirst.get(i))) {
                for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                    bytes += count;
                }
            }
        }
        return bytes * 1e9 / (System.nanoTime() - began) / Limits.MIB;
    }

    /** Only this folder's pages, so it needs no privilege and disturbs nothing else. */
    static void evictFromPageCache(Path folder) throws IOException, InterruptedException {
        Process find = new ProcessBuilder(
                        "find",
                        folder.toString(),
                        "-type",
                        "f",
                        "-exec",
                        "dd",
                        "if={}",
                        "iflag=nocache",
                        "count=0",
                        "status=none",
                        ";")
                .inheritIO()
                .start();
        if (find.waitFor() != 0) {
            throw new IOException("Could not drop " + folder + " from the page cache. That needs GNU find and dd.");
        }
    }
}
