package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.node.local.Founding;

/** OUT-15: a node's mark lasts as long as its data. */
class MarkPlaceTest {
    private static final Path ABOVE = Path.of("/var/lib");
    private static final Path DATA = ABOVE.resolve("data");
    private static final Path CONFIGURATION = Path.of("/etc/node");

    @ParameterizedTest
    @ValueSource(strings = {"overlay", "tmpfs"})
    void withAVolumeRightAtTheDataFolderTheMarkGoesBesideALastingConfigurationOrIsRefused(String container) {
        assertThat(machine(container, "ext4", "xfs").byDefault(DATA, CONFIGURATION))
                .isEqualTo(CONFIGURATION);

        MarkPlace nothingElseLasts = machine(container, "ext4", "tmpfs");
        assertThatThrownBy(() -> nothingElseLasts.requireLasting(nothingElseLasts.byDefault(DATA, CONFIGURATION), DATA))
                .hasMessageContainingAll("/var/lib", container, "\"markFolder\"");
    }

    /** The previous release kept it there. Without it the node would take its folder for a restored one, and a group of such would halt. */
    @Test
    void aMarkThatLiesInAnOverlayIsNotLeftBehindButRefusedUntilItHasBeenMoved(@TempDir Path folder) throws IOException {
        Path above = Files.createDirectory(folder.resolve("above"));
        Path data = above.resolve("data");
        Path configuration = Files.createDirectory(folder.resolve("configuration"));
        var place = new MarkPlace(path -> path.equals(above) ? "overlay" : "ext4");
        Path mark = Files.createFile(above.resolve("seat.count"));

        assertThatThrownBy(() -> place.requireLasting(place.byDefault(data, configuration), data))
                .hasMessageContaining("move any *.count file");

        Files.copy(mark, configuration.resolve("seat.count"));
        assertThat(place.byDefault(data, configuration)).isEqualTo(configuration);
    }

    @Test
    void elsewhereItStaysBesideTheDataEvenIfThatPassesToo() {
        for (MarkPlace place : new MarkPlace[] {
            machine("ext4", "xfs", "ext4"), machine("tmpfs", "tmpfs", "ext4"), machine("overlay", "tmpfs", "ext4")
        }) {
            assertThat(place.byDefault(DATA, CONFIGURATION)).isEqualTo(ABOVE);
            place.requireLasting(ABOVE, DATA);
        }
    }

    @Test
    void aMarkInMemoryFailsTheCheckAndTheStartAndUsesUpNoPermit(@TempDir Path folder) throws IOException {
        Path memory = Path.of("/dev/shm");
        assumeTrue(
                Files.isDirectory(memory) && Files.getFileStore(memory).type().equals("tmpfs"));
        assumeTrue(Files.getFileStore(folder).type().matches("ext4|xfs|btrfs|zfs"));
        Path file = Founding.onLoopback(folder, 4).configFile(0);
        String lasting = Files.readString(file);
        Files.writeString(file, lasting.replace("\"member\"", "\"markFolder\": \"" + memory + "\", \"member\""));
        NodeConfig config = NodeConfig.read(file);

        assertThatThrownBy(() -> Preflight.check(config)).hasMessageContaining("in memory");
        assertThatThrownBy(new FirstStart(config)::admit).hasMessageContaining("in memory");

        Files.writeString(file, lasting);
        assertThat(new FirstStart(NodeConfig.read(file)).isDue()).isTrue();
    }

    private static MarkPlace machine(String above, String data, String configuration) {
        var types = Map.of(ABOVE, above, DATA, data, CONFIGURATION, configuration);
        return new MarkPlace(folder -> types.getOrDefault(folder, "unknown"));
    }
}
