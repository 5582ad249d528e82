package org.tallystick.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.ledger.roster.Roster;

/** Checks receipts, exports and evidence on all cores, and prints the verdicts in the files' order. */
final class FileChecker {
    private static final int FILES_AT_ONCE = 512;

    private record Outcome(
            boolean isValid,
            @Nullable String verdict,
            @Nullable String complaint) {
        void print() {
            if (verdict != null) {
                System.out.println(verdict);
            }
            if (complaint != null) {
                System.err.println(complaint);
            }
        }
    }

    private final Roster roster;
    private final boolean asJson;
    private final AtomicLong checkedBytes = new AtomicLong();

    /** @param asJson one object on one line, with the fields that docs/reference/formats.md gives */
    FileChecker(Roster roster, boolean asJson) {
        this.roster = roster;
        this.asJson = asJson;
    }

    /** Returns true if all are valid. */
    boolean check(List<Path> files) {
        double allBytes = Math.max(
                1, files.stream().mapToLong(file -> file.toFile().length()).sum());
        boolean areValid = true;
        try (var progress = new ProgressBar("Checking", () -> Math.min(1, checkedBytes.get() / allBytes))) {
            for (int from = 0; from < files.size(); from += FILES_AT_ONCE) {
                List<Path> some = files.subList(from, Math.min(files.size(), from + FILES_AT_ONCE));
                List<Outcome> outcomes =
                        some.parallelStream().map(this::outcomeOf).toList();
                progress.makeWayFor(() -> outcomes.forEach(Outcome::print));
                areValid &= outcomes.stream().allMatch(Outcome::isValid);
            }
        }
        return areValid;
    }

    private Outcome outcomeOf(Path file) {
        var counted = new AtomicLong();
        try (InputStream in = Files.newInputStream(file)) {
            FileVerdict verdict =
                    ProofFiles.check(in, roster, bytes -> checkedBytes.addAndGet(bytes - counted.getAndSet(bytes)));
            checkedBytes.addAndGet(file.toFile().length() - counted.get());
            return asJson
                    ? new Outcome(verdict.isValid(), verdict.toJson(), null)
                    : new Outcome(
                            verdict.isValid(),
                            VerdictText.of(file, verdict),
                            verdict instanceof FileVerdict.Invalid invalid ? VerdictText.meaningOf(invalid) : null);
        } catch (IOException e) {
            return new Outcome(
                    false,
                    null,
                    "tally: " + SafeText.printable(file) + " cannot be read: " + CommandException.describe(e));
        }
    }
}
