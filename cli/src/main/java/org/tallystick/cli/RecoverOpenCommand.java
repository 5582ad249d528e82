package org.tallystick.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallystick.client.offline.RecordOpener;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "open",
        description =
                "A member that reads an encrypted topic: open its messages in a file that another member has rescued.")
final class RecoverOpenCommand implements Callable<Integer> {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Parameters(paramLabel = "FILE", description = "What `tally recover rescue` has written.")
    private Path rescued = Path.of("");

    @Option(names = "--out", paramLabel = "FILE", required = true, description = RescueFile.OUT)
    private Path out = Path.of("");

    @Mixin
    private GovernanceOptions governance = new GovernanceOptions();

    @Mixin
    private KeyringOptions keyring = new KeyringOptions();

    @Override
    public Integer call() throws IOException {
        Roster roster = governance.roster();
        ClientProfile reader =
                SealedLines.readerWith(governance.authority(), governance.memberIn(roster), roster, keyring);
        try (BufferedReader lines = Files.newBufferedReader(rescued);
                GovernanceSource source = governance.open();
                var file = new RescueFile(out, roster, sealedLines(source, reader))) {
            long number = 0;
            for (String line; (line = lines.readLine()) != null; ) {
                copy(line, ++number, file);
            }
            file.sync();
            System.out.println(file.summary("So is " + rescued + "."));
        }
        return 0;
    }

    private static SealedLines sealedLines(GovernanceSource source, ClientProfile reader) {
        return new SealedLines(
                partition -> source.query(catalog -> RecordOpener.of(partition, catalog, reader))
                        .value(),
                "the governance log has no key of their topic. If its creation is lost, run `rescue` with --authority");
    }

    private void copy(String line, long number, RescueFile file) throws IOException {
        try {
            JsonNode parsed = JSON.readTree(line);
            if (!(parsed instanceof ObjectNode message)
                    || !message.path("partitionId").isInt()) {
                throw notRescued(number);
            }
            file.add(message);
        } catch (JsonProcessingException e) {
            throw notRescued(number);
        }
    }

    private CommandException notRescued(long number) {
        return new CommandException("Nothing was written, because line " + number + " of " + rescued
                + " is not one of `tally recover rescue`.");
    }
}
