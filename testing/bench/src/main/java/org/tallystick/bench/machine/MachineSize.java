package org.tallystick.bench.machine;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The size of this machine. */
public final class MachineSize {
    private static final UnixOperatingSystemMXBean SYSTEM =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private MachineSize() {}

    public static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    public static long memoryBytes() {
        return SYSTEM.getTotalMemorySize();
    }

    public static long openFileLimit() {
        return SYSTEM.getMaxFileDescriptorCount();
    }

    /**
     * The options for a JVM that shares the machine with others. Left alone, each would size its collector, its compiler and
     * its pools for all the cores, and ten of them starting a run together then leave little for the run itself.
     */
    public static List<String> optionsForShareOf(int cores) {
        return List.of("-XX:ActiveProcessorCount=" + Math.min(cores(), Math.max(2, cores)), "-XX:CICompilerCount=2");
    }

    /** The words of an environment variable, or none if it is not set. */
    public static List<String> optionsFrom(String variable) {
        String words = Objects.requireNonNullElse(System.getenv(variable), "").strip();
        return words.isEmpty() ? List.of() : List.of(words.split("\\s+"));
    }

    /** The share of all processors that was in use since the last call. */
    public static double busyShare() {
        double load = SYSTEM.getCpuLoad();
        return load >= 0 ? load : 0;
    }

    /** If so, a sync costs nothing there, and a run says nothing about disks. */
    public static boolean isInMemory(Path folder) throws IOException {
        return List.of("tmpfs", "ramfs").contains(Files.getFileStore(folder).type());
    }

    /** The space that a folder really takes, which for sparse files is less than their lengths. */
    public static double diskUsageMb(Path folder) throws IOException, InterruptedException {
        // Files come and go while du runs. It then complains, but still prints the total.
        Process du = new ProcessBuilder("du", "-sk", folder.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (var out = du.getInputStream()) {
            String total = new String(out.readAllBytes(), StandardCharsets.UTF_8).split("\t")[0];
            du.waitFor();
            return total.isBlank() ? 0 : Long.parseLong(total) / 1024.0;
        }
    }
}
