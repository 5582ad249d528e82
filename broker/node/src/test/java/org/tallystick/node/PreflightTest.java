package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.recovery.NodeRecovery;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.journal.FolderStamp;

/** P9: a node does not start with resources that others could use up. */
class PreflightTest {
    private static final long SMALL_HEAP_BYTES = 1L << 30;

    @Test
    void aSmallHeapIsRefusedAmongRivalsUnlessThatIsWaived(@TempDir Path folder) throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        Path config = files.configFile(0);
        String waived = Files.readString(config);
        Files.writeString(config, waived.replace("\"any\"", "\"safe\""));
        Preflight.requireHeap(NodeConfig.read(config), 1, SMALL_HEAP_BYTES);

        Files.writeString(
                files.rosterFile(), Files.readString(files.rosterFile()).replaceFirst("127.0.0.1", "rival.test"));
        assertThatThrownBy(() -> Preflight.requireHeap(NodeConfig.read(config), 1, SMALL_HEAP_BYTES))
                .hasMessageContaining("a heap of 1024 MiB")
                .hasMessageContaining("-Xmx7g");
        Preflight.requireHeap(NodeConfig.read(config), 1, 7L << 30);
        Preflight.requireHeap(NodeConfig.read(config), 1, Preflight.MIN_HEAP_BYTES);
        assertThatThrownBy(() -> Preflight.requireHeap(NodeConfig.read(config), 2, 12L << 30))
                .hasMessageContaining("for 2 groups")
                .hasMessageContaining("-Xmx13g");
        Preflight.requireHeap(NodeConfig.read(config), 2, 13L << 30);

        Files.writeString(config, waived);
        Preflight.requireHeap(NodeConfig.read(config), 1, SMALL_HEAP_BYTES);
    }

    @Test
    void aLimitOnFilesThatOutsidersCouldReachIsRefused() {
        assertThatThrownBy(() -> OpenFiles.requireEnough(1024, 7, 1)).hasMessageContaining("may open 1024 files");
        OpenFiles.requireEnough(4096, 7, 1);
        assertThatThrownBy(() -> OpenFiles.requireEnough(4096, 7, 2)).hasMessageContaining("may open 4096 files");
    }

    @Test
    void aFolderThatAStartWouldRefuseFailsTheCheck(@TempDir Path folder) throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        NodeConfig config = NodeConfig.read(files.configFile(0));
        DataFolder.open(
                        config.dataFolder(),
                        NodeConfig.read(files.configFile(1)).seat(),
                        _ -> {})
                .close();
        assertThatThrownBy(() -> Preflight.check(config)).hasMessageContaining("belongs to member 1");

        Files.move(config.dataFolder(), folder.resolve("foreign"));
        DataFolder.open(config.dataFolder(), config.seat(), _ -> {}).close();
        new ReportMark(config).set(1);
        assertThatThrownBy(() -> Preflight.check(config)).hasMessageContaining("from another data folder");

        new NodeRecovery(config, folder.resolve("recovery"), _ -> {}).report(1);
        Preflight.requireFolders(config);

        Files.delete(config.dataFolder().resolve(FolderStamp.FILE));
        assertThatThrownBy(() -> Preflight.check(config)).hasMessageContaining("stamp is missing");
    }

    @Test
    void aMachineGetsAGroupForEveryFourCoresThatItsMemoryAllows() {
        assertThat(Preflight.groupsFor(1, 2L << 30)).isEqualTo(1);
        assertThat(Preflight.groupsFor(4, 64L << 30)).isEqualTo(1);
        assertThat(Preflight.groupsFor(6, 24L << 30)).isEqualTo(2);
        assertThat(Preflight.groupsFor(8, 16L << 30)).isEqualTo(1);
        assertThat(Preflight.groupsFor(16, 32L << 30)).isEqualTo(3);
        assertThat(Preflight.groupsFor(128, 1L << 40)).isEqualTo(8);
    }
}
