package org.tallystick.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.Exhibit;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.Handover;
import org.tallystick.client.offline.PeriodEdges;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Roster;

/** Checks files on all cores, prints the verdicts in the files' order, and then the {@link Handover}'s. It can also write that one's rows. */
final class FileChecker {
    static final int NOT_VALID = 1;
    static final int NOT_CONCLUSIVE = 3;

    private static final int FILES_AT_ONCE = 512;

    /** Each holds a file open, and its messages take their room on the disk until they are appended. */
    private static final int PARTS_AT_ONCE = 64;

    private static final Exhibit FAILED = new Exhibit.Other(false, false);

    private record Outcome(
            Exhibit exhibit,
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
    private final List<Path> files;
    private final PeriodEdges edges = new PeriodEdges();
    private final List<Exhibit> exhibits = new ArrayList<>();

    /** @param asJson one object on one line, with the fields that docs/reference/formats.md gives */
    FileChecker(Roster roster, boolean asJson, List<Path> filesOrFolders) throws IOException {
        this.roster = roster;
        this.asJson = asJson;
        var found = new LinkedHashSet<Path>();
        for (Path given : filesOrFolders) {
            found.addAll(ProofFolders.filesOf(given));
        }
        files = found.stream()
                .filter(file -> !ExportKeys.belongsToOneOf(found, file))
                .toList();
    }

    /** Returns the exit code. */
    int check(@Nullable MessageFile messages) {
        if (messages != null && files.stream().anyMatch(file -> Files.exists(file) && !Files.isRegularFile(file))) {
            throw new CommandException("Nothing was checked. --messages reads each file twice, so none may be a pipe.");
        }
        examineAll();
        Handover handover = Handover.judge(exhibits);
        handover.periods().forEach(this::print);
        handover.partsWithoutProof().stream()
                .map(this::folderOf)
                .distinct()
                .forEach(folder -> printLack(
                        folder,
                        "a valid " + PeriodFolder.PROOF_NAME
                                + " for each part, so nothing shows that its exports are all"));
        long invalid = exhibits.stream()
                .filter(exhibit -> exhibit instanceof Exhibit.Other other && !other.isValid())
                .count();
        long weak = exhibits.stream().filter(exhibit -> !exhibit.isConclusive()).count() - invalid;
        if (files.size() > 1 && invalid + weak > 0) {
            System.err.printf(
                    Locale.ROOT,
                    "Of %,d files, %,d did not pass and %,d are not conclusive.%n",
                    files.size(),
                    invalid,
                    weak);
        }
        if (messages != null && handover.isValid()) {
            write(handover, messages);
        }
        return !handover.isValid() ? NOT_VALID : handover.isConclusive() ? 0 : NOT_CONCLUSIVE;
    }

    private void examineAll() {
        var checkedBytes = new AtomicLong();
        double allBytes = Math.max(
                1, files.stream().mapToLong(file -> file.toFile().length()).sum());
        try (var progress = new ProgressBar("Checking", () -> Math.min(1, checkedBytes.get() / allBytes))) {
            // The periods say which batches of an export to remember.
            Map<Path, Outcome> ofPeriods = new ConcurrentHashMap<>();
            files.parallelStream()
                    .filter(FileChecker::isAPeriod)
                    .forEach(file -> ofPeriods.put(file, outcomeOf(file, checkedBytes)));
            for (List<Path> some :
                    files.stream().gather(Gatherers.windowFixed(FILES_AT_ONCE)).toList()) {
                List<Outcome> outcomes = some.parallelStream()
                        .map(file -> Objects.requireNonNullElseGet(
                                ofPeriods.remove(file), () -> outcomeOf(file, checkedBytes)))
                        .toList();
                progress.makeWayFor(() -> outcomes.forEach(Outcome::print));
                outcomes.forEach(outcome -> exhibits.add(outcome.exhibit));
            }
        }
    }

    /** A pipe can be read only once. A file that cannot be read is reported in its turn. */
    private static boolean isAPeriod(Path file) {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(file)) {
            return PeriodEdges.isAPeriod(in);
        } catch (IOException unreadable) {
            return false;
        }
    }

    private Outcome outcomeOf(Path file, AtomicLong checkedBytes) {
        try {
            CheckedFile checked = CheckedFile.read(file, roster, edges, checkedBytes::addAndGet, null);
            FileVerdict verdict = checked.verdict();
            return new Outcome(
                    checked.exhibit(),
                    asJson ? jsonOf(file, verdict) : VerdictText.of(file, verdict),
                    !asJson && verdict instanceof FileVerdict.Invalid flaw ? VerdictText.meaningOf(flaw) : null);
        } catch (IOException e) {
            return new Outcome(
                    FAILED,
                    null,
                    "tally: " + SafeText.printable(file) + " cannot be read: " + CommandException.describe(e));
        } catch (MalformedException e) {
            return new Outcome(
                    FAILED,
                    null,
                    "tally: " + SafeText.printable(ExportKeys.besides(file)) + " is damaged: " + e.getMessage() + ".");
        }
    }

    private static String jsonOf(Path file, FileVerdict verdict) {
        ObjectNode json = MessageLines.JSON.valueToTree(verdict.fields());
        if (verdict instanceof FileVerdict.WithReceipt of) {
            MessageLines.putContent(json, of.message());
        }
        return json.put("file", file.toString()).toString();
    }

    private Path folderOf(int file) {
        return Objects.requireNonNullElse(files.get(file).normalize().getParent(), Path.of("."));
    }

    private void print(Handover.Finding finding) {
        Path folder = folderOf(finding.file());
        finding.lacks().forEach(lack -> printLack(folder, lack));
        if (finding.isWhole()) {
            System.out.println(
                    asJson
                            ? jsonOf(folder, finding.isConclusive(), null).put("final", finding.isFinal())
                            : VerdictText.of(folder, finding));
        }
    }

    private void printLack(Path folder, String lack) {
        System.out.println(
                asJson
                        ? jsonOf(folder, false, lack)
                        : "MISSING  " + SafeText.printable(folder) + " lacks " + lack + ".");
    }

    private static ObjectNode jsonOf(Path folder, boolean isConclusive, @Nullable String lack) {
        return MessageLines.JSON
                .createObjectNode()
                .put("valid", lack == null)
                .put("kind", "period-folder")
                .put("conclusive", isConclusive)
                .put("file", folder.toString())
                .put("reason", lack == null ? null : "it lacks " + lack);
    }

    /** Without a period, nothing says which messages belong together, so it takes those of each file. */
    private void write(Handover handover, MessageFile messages) {
        List<Handover.Rows> all = !handover.periods().isEmpty()
                ? handover.rows()
                : IntStream.range(0, files.size())
                        .mapToObj(file -> new Handover.Rows(file, 0, 0, Long.MAX_VALUE))
                        .toList();
        long unused = files.size()
                - handover.periods().size()
                - all.stream().map(Handover.Rows::file).distinct().count();
        if (unused > 0) {
            System.err.println("The table has each message of the periods once, and takes nothing from "
                    + SafeText.count(unused, "further file") + ".");
        }
        var done = new AtomicLong();
        try (var _ = new ProgressBar("Writing", () -> (double) done.get() / Math.max(1, all.size()))) {
            for (List<Handover.Rows> some :
                    all.stream().gather(Gatherers.windowFixed(PARTS_AT_ONCE)).toList()) {
                List<MessageFile.Part> parts =
                        Stream.generate(messages::newPart).limit(some.size()).toList();
                IntStream.range(0, some.size()).parallel().forEach(i -> {
                    fill(parts.get(i), some.get(i));
                    done.incrementAndGet();
                });
                for (MessageFile.Part part : parts) {
                    messages.append(part);
                }
            }
        } catch (IOException e) {
            throw notWritten(e);
        }
    }

    /** It checks the file again as it reads, since that may have been replaced after its verdict. */
    private void fill(MessageFile.Part part, Handover.Rows rows) {
        Path file = files.get(rows.file());
        try {
            CheckedFile again = CheckedFile.read(file, roster, edges, _ -> {}, message -> add(message, rows, part));
            if (again.exhibit().equals(exhibits.get(rows.file()))) {
                return;
            }
        } catch (IOException e) {
            throw notWritten(e);
        } catch (MalformedException changedKeys) {
            // It is reported below.
        }
        throw new CommandException("No messages were written, because " + SafeText.printable(file)
                + " did not read the same a second time.");
    }

    /** A full disk ends the command, and is no flaw of the file that is being read. */
    private static void add(ProvenMessage message, Handover.Rows rows, MessageFile.Part part) {
        try {
            if (message.offset() >= rows.firstOffset() && message.offset() < rows.nextOffset()) {
                part.add(message);
            }
        } catch (IOException e) {
            throw notWritten(e);
        }
    }

    private static CommandException notWritten(IOException e) {
        return new CommandException("The messages could not be written, so none are: " + CommandException.describe(e));
    }
}
