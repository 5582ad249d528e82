package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.ConfigException;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.recovery.NodeRecovery;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;

/** A node that has reported for a recovery votes from no other data folder, wherever that lies. */
class ReportMarkTest {
    private final Path root;
    private final ExchangeFolder files;

    ReportMarkTest(@TempDir Path root) {
        this.root = root;
        files = Founding.onLoopback(root.resolve("exchange"), 4);
    }

    @Test
    void aNodeWhoseConfigurationNamesAnotherFolderIsRefused() throws IOException {
        recoveryIn("old-disk/data").report(1);

        NodeConfig moved = configFor("new-disk/data");

        assertThatThrownBy(() -> checkAsAtStart(moved)).hasMessageContaining("reported for recovery 1");
        checkAsAtStart(configFor("old-disk/data"));
        checkAsAtStart(NodeConfig.read(files.configFile(1)));
    }

    @Test
    void theMarkBesideTheConfigurationIsEnough() throws IOException {
        NodeRecovery recovery = recoveryIn("disk/data");
        recovery.report(1);
        makeUnwritable(markIn(root.resolve("disk")));

        recovery.report(2);

        assertThatThrownBy(() -> checkAsAtStart(configFor("disk/other")))
                .hasMessageContaining("reported for recovery 2");
    }

    /** The shipped service and container cannot write there. A mark beside the data alone would go with the disk. */
    @Test
    void withoutThatMarkNoReportIsWrittenUntilTheFoldersOwnerHasMadeIt() throws IOException {
        NodeRecovery recovery = recoveryIn("disk/data");
        recovery.report(1);
        Files.delete(recovery.reportFile());
        Path mark = markIn(files.configFile(0).resolveSibling("."));
        makeUnwritable(mark);

        assertThatThrownBy(() -> recovery.report(2))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("No report was written")
                .hasMessageContaining("echo 2 > " + mark.normalize());
        assertThat(recovery.reportFile()).doesNotExist();
        assertThatThrownBy(() -> checkAsAtStart(configFor("disk/other")))
                .hasMessageContaining("reported for recovery 2");

        Files.delete(mark.resolve("in-the-way"));
        Files.delete(mark);
        Files.writeString(mark, "2\n");
        recovery.report(2);

        assertThat(recovery.reportFile()).exists();
        assertThatThrownBy(() -> checkAsAtStart(configFor("new-disk/data")))
                .hasMessageContaining("reported for recovery 2");
    }

    /** The service's user may write only within its state directory. */
    @Test
    void theGuideLeavesRoomForTheMarkInTheServicesStateDirectory() throws IOException {
        Matcher data = Pattern.compile("\"data\": \"(/var/lib/[^\"]*)\"")
                .matcher(Files.readString(Path.of("../../docs/guides/deploy.md")));

        assertThat(Files.readString(Path.of("../../deploy/tallystick@.service")))
                .contains("StateDirectory=tallystick/%i\n");
        assertThat(data.find()).isTrue();
        assertThat(Path.of(data.group(1))).hasParentRaw(Path.of("/var/lib/tallystick/main"));
    }

    @Test
    void aDataFolderThatAReportMakesIsItsOwnersAlone() throws IOException {
        recoveryIn("disk/data").report(1);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("disk/data"))))
                .isEqualTo("rwx------");
    }

    /** As a damaged one must, which cannot report. */
    @Test
    void aFolderThatHasNotReportedSuppliesOnceItsMemberHasAndStillCannotRun() throws IOException {
        for (int member = 1; member < files.size(); member++) {
            new NodeRecovery(NodeConfig.read(files.configFile(member)), root.resolve("recovery"), _ -> {}).report(1);
        }
        assertThatThrownBy(() -> recoveryIn("disk/old").supply(List.of()))
                .hasMessageContaining("`tally recover report` first");
        recoveryIn("disk/empty").report(1);

        NodeRecovery old = recoveryIn("disk/old");
        old.supply(List.of());

        assertThat(old.batchesFile()).exists();
        assertThatThrownBy(() -> checkAsAtStart(configFor("disk/old"))).hasMessageContaining("reported for recovery 1");
    }

    private NodeRecovery recoveryIn(String data) throws IOException {
        return new NodeRecovery(configFor(data), root.resolve("recovery"), _ -> {});
    }

    private NodeConfig configFor(String data) throws IOException {
        Path file = files.configFile(0);
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceFirst(
                                "\"data\" *: *\"[^\"]*\"",
                                Matcher.quoteReplacement("\"data\": \"" + root.resolve(data) + "\"")));
        return NodeConfig.read(file);
    }

    private static void checkAsAtStart(NodeConfig config) {
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            new ReportMark(config).requireKnownTo(store.recovered().recovery());
        }
    }

    private static Path markIn(Path folder) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(file -> file.toString().endsWith(".reported"))
                    .findAny()
                    .orElseThrow();
        }
    }

    /** Permissions would not stop root. */
    private static void makeUnwritable(Path mark) throws IOException {
        Files.delete(mark);
        Files.createDirectories(mark.resolve("in-the-way"));
    }
}
