package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallystick.client.TallyClient;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.proof.InvalidProofException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "open",
        description = "Add to a receipt of an encrypted topic the key of its one message, to show that to a court.")
final class OpenCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RECEIPT")
    private Path file = Path.of("");

    @Option(
            names = "--out",
            paramLabel = "FILE",
            required = true,
            description = "Whoever gets it can read this message, and no other.")
    private Path out = Path.of("");

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException {
        try (TallyClient client = profile.connect()) {
            SyncedFiles.create(out, client.open(Files.readAllBytes(file)).join());
            System.out.println("Wrote " + out + ". Check it with `tally verify`.");
            return 0;
        } catch (InvalidProofException e) {
            throw new CommandException(file + " cannot be opened: " + e.getMessage() + ".");
        }
    }
}
