package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.ExchangeFolder;

/** "No command writes over a key", not even {@code dev} in a folder whose roster has been moved away. */
class DevKeepsKeysTest {
    @TempDir
    Path folder;

    @Test
    void anExchangeThatLacksOnlyItsRosterKeepsItsKeys() throws IOException {
        ExchangeFolder files;
        try (var rig = CommandRig.started(folder)) {
            files = rig.files();
        }
        Map<Path, String> secrets = Map.of(
                files.authorityFile(0), Files.readString(files.authorityFile(0)),
                files.keyFile(0), Files.readString(files.keyFile(0)),
                files.profileFile(), Files.readString(files.profileFile()));
        Files.move(files.rosterFile(), folder.resolve("for-the-auditor.json"));

        TallyProcess.Result dev = TallyProcess.tally(folder, Map.of(), "dev --dir exchange --members 4")
                .finish();

        dev.failedSaying("No exchange was founded", "roster.json");
        for (var secret : secrets.entrySet()) {
            assertThat(Files.readString(secret.getKey()).equals(secret.getValue()))
                    .as("%s is as it was, after %s", secret.getKey(), dev)
                    .isTrue();
        }
    }
}
