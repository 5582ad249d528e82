package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Receipt;
import org.tallystick.config.AtomicFile;
import org.tallystick.ledger.proof.InvalidProofException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "anchor",
        description = "Tie old receipts to the members' present keys, so that they outlast the theft of retired ones.")
final class AnchorCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "RECEIPT",
            arity = "1..*",
            description = "Each is replaced. Its message must still be in the log.")
    private List<Path> files = List.of();

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException {
        int failures = 0;
        try (TallyClient client = profile.connect()) {
            for (Path file : files) {
                try {
                    Receipt anchored = client.anchor(Receipt.logged(Files.readAllBytes(file), client.roster()))
                            .join();
                    AtomicFile.write(
                            file,
                            anchored.encode(),
                            PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
                    System.out.println("Anchored " + SafeText.printable(file) + " in epoch "
                            + client.roster().epoch() + ".");
                } catch (InvalidProofException | CompletionException e) {
                    failures++;
                    System.err.println("tally: " + SafeText.printable(file) + " was left as it is: "
                            + Tally.unwrap(e).getMessage());
                }
            }
        }
        return failures == 0 ? 0 : 1;
    }
}
