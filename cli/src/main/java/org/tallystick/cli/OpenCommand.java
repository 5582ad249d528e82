package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.codec.ByteWriter;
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
            byte[] bytes = Files.readAllBytes(file);
            Receipt receipt = Receipt.logged(bytes, client.roster());
            if (receipt.isSealed()) {
                // A forged receipt could pass another message off as its own.
                InvalidProofException.check(
                        ProofFiles.check(bytes, client.roster()).isConclusive(),
                        "it rests on retired keys, so renew it first with `tally anchor`");
                byte[] key = client.keyOf(ProvenMessage.of(receipt, receipt.latestRoster(client.roster())))
                        .join();
                // The key comes last, and so a renewal in front still counts.
                bytes = new ByteWriter().raw(bytes).raw(key).toArray();
            } else if (receipt.messageKey() == null
                    && receipt.provenance().placement().isEncrypted()) {
                throw new CommandException("The message cannot be opened: its publisher did not encrypt it.");
            }
            SyncedFiles.create(out, bytes);
            System.out.println("Wrote " + out + ". Check it with `tally verify`.");
            return 0;
        } catch (InvalidProofException e) {
            throw new CommandException(file + " is not a valid receipt: " + e.getMessage() + ".");
        }
    }
}
