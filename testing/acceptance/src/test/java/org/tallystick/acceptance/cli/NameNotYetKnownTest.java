package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** How {@code tally node} starts on a machine that is not as it would wish. */
class NameNotYetKnownTest {
    private static final String NODE = "node exchange/customs/node.json";

    @TempDir
    Path folder;

    /** After a power cut a node may come up before its name server does. */
    @Test
    void aNodeStartsOnceItsOwnNameResolves() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        Files.writeString(
                files.rosterFile(), Files.readString(files.rosterFile()).replace("127.0.0.1:", "tally.test:"));
        Path hosts = Files.writeString(folder.resolve("hosts"), "");
        var environment = Map.of("TALLY_JAVA_OPTS", "-Xms128m -Xmn64m -Djdk.net.hosts.file=" + hosts);

        try (TallyProcess node = TallyProcess.tally(folder, environment, NODE)) {
            node.awaitOutput("tally.test");
            Files.writeString(hosts, "127.0.0.1 tally.test\n");

            node.awaitOutput("listens for peers on tally.test");
        }
    }

    @Test
    void aNodeStartsWithTheHeapThatItIsGivenAndKeepsItsDataToItself() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);

        try (TallyProcess node = TallyProcess.tally(folder, Map.of("TALLY_JAVA_OPTS", "-Xmx1g"), NODE)) {
            node.awaitOutput("listens for peers");
        }

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(files.dataFolder(0))))
                .isEqualTo("rwx------");
    }

    @Test
    void aNodeRefusesAHeapThatRivalsCouldFill() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        Files.writeString(
                files.rosterFile(), Files.readString(files.rosterFile()).replaceFirst("127.0.0.1", "localhost"));
        Files.writeString(
                files.configFile(0), Files.readString(files.configFile(0)).replace("\"any\"", "\"safe\""));

        TallyProcess.tally(folder, Map.of("TALLY_JAVA_OPTS", "-Xmx2g"), NODE)
                .finish()
                .failedSaying("-Xmx7g");
    }
}
