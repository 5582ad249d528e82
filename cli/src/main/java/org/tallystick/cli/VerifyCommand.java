package org.tallystick.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check receipts, evidence or exports offline. Exits 0 only if all are valid.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*")
    private List<Path> files = List.of();

    @Option(
            names = "--roster",
            paramLabel = "FILE",
            required = true,
            description = "The exchange's roster.json. It is all that the check trusts, so use your own copy.")
    private Path rosterFile = Path.of("");

    @Option(names = "--json", description = "Print each verdict as one JSON object on one line.")
    private boolean asJson;

    @Override
    public Integer call() {
        Roster roster = RosterFile.read(rosterFile);
        int failures = 0;
        for (Path file : files) {
            failures += VerdictText.print(file, roster, asJson) ? 0 : 1;
        }
        return failures == 0 ? 0 : 1;
    }
}
