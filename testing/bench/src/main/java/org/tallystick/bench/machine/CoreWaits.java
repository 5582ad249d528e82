package org.tallystick.bench.machine;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.tallystick.bench.folder.ThreadUse;

/**
 * How long a process's threads were ready to run but had no core, as Linux counts it. CPU time does not show this: a
 * thread that gets half of what it wants looks half idle. The same files say what each kind of thread has used.
 */
public final class CoreWaits {
    /** The JVM's compilers and collectors may be busy for seconds without holding up a message. */
    private static final Pattern HOUSEKEEPING = Pattern.compile("C[12] Compiler|GC Thread|G1 ");

    private static final Pattern NUMBERING = Pattern.compile("[-#0-9\\s]*$");

    /**
     * Seconds since the reading before.
     *
     * @param waited by all threads together
     * @param longestWait by one of the program's own threads
     * @param longestDemand the most that one of those ran and waited together
     * @param byKind by the threads' names without their numbers
     */
    public record Reading(double waited, double longestWait, double longestDemand, Map<String, ThreadUse> byKind) {
        public static final Reading NONE = new Reading(0, 0, 0, Map.of());
    }

    private record Times(String kind, long ranNanos, long waitedNanos, long runs) {}

    private Map<Path, Times> threads = Map.of();

    /** @param process its folder in {@code /proc}, which may differ from call to call */
    public Reading read(Path process) {
        var now = new HashMap<Path, Times>();
        var byKind = new TreeMap<String, ThreadUse>();
        long waited = 0;
        long longestWait = 0;
        long longestDemand = 0;
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(process.resolve("task"))) {
            for (Path folder : folders) {
                Times before = threads.get(folder);
                Times times;
                try {
                    before = before != null ? before : new Times(kindOf(folder), 0, 0, 0);
                    String[] fields = Files.readString(folder.resolve("schedstat"))
                            .strip()
                            .split(" ", -1);
                    times = new Times(
                            before.kind,
                            Long.parseLong(fields[0]),
                            Long.parseLong(fields[1]),
                            Long.parseLong(fields[2]));
                } catch (IOException endedOrOutOfFiles) {
                    if (before != null) {
                        now.put(folder, before);
                    }
                    continue;
                }
                now.put(folder, times);
                long wait = times.waitedNanos - before.waitedNanos;
                waited += wait;
                if (times.ranNanos > before.ranNanos) {
                    var use = new ThreadUse(
                            (times.ranNanos - before.ranNanos) / 1e9, wait / 1e9, (double) (times.runs - before.runs));
                    byKind.merge(times.kind, use, ThreadUse::plus);
                }
                if (!HOUSEKEEPING.matcher(times.kind).lookingAt()) {
                    longestWait = Math.max(longestWait, wait);
                    longestDemand = Math.max(longestDemand, wait + times.ranNanos - before.ranNanos);
                }
            }
        } catch (IOException | DirectoryIteratorException endedOrOutOfFiles) {
            return Reading.NONE;
        }
        threads = now;
        return new Reading(waited / 1e9, longestWait / 1e9, longestDemand / 1e9, byKind);
    }

    /** What each of the program's own threads had used in all at the last reading, by its {@link #nameOfThisThread name}. */
    public Map<String, ThreadUse> totals() {
        var totals = new HashMap<String, ThreadUse>();
        threads.forEach((folder, times) -> {
            if (!HOUSEKEEPING.matcher(times.kind).lookingAt()) {
                totals.put(
                        nameOf(folder, times.kind),
                        new ThreadUse(times.ranNanos / 1e9, times.waitedNanos / 1e9, (double) times.runs));
            }
        });
        return totals;
    }

    /** Its kind and the kernel's number for it, since the kernel cuts names short. Empty if the system does not tell. */
    public static String nameOfThisThread() {
        try {
            Path folder = Path.of("/proc/thread-self").toRealPath();
            return nameOf(folder, kindOf(folder));
        } catch (IOException notLinuxOrOutOfFiles) {
            return "";
        }
    }

    private static String nameOf(Path thread, String kind) {
        return kind + " " + thread.getFileName();
    }

    private static String kindOf(Path thread) throws IOException {
        return NUMBERING.matcher(Files.readString(thread.resolve("comm"))).replaceFirst("");
    }
}
