package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Limits;

/**
 * The store works on a file system whose blocks are larger than 4 KiB. ZFS reports its record size, 128 KiB by default, and XFS can
 * be made with up to 64 KiB. The JDK wants a buffer for direct I/O to be aligned to that. Mounting one takes privileges, so a small
 * library changes the size that the store's process is told, and nothing else. It needs gcc.
 */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class LargeFileSystemBlocksTest {
    private static final String LIBRARY = """
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <sys/statvfs.h>
            #define WRAP(name, place, stats) int name(place where, struct stats *s) { \\
                int result = ((int (*)(place, struct stats *)) dlsym(RTLD_NEXT, #name))(where, s); \\
                if (result == 0) { \\
                    unsigned long factor = BLOCK / s->f_frsize; \\
                    s->f_blocks /= factor; s->f_bfree /= factor; s->f_bavail /= factor; \\
                    s->f_bsize = s->f_frsize = BLOCK; \\
                } \\
                return result; }
            WRAP(statvfs, const char *, statvfs)
            WRAP(fstatvfs, int, statvfs)
            WRAP(statvfs64, const char *, statvfs64)
            WRAP(fstatvfs64, int, statvfs64)
            """;

    @TempDir
    Path folder;

    /** The first size is the control. */
    @ParameterizedTest
    @ValueSource(ints = {4 * Limits.KIB, 64 * Limits.KIB, 128 * Limits.KIB})
    void archivePassesSucceed(int blockBytes) throws Exception {
        Path source = Files.writeString(folder.resolve("blocks.c"), LIBRARY);
        Path library = folder.resolve("blocks.so");
        run(new ProcessBuilder(
                "gcc",
                "-shared",
                "-fPIC",
                "-DBLOCK=" + blockBytes,
                "-o",
                library.toString(),
                source.toString(),
                "-ldl"));

        // A buffer may happen to be aligned, so several processes are tried.
        for (int attempt = 0; attempt < 3; attempt++) {
            var store = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "--enable-native-access=ALL-UNNAMED",
                    "-cp",
                    System.getProperty("java.class.path"),
                    Child.class.getName(),
                    folder.resolve("data-" + attempt).toString());
            store.environment().put("LD_PRELOAD", library.toString());
            assertThat(run(store)).contains("blocks of " + blockBytes + " bytes");
        }
    }

    private static String run(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    /** Fills a store through some archive passes. */
    static final class Child {
        private Child() {}

        public static void main(String[] args) throws IOException {
            Path data = Files.createDirectories(Path.of(args[0]));
            System.out.println("blocks of " + Files.getFileStore(data).getBlockSize() + " bytes");
            var options = new StoreOptions(4096, Limits.MIB, 0, 4 * Limits.MIB);
            var batchSource = new BatchSource();
            try (Store store = DataFolder.open(data, SampleRecords.SEAT, options, UnaryOperator.identity(), _ -> {})) {
                for (int i = 0; i < 600; i++) {
                    store.appendAndSync(batchSource.certified(List.of(batchSource.batch(7, 0, new byte[20_000]))));
                }
                store.diskSpace(1000);
            }
            try (Store store = DataFolder.open(data, SampleRecords.SEAT, options, UnaryOperator.identity(), _ -> {})) {
                assertThat(store.locate(7, 1).orElseThrow().file()).startsWith("history-");
            }
        }
    }
}
