package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Write a stretch of a partition to one file, with the proofs that `tally audit` checks offline.")
final class ExportCommand implements Callable<Integer> {
    private static final String TRY_AGAIN = "Check `tally status`, then export again.";

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Parameters(paramLabel = "TOPIC")
    private String topic = "";

    @Option(names = "--partition", paramLabel = "P", description = "Needed if the topic has more than one.")
    private @Nullable Integer partition;

    @Option(
            names = "--from",
            paramLabel = "OFFSET",
            description = "The first offset. Default: the oldest that is kept.")
    private @Nullable Long from;

    @Option(names = "--to", paramLabel = "OFFSET", description = "The last offset. Default: the newest.")
    private @Nullable Long to;

    // Off at 0, because the file's reader would see messages that were not meant for it. Raise it to export a range
    // that begins or ends inside a batch, if that reader may see the rest. The gain was not measured, and no journal
    // entry covers this switch.
    @Option(
            names = "--allow-extra",
            paramLabel = "N",
            description = "Batches are written whole. Let the file disclose up to N messages outside --from and --to."
                    + " Default: 0.")
    private long allowedExtra;

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "A new file.")
    private Path out = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        long first = Objects.requireNonNullElse(from, 0L);
        long last = Math.min(Objects.requireNonNullElse(to, Long.MAX_VALUE), Retention.UNLIMITED);
        if (first < 0 || last < first || allowedExtra < 0) {
            throw new CommandException("Offsets and --allow-extra count from 0, and --to cannot be below --from.");
        }
        ClientProfile reader = profile.read();
        AppId app = reader.credential().app();
        try (TallyClient client = profile.connect(reader)) {
            Topic found = TopicArguments.find(client, topic, partition);
            if (partition == null && found.partitionCount() > 1) {
                throw new CommandException(
                        "The topic has " + found.partitionCount() + " partitions. Choose one with --partition.");
            }
            String member = client.roster().memberName(app.member());
            if (!found.access().readers().includes(member, app.name())) {
                throw new CommandException(
                        "Nothing was written, because " + member + "/" + app.name() + " may not read " + topic
                                + ". Its readers are " + found.access().readers() + ".");
            }
            int index = Objects.requireNonNullElse(partition, 0);
            var log = AuditedLog.of(found, index);
            PlacementProof placement =
                    client.placementOf(new TopicPartition(topic, index)).join();
            var report = new AuditReport();
            ChainAudit.Extent extent = export(client, log, placement, first, last + 1, report);
            requireConsent(extent, first, last);
            SyncedFiles.sync(List.of(out));
            System.out.println("Wrote " + out + ", from " + log.name() + ".\n"
                    + VerdictText.describe(
                            new FileVerdict.OfExport(placement.placement(), extent, extent.isConclusive())));
            return isAllThatWasAsked(extent, report.isConfirmed()) ? 0 : 1;
        }
    }

    private ChainAudit.Extent export(
            TallyClient client, AuditedLog log, PlacementProof placement, long first, long end, AuditReport report)
            throws IOException, InterruptedException {
        ChainAudit.Extent extent = null;
        OutputStream file = Files.newOutputStream(out, StandardOpenOption.CREATE_NEW);
        try (var buffered = new BufferedOutputStream(file);
                var _ = new ProgressBar("Exporting", report::fractionDone)) {
            extent = client.auditor().export(log, placement, first, end, buffered, report);
        } finally {
            report.summary().problems().forEach(problem -> System.err.println(SafeText.printable(problem)));
            if (extent == null) {
                Files.delete(out);
            }
        }
        if (extent == null) {
            throw new CommandException(
                    report.isConfirmed()
                            ? "Nothing was written: " + log.name()
                                    + " has not reached these offsets, or they have expired."
                            : "Nothing was written. No quorum confirmed what " + log.name()
                                    + " holds, so it may have these offsets all the same. " + TRY_AGAIN);
        }
        return extent;
    }

    /** The consent is a number, because a member can choose to end its range at a later certificate. */
    private void requireConsent(ChainAudit.Extent extent, long first, long last) throws IOException {
        long firstHeld = extent.first().firstOffset();
        long lastHeld = extent.last().nextOffset() - 1;
        long extra = Math.max(0, first - firstHeld) + Math.max(0, lastHeld - last);
        String disclosure = SafeText.count(extra, "message")
                + " that you did not ask for: its batches span the offsets " + firstHeld + " to " + lastHeld + ".";
        if (extra > allowedExtra) {
            Files.delete(out);
            throw new CommandException("Nothing was written, because the file would disclose " + disclosure
                    + "\nAn export can only hold whole batches, up to one whose certificate a member has kept. To accept that, pass --allow-extra "
                    + extra
                    + ". `tally receipt` proves one message, and shows no other.");
        }
        if (extra > 0) {
            System.err.println("The file discloses " + disclosure);
        }
    }

    private boolean isAllThatWasAsked(ChainAudit.Extent extent, boolean isConfirmed) {
        boolean lacksStart = from != null && extent.first().firstOffset() > from;
        boolean lacksEnd = to != null && extent.last().nextOffset() <= to;
        if (lacksStart) {
            System.err.println(
                    "tally: The offsets below " + extent.first().firstOffset() + " have expired, and are not in it.");
        }
        if (!isConfirmed) {
            System.err.println(
                    "tally: No quorum confirmed what the log holds, so the file may lack acknowledged messages,"
                            + " or hold some that a recovery has given up. " + TRY_AGAIN);
        } else if (lacksEnd) {
            System.err.println("tally: The log has not reached offset " + to + ", so the file ends earlier.");
        }
        return isConfirmed && !lacksStart && !lacksEnd;
    }
}
