package org.tallystick.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check receipts, evidence or exports offline. Exits 0 only if all are valid.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "A folder stands for all the files in and below it.")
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
    public Integer call() throws IOException {
        Roster roster = RosterFile.read(rosterFile);
        var all = new ArrayList<Path>();
        for (Path given : files) {
            all.addAll(Files.isDirectory(given) ? filesIn(given) : List.of(given));
        }
        return new FileChecker(roster, asJson).check(all) ? 0 : 1;
    }

    /** A rival's folder may hold a pipe, which would never end. */
    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.find(
                folder, Integer.MAX_VALUE, (entry, kind) -> !kind.isDirectory(), FileVisitOption.FOLLOW_LINKS)) {
            List<Path> all = entries.sorted().toList();
            var found = new ArrayList<Path>();
            for (Path entry : all) {
                if (!isHidden(folder.relativize(entry)) || mayBeAProof(entry)) {
                    found.add(entry);
                }
            }
            if (found.size() < all.size()) {
                System.err.println("Left out in " + SafeText.printable(folder) + ": "
                        + SafeText.count(all.size() - found.size(), "hidden file") + " of another kind.");
            }
            if (found.isEmpty()) {
                throw new CommandException(
                        "Nothing was checked, because " + SafeText.printable(folder) + " holds no file.");
            }
            for (Path entry : found) {
                if (!Files.isRegularFile(entry)) {
                    throw new CommandException(
                            "Nothing was checked, because " + SafeText.printable(entry) + " is not a file.");
                }
            }
            return found;
        }
    }

    private static boolean isHidden(Path relative) {
        return StreamSupport.stream(relative.spliterator(), false)
                .anyMatch(name -> name.toString().startsWith("."));
    }

    /** A topic's name may begin with a dot, and so may those of its receipts. */
    private static boolean mayBeAProof(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(file)) {
            // macOS keeps a file's attributes under its name, after "._".
            String name = file.getFileName().toString();
            return ProofFiles.beginsLikeOne(in) || (name.endsWith(".receipt") && !name.startsWith("._"));
        }
    }
}
