package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that a command has saved may be the only proof there is, so a power cut after exit 0 must not take it. */
class SyncedProofsTest {
    private static final String RECORD_SYNCS =
            "TALLY_JAVA_OPTS=-XX:StartFlightRecording:filename=syncs.jfr,settings=none,+jdk.FileForce#enabled=true";

    @TempDir
    Path folder;

    @Test
    void eachFileIsSyncedAndThenItsFolder() throws IOException {
        try (var rig = CommandRig.started(folder)) {
            rig.tally("topic create duties").succeeded();

            assertThat(syncedBy(rig, "publish duties --receipts kept/2027 <<< $'one\\ntwo'"))
                    .contains("", "kept")
                    .containsSubsequence("kept/2027/duties-0-0.receipt", "kept/2027/duties-0-1.receipt", "kept/2027");
            for (String command : List.of(
                    "receipt duties --offset 1",
                    "export duties",
                    "proposal verify",
                    "propose delete-topic duties --authority exchange/customs/authority.key")) {
                String file = "kept/" + command.substring(0, command.indexOf(' '));
                assertThat(syncedBy(rig, command + " --out " + file)).containsExactly(file, "kept");
            }
        }
    }

    private List<String> syncedBy(CommandRig rig, String command) throws IOException {
        rig.shell(RECORD_SYNCS + " tally " + command).succeeded();
        return RecordingFile.readAllEvents(folder.resolve("syncs.jfr")).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(sync -> folder.relativize(folder.resolve(sync.getString("path")))
                        .toString())
                .toList();
    }
}
