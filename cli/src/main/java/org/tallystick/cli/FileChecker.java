package org.tallystick.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Roster;

/** Checks files on all cores, prints the verdicts in the files' order, and then whether each period is whole. */
final class FileChecker {
    static final int NOT_VALID = 1;
    static final int NOT_CONCLUSIVE = 3;

    private static final int FILES_AT_ONCE = 512;

    /** Each holds a file open, and its messages take their room on the disk until they are appended. */
    private static final int PARTS_AT_ONCE = 64;

    private record Outcome(
            boolean isValid,
            boolean isConclusive,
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
    private final PeriodCoverage coverage = new PeriodCoverage();
    private final List<Path> files = new ArrayList<>();
    private long invalid;
    private long inconclusive;

    /** @param asJson one object on one line, with the fields that docs/reference/formats.md gives */
    FileChecker(Roster roster, boolean asJson) {
        this.roster = roster;
        this.asJson = asJson;
    }

    FileChecker add(List<Path> filesOrFolders) throws IOException {
        for (Path given : filesOrFolders) {
            List<Path> found = ProofFolders.filesOf(given);
            files.addAll(found);
            if (Files.isDirectory(given)) {
                coverage.expectProofsFor(found);
            }
        }
        return this;
    }

    /** Returns the exit code. */
    int check(@Nullable MessageFile messages) {
        double allBytes = Math.max(
                1, files.stream().mapToLong(file -> file.toFile().length()).sum());
        try (var progress = new ProgressBar("Checking", () -> Math.min(1, checkedBytes.get() / allBytes))) {
            for (List<Path> some : inRounds(messages != null)) {
                List<Outcome> outcomes = messages == null
                        ? some.parallelStream()
                                .map(file -> outcomeOf(file, null))
                                .toList()
                        : outcomesOf(some, messages);
                progress.makeWayFor(() -> outcomes.forEach(Outcome::print));
                invalid += outcomes.stream().filter(outcome -> !outcome.isValid).count();
                inconclusive += outcomes.stream()
                        .filter(outcome -> outcome.isValid && !outcome.isConclusive)
                        .count();
            }
        }
        List<PeriodCoverage.Finding> findings = coverage.findings();
        findings.forEach(finding -> System.out.println(lineOf(finding)));
        if (files.size() > 1 && invalid + inconclusive > 0) {
            System.err.printf(
                    Locale.ROOT,
                    "Of %,d files, %,d did not pass and %,d are not conclusive.%n",
                    files.size(),
                    invalid,
                    inconclusive);
        }
        boolean isWhole = findings.stream().allMatch(finding -> finding.problem() == null);
        return invalid > 0 || !isWhole ? NOT_VALID : inconclusive > 0 ? NOT_CONCLUSIVE : 0;
    }

    /** A period says which of its exports' messages to write, so then all periods come in earlier rounds. */
    private List<List<Path>> inRounds(boolean writesMessages) {
        Map<Boolean, List<Path>> byIsFirst = files.stream()
                .collect(Collectors.partitioningBy(file -> writesMessages && file.endsWith(PeriodFolder.PROOF_NAME)));
        int size = writesMessages ? PARTS_AT_ONCE : FILES_AT_ONCE;
        return Stream.of(true, false)
                .flatMap(isFirst ->
                        byIsFirst.getOrDefault(isFirst, List.of()).stream().gather(Gatherers.windowFixed(size)))
                .toList();
    }

    private List<Outcome> outcomesOf(List<Path> some, MessageFile messages) {
        List<MessageFile.Part> parts =
                Stream.generate(messages::newPart).limit(some.size()).toList();
        List<Outcome> outcomes = IntStream.range(0, some.size())
                .parallel()
                .mapToObj(i -> outcomeOf(some.get(i), parts.get(i)))
                .toList();
        try {
            for (MessageFile.Part part : parts) {
                messages.append(part);
            }
        } catch (IOException e) {
            throw notWritten(e);
        }
        return outcomes;
    }

    private String lineOf(PeriodCoverage.Finding finding) {
        String problem = finding.problem();
        if (asJson) {
            ObjectNode json = MessageLines.JSON
                    .createObjectNode()
                    .put("valid", problem == null)
                    .put("kind", "period-folder")
                    .put("conclusive", finding.isConclusive());
            return json.put("file", finding.folder().toString())
                    .put("reason", problem == null ? null : "it lacks " + problem)
                    .toString();
        }
        String folder = SafeText.printable(finding.folder());
        return problem == null
                ? (finding.isConclusive() ? "WHOLE  " : "NOT CONCLUSIVE  ") + folder + ": " + finding.subject() + "."
                : "MISSING  " + folder + " lacks " + problem + ".";
    }

    private static String jsonOf(Path file, FileVerdict verdict) {
        ObjectNode json = MessageLines.JSON.valueToTree(verdict.fields());
        if (verdict instanceof FileVerdict.WithReceipt of) {
            MessageLines.putContent(json, of.message());
        }
        return json.put("file", file.toString()).toString();
    }

    private Outcome outcomeOf(Path file, MessageFile.@Nullable Part messages) {
        try {
            FileVerdict verdict = verdictOn(file, messages);
            coverage.add(file, verdict);
            String complaint =
                    !asJson && verdict instanceof FileVerdict.Invalid flaw ? VerdictText.meaningOf(flaw) : null;
            return new Outcome(
                    verdict.isValid(),
                    verdict.isConclusive(),
                    asJson ? jsonOf(file, verdict) : VerdictText.of(file, verdict),
                    complaint);
        } catch (IOException e) {
            return new Outcome(
                    false,
                    false,
                    null,
                    "tally: " + SafeText.printable(file) + " cannot be read: " + CommandException.describe(e));
        } catch (MalformedException e) {
            return new Outcome(
                    false,
                    false,
                    null,
                    "tally: " + SafeText.printable(ExportKeys.besides(file)) + " is damaged: " + e.getMessage() + ".");
        }
    }

    /** @throws MalformedException if the keys beside it are damaged */
    private FileVerdict verdictOn(Path file, MessageFile.@Nullable Part messages) throws IOException {
        Path keyFile = ExportKeys.besides(file);
        try (InputStream in = Files.newInputStream(file);
                ExportKeys keys = Files.isRegularFile(keyFile) ? new ExportKeys(keyFile) : null) {
            var reading = new Reading(file, keys, messages);
            FileVerdict verdict = ProofFiles.checkTelling(in, roster, reading);
            reading.onProgress(file.toFile().length());
            if (reading.wrongKey != null) {
                throw reading.wrongKey;
            }
            if (messages != null && verdict instanceof FileVerdict.WithReceipt of) {
                write(of.message(), messages);
            }
            return verdict;
        }
    }

    /** A full disk ends the command, and is no flaw of the file that is being read. */
    private static void write(ProvenMessage message, MessageFile.Part messages) {
        try {
            messages.add(message);
        } catch (IOException e) {
            throw notWritten(e);
        }
    }

    private static CommandException notWritten(IOException e) {
        return new CommandException("The messages could not be written, so none are: " + CommandException.describe(e));
    }

    /** Of one export. */
    private final class Reading implements ProofFiles.Listener {
        private final Path file;
        private final @Nullable ExportKeys keys;
        private final MessageFile.@Nullable Part messages;
        private @Nullable LongPredicate isWanted;
        private @Nullable MalformedException wrongKey;
        private long counted;

        Reading(Path file, @Nullable ExportKeys keys, MessageFile.@Nullable Part messages) {
            this.file = file;
            this.keys = keys;
            this.messages = messages;
        }

        @Override
        public void onProgress(long bytes) {
            checkedBytes.addAndGet(bytes - counted);
            counted = bytes;
        }

        @Override
        public boolean wantsMessages() {
            return wrongKey == null && (keys != null || messages != null);
        }

        @Override
        public void onMessage(ProvenMessage message) throws IOException {
            if (isWanted == null) {
                isWanted = coverage.offsetsOf(file, message.batch().partition());
            }
            try {
                ProvenMessage opened = keys == null ? message : keys.open(message);
                if (messages != null && isWanted.test(message.offset())) {
                    write(opened, messages);
                }
            } catch (MalformedException e) {
                wrongKey = Objects.requireNonNullElse(wrongKey, e);
            }
        }
    }
}
