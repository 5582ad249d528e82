package org.tallystick.bench.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a process has used so far, and holds now. */
public record ProcessUsage(double cpuSeconds, double rssMb, double peakRssMb, long bytesWritten) {
    /** Linux reports CPU time in these units, whatever its timer runs at. */
    private static final double TICKS_PER_SECOND = 100;

    /** Empty if the process is gone. */
    public static Optional<ProcessUsage> of(long pid) {
        Path proc = Path.of("/proc", Long.toString(pid));
        try {
            String stat = Files.readString(proc.resolve("stat"));
            // The fields after the command's name, which may itself hold spaces. The 12th and 13th are CPU times.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
            double ticks = Double.parseDouble(fields[11]) + Double.parseDouble(fields[12]);
            List<String> status = Files.readAllLines(proc.resolve("status"));
            double rss = megabytes(status, "VmRSS:");
            return Optional.of(new ProcessUsage(
                    ticks / TICKS_PER_SECOND,
                    rss,
                    Math.max(rss, megabytes(status, "VmHWM:")),
                    number(Files.readAllLines(proc.resolve("io")), "write_bytes:")));
        } catch (IOException gone) {
            return Optional.empty();
        }
    }

    private static double megabytes(List<String> status, String key) {
        return number(status, key) / 1024.0;
    }

    private static long number(List<String> lines, String key) {
        return lines.stream()
                .filter(line -> line.startsWith(key))
                .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }
}
