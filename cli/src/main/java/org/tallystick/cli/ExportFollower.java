package org.tallystick.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.audit.Auditor;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.CertifiedHeader;

/**
 * Keeps a copy of a topic as a series of periods, each in a folder of its own and each beginning at the offsets where the last one ended.
 * The copy is its only state, so it goes on after a kill.
 */
final class ExportFollower {
    /** The period that is being written. It gets its name once it is whole. */
    private static final String DRAFT_NAME = ".period-draft";

    private static final String LOCK_NAME = ".period-lock";

    private static final Pattern PERIOD_NAME = Pattern.compile("until-[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z");
    private static final DateTimeFormatter NAME_FORMAT = DateTimeFormatter.ofPattern(
                    "'until-'uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final TallyClient client;
    private final Path folder;
    private final boolean withKeys;
    private final Duration patience;
    private Topic topic;
    private @Nullable PeriodProof last;
    private long sinceMillis;

    ExportFollower(TallyClient client, Topic topic, Path folder, boolean withKeys, Duration patience) {
        this.client = client;
        this.topic = topic;
        this.folder = folder;
        this.withKeys = withKeys;
        this.patience = patience;
    }

    static boolean isOfASeries(Path periodFolder) {
        return PERIOD_NAME.matcher(String.valueOf(periodFolder.getFileName())).matches();
    }

    /** True for what a follower keeps beside its periods. */
    static boolean isUnfinished(Path file) {
        return file.endsWith(LOCK_NAME)
                || (file.getParent() != null && file.getParent().endsWith(DRAFT_NAME));
    }

    /** Returns only once it has come to the period's end, if that has one. */
    void follow(PeriodOptions.Times times, Duration pause) throws IOException, InterruptedException {
        SyncedFiles.createFolders(folder);
        try (var lock =
                FileChannel.open(folder.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new CommandException(
                        "Nothing was done, because another process keeps the copy in " + folder + ".");
            }
            resume(times.sinceMillis());
            long endMillis = Objects.requireNonNullElse(times.untilMillis(), Long.MAX_VALUE);
            while (sinceMillis < endMillis) {
                try {
                    copyUntil(endMillis);
                } catch (ClientException | CompletionException e) {
                    endureOrThrow(e);
                }
                if (sinceMillis < endMillis) {
                    Thread.sleep(pause);
                }
            }
        }
    }

    private void resume(@Nullable Long askedMillis) throws IOException {
        Path newest = PeriodFolder.filesIn(folder).stream()
                .filter(ExportFollower::isOfASeries)
                .max(Comparator.naturalOrder())
                .map(period -> period.resolve(PeriodFolder.PROOF_NAME))
                .orElse(null);
        if (newest == null) {
            sinceMillis = askedMillis != null ? askedMillis : PeriodFolder.keptSince(client, topic);
            return;
        }
        if (!(ProofFiles.check(Files.readAllBytes(newest), client.roster()) instanceof FileVerdict.OfPeriod found)
                || !topic.startsWith(found.period().topic())) {
            throw new CommandException("Nothing was done, because " + newest
                    + " is damaged, or is not of this exchange's topic " + topic.name() + ".");
        }
        sinceMillis = Math.max(found.period().untilMillis(), Objects.requireNonNullElse(askedMillis, 0L));
        last = sinceMillis == found.period().untilMillis() ? found.period() : null;
    }

    private void copyUntil(long endMillis) throws IOException, InterruptedException {
        long untilMillis = Math.min(endMillis, TimeConverter.nowMillis(client, topic.groupOf(0)));
        if (untilMillis <= sinceMillis) {
            return;
        }
        topic = TopicArguments.latest(client, topic.name());
        Auditor auditor = client.auditor();
        PeriodProof period =
                client.provePeriod(topic, sinceMillis, untilMillis, offsetsAfterTheLast(), patience, auditor);
        if (period.messageCount() == 0 && untilMillis < endMillis) {
            return;
        }
        Path draft = SyncedFiles.createFolders(folder.resolve(DRAFT_NAME));
        PeriodFolder.empty(draft);
        // The copy is the reader's own, and the next period has those messages anyway.
        new PeriodFolder(client, auditor, period).write(draft, withKeys, Long.MAX_VALUE);
        Path whole = Files.move(
                draft,
                folder.resolve(NAME_FORMAT.format(Instant.ofEpochMilli(untilMillis))),
                StandardCopyOption.ATOMIC_MOVE);
        SyncedFiles.syncFolder(folder);
        System.out.println("Wrote " + whole + ", with " + SafeText.count(period.messageCount(), "message") + ".");
        last = period;
        sinceMillis = untilMillis;
    }

    private Map<Integer, Long> offsetsAfterTheLast() {
        var offsets = new HashMap<Integer, Long>();
        if (last == null) {
            return offsets;
        }
        IntStream.range(0, topic.partitionCount()).forEach(index -> offsets.put(index, 0L));
        var kept = new HashMap<Integer, CompletableFuture<Long>>();
        for (PeriodProof.Stretch stretch : last.stretches()) {
            CertifiedHeader end = last.bounds().get(stretch.index()).after();
            if (end != null) {
                offsets.put(stretch.index(), stretch.nextOffset());
                kept.put(
                        stretch.index(),
                        client.keptUpTo(
                                new TopicPartition(topic.name(), stretch.index()),
                                stretch.nextOffset(),
                                end.recovery()));
            }
        }
        kept.forEach((index, offset) -> {
            if (!offset.join().equals(offsets.get(index))) {
                throw new CommandException(
                        "A recovery has given up what the copy holds of partition " + index + " from offset "
                                + offset.join() + " on. Keep the copy as evidence, and follow into a new folder.");
            }
        });
        return offsets;
    }

    private void endureOrThrow(RuntimeException failure) {
        if (!(Tally.unwrap(failure) instanceof ClientException refusal)) {
            throw failure;
        }
        switch (refusal.failure()) {
            case UNAVAILABLE, TIMED_OUT ->
                System.err.println(SafeText.printable("It will try again. " + refusal.getMessage()));
            case GAP ->
                throw new CommandException(
                        refusal.getMessage() + " The copy ends at " + Instant.ofEpochMilli(sinceMillis)
                                + ". To go on after a gap, pass a --since later than "
                                + Instant.ofEpochMilli(PeriodFolder.keptSince(client, topic)) + ".");
            default -> throw failure;
        }
    }
}
