package org.tallystick.bench.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.bench.folder.ThreadUse;

class CoreWaitsTest {
    @TempDir
    Path process;

    private final CoreWaits waits = new CoreWaits();

    @Test
    void threadsThatComeAndGoNeitherHideNorInventAWait() throws IOException {
        thread(1, "client-1", 100, 100);
        thread(2, "client-2", 5000, 5000);
        waits.read(process);
        thread(1, "client-1", 600, 350);
        Files.delete(process.resolve("task/2/schedstat"));
        thread(3, "C2 CompilerThre", 500, 500);

        assertThat(waits.read(process))
                .isEqualTo(new CoreWaits.Reading(
                        0.75,
                        0.25,
                        0.75,
                        Map.of("client", new ThreadUse(0.5, 0.25, 0), "C2 CompilerThre", new ThreadUse(0.5, 0.5, 7))));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsWhatTheKernelWrites() {
        assertThat(waits.read(Path.of("/proc/self")).longestDemand()).isPositive();
    }

    private void thread(int id, String name, long ranMillis, long waitedMillis) throws IOException {
        Path folder = Files.createDirectories(process.resolve("task/" + id));
        Files.writeString(folder.resolve("comm"), name + "\n");
        Files.writeString(folder.resolve("schedstat"), ranMillis * 1_000_000 + " " + waitedMillis * 1_000_000 + " 7\n");
    }
}
