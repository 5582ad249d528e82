package org.tallystick.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.config.RosterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check receipts offline. Exits 0 only if all are valid.")
final class VerifyCommand implements Callable<Integer> {
    /** Above any real receipt: a record, and a proof through the longest run of headers. */
    private static final int MAX_FILE_BYTES = 2 * Limits.MIB;

    private static final int MAX_SHOWN_BYTES = 1024;

    @Parameters(paramLabel = "RECEIPT", arity = "1..*")
    private List<Path> files = List.of();

    @Option(
            names = "--roster",
            paramLabel = "FILE",
            required = true,
            description = "The exchange's roster.json. It is all that the check trusts, so use your own copy.")
    private Path rosterFile = Path.of("");

    @Override
    public Integer call() {
        Roster roster = RosterFile.read(rosterFile);
        int failures = 0;
        for (Path file : files) {
            try (InputStream in = Files.newInputStream(file)) {
                Receipt receipt = Receipt.verified(in.readNBytes(MAX_FILE_BYTES), roster);
                System.out.println("VALID  " + file + "\n" + describe(receipt, receipt.latestRoster(roster)));
                if (!receipt.isConclusive(roster)) {
                    System.out.println(
                            "  NOT CONCLUSIVE: so many of its keys are retired that their thieves could have made it."
                                    + " `tally anchor` ties a true one to the present keys.");
                }
            } catch (InvalidProofException e) {
                failures++;
                System.out.println("INVALID  " + file + ": " + e.getMessage() + ".");
                System.err.println(
                        "It proves nothing. It has been altered, or is not from the exchange of this roster.");
            } catch (IOException e) {
                failures++;
                System.err.println("tally: " + file + " cannot be read: " + CommandException.describe(e));
            }
        }
        return failures == 0 ? 0 : 1;
    }

    private static String describe(Receipt receipt, Roster roster) {
        AppId app = receipt.publisher().app();
        List<Member> members =
                roster.lineage().membersIn(receipt.proof().batch().header().epoch());
        return String.join(
                "\n",
                "  message       " + valueOf(receipt),
                "  publisher     " + members.get(app.member()).name() + "/" + app.name() + ", instance "
                        + receipt.publisher().instance() + ", sequence " + receipt.sequence(),
                "  logged at     offset " + receipt.offset() + " of partition ID " + receipt.partitionId() + " in "
                        + roster.name() + ", " + Instant.ofEpochMilli(receipt.timeMillis()),
                "  chain hash    " + receipt.chainHash(),
                "  certified by  "
                        + receipt.signers().stream()
                                .sorted()
                                .map(signer -> members.get(signer).name())
                                .collect(Collectors.joining(", ")));
    }

    private static String valueOf(Receipt receipt) {
        byte[] value;
        try {
            value = receipt.content().value();
        } catch (MalformedException e) {
            return "(" + Text.count(receipt.record().length, "byte") + " that are not a record)";
        }
        if (value == null || value.length <= MAX_SHOWN_BYTES) {
            return Text.printable(value);
        }
        return Text.printable(Arrays.copyOf(value, MAX_SHOWN_BYTES)) + "... (" + Text.count(value.length, "byte") + ")";
    }
}
