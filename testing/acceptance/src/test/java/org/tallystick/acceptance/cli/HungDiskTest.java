package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.LocalExchange;

@Timeout(300)
class HungDiskTest {
    private static final String SYNCS_THAT_HANG = """
            #include <sys/syscall.h>
            #include <unistd.h>
            static int hold(long call, int file) {
                while (access("hung", F_OK) == 0) usleep(10000);
                return syscall(call, file);
            }
            int fsync(int file) { return hold(SYS_fsync, file); }
            int fdatasync(int file) { return hold(SYS_fdatasync, file); }
            """;

    @Test
    void nobodyCountsOnANodeWhoseDiskHangsThoughItHasNothingToWrite(@TempDir Path folder) throws IOException {
        try (var exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new)) {
            exchange.node(3).stop();
            try (var _ = startOnSuchADisk(exchange.folder().configFile(3, 0), folder)) {
                exchange.await(0, "counts four voters", status -> status.voters() == 4);
                exchange.await(3, "votes", status -> status.voters() == 4 && status.changingView() == 0);

                Path hung = Files.createFile(folder.resolve("hung"));

                exchange.await(0, "counts three voters", status -> status.voters() == 3);
                assertThat(TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), "status")
                                .finish()
                                .out())
                        .contains(exchange.roster().memberName(3) + " cannot vote, because a write is waiting");

                Files.delete(hung);

                exchange.await(0, "counts four voters again", status -> status.voters() == 4);
            }
        }
    }

    private static TallyProcess startOnSuchADisk(Path config, Path folder) throws IOException {
        Files.writeString(folder.resolve("disk.c"), SYNCS_THAT_HANG);
        TallyProcess.start(folder, Map.of(), List.of("gcc", "-shared", "-fPIC", "-o", "disk.so", "disk.c"))
                .finish()
                .succeeded();
        return TallyProcess.start(
                folder,
                Map.of("LD_PRELOAD", folder.resolve("disk.so").toString()),
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        config.toString()));
    }
}
