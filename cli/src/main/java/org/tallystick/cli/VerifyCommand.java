package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.RosterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = {
            "Check receipts, exports, periods or evidence offline, and show what they prove.",
            "It exits 1 if any is invalid or missing, 3 if all are valid but one is not conclusive, and otherwise 0."
        })
final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = ProofFolders.HELP)
    private List<Path> files = List.of();

    @Option(
            names = "--roster",
            paramLabel = "FILE",
            required = true,
            description = "The exchange's roster.json. It is all that the check trusts, so use your own copy.")
    private Path rosterFile = Path.of("");

    @Option(names = "--json", description = "Print each verdict as one JSON object on one line.")
    private boolean asJson;

    @Option(
            names = "--messages",
            paramLabel = "FILE",
            description =
                    "Also write each message of the periods to this new FILE.jsonl or FILE.csv, or without a period those of each file."
                            + " It is left only if all is valid and whole.")
    private @Nullable Path messageFile;

    @Override
    public Integer call() throws IOException {
        FileChecker checker = new FileChecker(RosterFile.read(rosterFile), asJson, files);
        if (messageFile == null) {
            return checker.check(null);
        }
        boolean isCsv = MessageFile.isCsv(messageFile);
        if (Files.exists(messageFile)) {
            throw new FileAlreadyExistsException(messageFile.toString());
        }
        Path itsFolder = messageFile.toAbsolutePath().resolveSibling("");
        var exitCode = new AtomicInteger();
        var summary = new AtomicReference<String>();
        AtomicFile.Filler filler = out -> {
            var messages = new MessageFile(out, isCsv, itsFolder);
            exitCode.set(checker.check(messages));
            summary.set(messages.summary());
            if (exitCode.get() == FileChecker.NOT_VALID) {
                throw new CommandException(
                        messageFile + " was not written, because it would not be all that it seems.");
            }
        };
        AtomicFile.write(messageFile, filler, AtomicFile.FOR_OWNER);
        System.err.println("Wrote " + messageFile + ", with " + summary.get() + ".");
        return exitCode.get();
    }
}
