package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.audit.Auditor;
import org.tallystick.client.audit.PeriodRequest;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.offline.PeriodEdges;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;

/** Writes a period as a folder: an export for each partition that has messages in it, and last the proof that those are all. */
final class PeriodFolder {
    static final String PROOF_NAME = "whole.period";

    /** So that nodes whose clocks are a moment behind the quorum's give their word too. */
    private static final long SPARE_MILLIS = 250;

    private final TallyClient client;
    private final Auditor auditor;
    private final Duration patience;
    private final PeriodRequest request;
    private final Map<Integer, AuditReport> reports = new ConcurrentHashMap<>();
    private final LongAdder extra = new LongAdder();
    private final LongAdder unopened = new LongAdder();
    private PeriodProof period;

    /** Proves the period, as far as it has come. */
    PeriodFolder(TallyClient client, Topic topic, PeriodRequest request, Duration patience)
            throws InterruptedException {
        this.client = client;
        this.patience = patience;
        this.request = request;
        auditor = client.auditor();
        period = client.provePeriod(topic, request, patience, auditor);
    }

    PeriodRequest request() {
        return request;
    }

    PeriodProof proof() {
        return period;
    }

    static String nameOfPart(int index) {
        return String.format(Locale.ROOT, "period-part-%04d.export", index);
    }

    static boolean isPart(Path file) {
        return PeriodEdges.isNamedAsAPart(file);
    }

    /**
     * A failure takes back all that was written.
     *
     * @param folder an empty one
     * @param isToBeFinal whether to wait until no batch can be dated inside the period any more. The messages are written first, since
     *     they may expire meanwhile
     */
    void write(Path folder, boolean withKeys, long allowedExtra, boolean isToBeFinal)
            throws IOException, InterruptedException {
        boolean isWhole = false;
        try {
            writeParts(folder, withKeys, allowedExtra, auditor);
            if (isToBeFinal && !period.isFinal()) {
                List<PeriodProof.Stretch> written = filled(period);
                period = finalProof();
                requireConclusive();
                if (!filled(period).equals(written)) {
                    empty(folder);
                    writeParts(folder, withKeys, allowedExtra, client.auditor());
                }
            }
            SyncedFiles.sync(filesIn(folder));
            AtomicFile.write(folder.resolve(PROOF_NAME), period.encode(), AtomicFile.FOR_ALL);
            isWhole = true;
        } catch (IOException e) {
            throw notWritten(folder, e);
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException cause ? notWritten(folder, cause) : e;
        } finally {
            reports.values().stream()
                    .flatMap(report -> report.summary().problems().stream())
                    .forEach(problem -> System.err.println(SafeText.printable(problem)));
            if (!isWhole) {
                empty(folder);
            }
        }
        if (unopened.sum() > 0) {
            System.err.println("No key opens " + SafeText.count(unopened.sum(), "message")
                    + ", which its publisher sealed wrongly.");
        }
    }

    private static List<PeriodProof.Stretch> filled(PeriodProof proof) {
        return proof.stretches().stream().filter(stretch -> stretch.count() > 0).toList();
    }

    private void requireConclusive() {
        if (!ProofFiles.check(period.encode(), client.roster()).isConclusive()) {
            throw new ClientException(Failure.UNAVAILABLE, "The exchange changed during the export. Run it again.");
        }
    }

    private PeriodProof finalProof() throws InterruptedException {
        PeriodRequest again = request.finalAfter(period);
        long waitMillis = again.wordsFromMillis()
                + SPARE_MILLIS
                - TimeConverter.nowMillis(client, period.topic().groupOf(0));
        if (waitMillis > 0) {
            System.err.println("Waiting " + Math.ceilDiv(waitMillis, 1000)
                    + " s, until no message can be logged with a time in the period any more.");
            Thread.sleep(waitMillis);
        }
        // The quorum may need a node whose clock is behind.
        return client.provePeriod(
                TopicArguments.latest(client, period.topic().name()),
                again,
                patience.plusMillis(PeriodProof.BACKDATING_MILLIS),
                client.auditor());
    }

    private void writeParts(Path folder, boolean withKeys, long allowedExtra, Auditor exporter)
            throws InterruptedException {
        requireConclusive();
        extra.reset();
        unopened.reset();
        List<PeriodProof.Stretch> stretches = period.stretches();
        TopicLayout topic = period.topic();
        List<AuditedLog> logs = filled(period).stream()
                .map(stretch -> AuditedLog.of(topic, stretch.index()))
                .toList();
        try (var _ = new ProgressBar("Exporting", () -> fractionDone(stretches))) {
            Auditor.forEach(
                    logs,
                    log -> writePart(
                            folder,
                            exporter,
                            log,
                            stretches.get(topic.indexOf(log.partition())),
                            withKeys && topic.isEncrypted()));
        }
        if (extra.sum() > allowedExtra) {
            throw new CommandException("Nothing was written, because the files would disclose "
                    + SafeText.count(extra.sum(), "message")
                    + " from after the period. An export must go on to a batch whose"
                    + " certificate a member has kept. To accept that, pass --allow-extra " + extra.sum() + ".");
        }
    }

    static CommandException notWritten(Path target, IOException e) {
        return new CommandException("The export to " + target + " failed, and what it had written was taken back: "
                + CommandException.describe(e));
    }

    private void writePart(Path folder, Auditor exporter, AuditedLog log, PeriodProof.Stretch stretch, boolean withKeys)
            throws IOException, InterruptedException {
        Path file = folder.resolve(nameOfPart(stretch.index()));
        PlacementProof placement = period.placements().stream()
                .filter(proof -> proof.placement().covers(log.partition()))
                .findFirst()
                .orElseThrow();
        AuditReport report = reports.computeIfAbsent(stretch.index(), _ -> new AuditReport());
        ChainAudit.Extent extent;
        try (var out = new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
            extent = exporter.exportJoiningUp(log, placement, stretch.firstOffset(), stretch.nextOffset(), out, report);
        }
        if (extent == null
                || extent.first().firstOffset() > stretch.firstOffset()
                || extent.last().nextOffset() < stretch.nextOffset()) {
            throw report.isConfirmed()
                    ? new ClientException(Failure.GAP, "Part of the period has expired in " + log.name() + ".")
                    : new ClientException(
                            Failure.UNAVAILABLE,
                            "No quorum confirmed what " + log.name() + " holds. Check `tally status`.");
        }
        extra.add(extent.records() - stretch.count());
        if (withKeys) {
            unopened.add(ExportKeys.write(file, stretch.firstOffset(), stretch.nextOffset(), client));
        }
    }

    private double fractionDone(List<PeriodProof.Stretch> stretches) {
        double done = reports.entrySet().stream()
                .mapToDouble(part -> part.getValue().fractionDone()
                        * stretches.get(part.getKey()).count())
                .sum();
        return done
                / Math.max(
                        1,
                        stretches.stream().mapToLong(PeriodProof.Stretch::count).sum());
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }

    static void empty(Path folder) throws IOException {
        for (Path file : filesIn(folder)) {
            Files.delete(file);
        }
    }
}
