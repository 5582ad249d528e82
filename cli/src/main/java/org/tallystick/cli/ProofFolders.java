package org.tallystick.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.AtomicFile;

/** Finds the files that a path on the command line stands for. */
final class ProofFolders {
    static final String HELP = "A folder stands for all the files in and below it.";

    private ProofFolders() {}

    static List<Path> filesOf(Path given) throws IOException {
        return Files.isDirectory(given) ? filesIn(given) : List.of(given);
    }

    /** A rival's folder may hold a pipe, which would never end. */
    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.find(
                folder, Integer.MAX_VALUE, (entry, kind) -> !kind.isDirectory(), FileVisitOption.FOLLOW_LINKS)) {
            List<Path> all = entries.filter(entry -> !ExportKeys.belongsToAnExport(entry)
                            && !ExportFollower.isUnfinished(folder.relativize(entry)))
                    .sorted()
                    .toList();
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
        if (!Files.isRegularFile(file) || AtomicFile.isDraft(file)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(file)) {
            // macOS keeps a file's attributes under its name, after "._".
            String name = file.getFileName().toString();
            return ProofFiles.beginsLikeOne(in) || (name.endsWith(".receipt") && !name.startsWith("._"));
        }
    }
}
