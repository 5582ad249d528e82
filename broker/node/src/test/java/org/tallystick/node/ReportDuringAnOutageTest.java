package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.node.local.Founding;
import org.tallystick.node.recovery.NodeRecovery;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;

/** The object store is down when its node reports for a recovery. */
class ReportDuringAnOutageTest {
    private final List<String> notes = new ArrayList<>();
    private final NodeConfig config;
    private final NodeRecovery recovery;

    ReportDuringAnOutageTest(@TempDir Path root) throws IOException {
        Path file = Founding.onLoopback(root.resolve("exchange"), 4).configFile(0);
        ColdConfig.writeSeal(file.resolveSibling("cold.key"));
        String cold = "\"cold\": {\"folder\": \"unmounted\", \"seal\": \"cold.key\"}, \"member\"";
        Files.writeString(file, Files.readString(file).replace("\"member\"", cold));
        config = NodeConfig.read(file);
        new FirstStart(config).admit();
        recovery = new NodeRecovery(config, root.resolve("recovery"), notes::add);
    }

    @Test
    void anOutageDoesNotStopARecoveryAndIsNotedOnce() throws IOException {
        append(new JournalRecord.View(0, 1, 1));

        recovery.report(1);

        assertThat(recovery.reportFile()).exists();
        assertThat(notes).singleElement().asString().contains("not mounted", "run this command again");
    }

    @Test
    void butAnEmptyOrRestoredFolderDoesNotReportWithoutWhatTheStoreHolds() {
        assertThatThrownBy(() -> recovery.report(1)).hasMessageContaining("may hold messages");
        append(new JournalRecord.View(0, 1, 1));
        append(new JournalRecord.Amnesia(true));
        assertThatThrownBy(() -> recovery.report(1)).hasMessageContaining("may hold messages");

        assertThat(recovery.reportFile()).doesNotExist();
    }

    private void append(JournalRecord record) {
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            store.appendAndSync(List.of(record));
        }
    }
}
