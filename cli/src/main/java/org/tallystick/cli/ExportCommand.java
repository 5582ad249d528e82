package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.audit.PeriodRequest;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Write a period of a topic to a folder, with the proofs that it is whole, which `tally verify` checks offline."
                    + " It waits until 30 s after the period's end.",
            "With --partition, --from or --to, it writes a stretch of one partition to one file. So it does for a topic of one"
                    + " partition, unless a time is given or --out is a folder."
        })
final class ExportCommand implements Callable<Integer> {
    private static final String TRY_AGAIN = "Check `tally status`, then export again.";

    /** An end that is so little ahead is waited for. */
    private static final long CLOCKS_APART_MILLIS = 5_000;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Parameters(paramLabel = "TOPIC")
    private String topic = "";

    @Mixin
    private PeriodOptions period = new PeriodOptions();

    // Off by default, because whoever gets the folder can then read its messages. Turn it on for an auditor who is
    // meant
    // to. See journal/handing-over-a-period.md.
    @Option(
            names = "--with-keys",
            description = "For an encrypted topic, add the keys of just the period's messages. They open no others.")
    private boolean withKeys;

    @Option(
            names = "--follow",
            description =
                    "Keep a copy up to date, as a series of periods below --out. After a stop, it goes on where the copy ends.")
    private boolean follows;

    @Option(
            names = "--every",
            paramLabel = "SECONDS",
            description = "With --follow, the pause between two periods. Default: 60.")
    private Duration pause = Duration.ofMinutes(1);

    @Option(names = "--partition", paramLabel = "P", description = "Export this partition alone, to one file.")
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
            description = "Batches are written whole. Let the file disclose up to N messages outside what is asked for."
                    + " Default: 0.")
    private long allowedExtra;

    @Option(
            names = "--out",
            paramLabel = "DIR|FILE",
            required = true,
            description = "A new or empty folder, or a new file.")
    private String outName = "";

    private Path out = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        long first = Objects.requireNonNullElse(from, 0L);
        long last = Math.min(Objects.requireNonNullElse(to, Long.MAX_VALUE), Retention.UNLIMITED);
        if (first < 0 || last < first || allowedExtra < 0) {
            throw new CommandException("Offsets and --allow-extra count from 0, and --to cannot be below --from.");
        }
        boolean asksForAStretch = partition != null || from != null || to != null;
        boolean asksForAPeriod = period.isGiven() || withKeys || follows;
        if (asksForAStretch && asksForAPeriod) {
            throw new CommandException(
                    "A period has every partition. Give --since, --until, --with-keys and --follow without"
                            + " --partition, --from and --to.");
        }
        out = Path.of(outName);
        ClientProfile reader = profile.read();
        try (TallyClient client = profile.connect(reader)) {
            Topic found = TopicArguments.findReadable(client, reader, topic, partition);
            if (asksForAPeriod
                    || (!asksForAStretch
                            && (found.partitionCount() > 1 || outName.endsWith("/") || Files.isDirectory(out)))) {
                exportPeriod(client, reader, TopicArguments.latest(client, topic));
                return 0;
            }
            if (partition == null && found.partitionCount() > 1) {
                throw new CommandException(
                        "The topic has " + found.partitionCount() + " partitions. Choose one with --partition.");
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

    private void exportPeriod(TallyClient client, ClientProfile reader, Topic found)
            throws IOException, InterruptedException {
        PeriodOptions.Times times = period.at(client, found);
        if (follows) {
            new ExportFollower(client, found, out, withKeys, profile.timeout(), reader)
                    .follow(times, period.isSinceAnAge(), pause);
            return;
        }
        boolean isNew = !Files.exists(out);
        if (!isNew && !(Files.isDirectory(out) && PeriodFolder.filesIn(out).isEmpty())) {
            throw new FileAlreadyExistsException(out.toString());
        }
        SyncedFiles.createFolders(out);
        PeriodFolder folder;
        try {
            folder = written(client, found, times, reader);
        } finally {
            if (isNew && PeriodFolder.filesIn(out).isEmpty()) {
                Files.delete(out);
            }
        }
        PeriodRequest request = folder.request();
        PeriodProof proof = folder.proof();
        System.out.println("Wrote " + out + ". Check it with `tally verify`.\n" + VerdictText.describe(proof));
        if (proof.sinceMillis() > request.sinceMillis()) {
            System.err.println("It has every message "
                    + (times.sinceMillis() == null
                            ? "that is kept"
                            : "since " + Instant.ofEpochMilli(request.sinceMillis()))
                    + ". But its proof begins later, at the checkpoint up to which a partition has been trimmed.");
        }
        int members = client.roster().generation().size();
        if (proof.words().stream().anyMatch(said -> said.ends().size() < members)) {
            System.err.println(
                    "Not every member's node gave its word, so the next change of the roster may leave this period not"
                            + " conclusive. Run `tally anchor` on the folder now.");
        }
        if (found.isEncrypted() && !withKeys) {
            System.err.println("Its messages are encrypted. With --with-keys, whoever gets the folder can read them.");
        }
    }

    /** All that is kept begins with the messages that are next to expire, so a trim may spoil a try. */
    private PeriodFolder written(TallyClient client, Topic found, PeriodOptions.Times times, ClientProfile reader)
            throws IOException, InterruptedException {
        for (int triesLeft = times.sinceMillis() == null ? 2 : 0; ; triesLeft--) {
            try {
                PeriodRequest request = requestFor(client, found, times, ExpiredMessages.ask(client, found, reader));
                var folder = new PeriodFolder(client, found, request, profile.timeout());
                folder.write(out, withKeys, allowedExtra, true);
                return folder;
            } catch (ClientException | CompletionException e) {
                if (triesLeft == 0
                        || !(Tally.unwrap(e) instanceof ClientException refusal && refusal.failure() == Failure.GAP)) {
                    throw e;
                }
            }
        }
    }

    private PeriodRequest requestFor(
            TallyClient client, Topic found, PeriodOptions.Times times, ExpiredMessages expired) {
        long keptMillis = expired.keptSinceMillis();
        long nowMillis = TimeConverter.nowMillis(client, found.groupOf(0));
        long sinceMillis = Objects.requireNonNullElse(times.sinceMillis(), keptMillis);
        long untilMillis = Objects.requireNonNullElse(times.untilMillis(), nowMillis);
        if (sinceMillis < keptMillis || untilMillis <= keptMillis) {
            throw new CommandException("Nothing was written, because part of the period has expired. " + topic
                    + " is whole since " + Instant.ofEpochMilli(keptMillis) + ".");
        }
        if (untilMillis > nowMillis + CLOCKS_APART_MILLIS || sinceMillis >= untilMillis) {
            throw new CommandException(
                    "Nothing was written, because the period has not ended. By the members' clocks it is "
                            + Instant.ofEpochMilli(nowMillis)
                            + ". Leave out --until to export up to now, or wait with --follow.");
        }
        // Without a beginning it has every message that is kept, also from before the time since which all partitions
        // are whole.
        return new PeriodRequest(
                sinceMillis,
                untilMillis,
                times.sinceMillis() == null ? expired.firstOffsets() : expired.firstOffsetsSince(sinceMillis),
                false);
    }

    private ChainAudit.Extent export(
            TallyClient client, AuditedLog log, PlacementProof placement, long first, long end, AuditReport report)
            throws IOException, InterruptedException {
        ChainAudit.Extent extent = null;
        OutputStream file = Files.newOutputStream(out, StandardOpenOption.CREATE_NEW);
        try (var buffered = new BufferedOutputStream(file);
                var _ = new ProgressBar("Exporting", report::fractionDone)) {
            extent = client.auditor().export(log, placement, first, end, buffered, report);
        } catch (IOException e) {
            // The last bytes are written as the file is closed.
            extent = null;
            throw PeriodFolder.notWritten(out, e);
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
