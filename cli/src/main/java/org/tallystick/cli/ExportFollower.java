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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.audit.PeriodRequest;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodEdges;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.ClientProfile;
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

    private static final DateTimeFormatter NAME_FORMAT = DateTimeFormatter.ofPattern(
                    "'until-'uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final TallyClient client;
    private final Path folder;
    private final boolean withKeys;
    private final Duration patience;
    private final ClientProfile reader;
    private Topic topic;
    private long sinceMillis;

    /** The last that was proven. An empty one may not have been written. */
    private @Nullable PeriodProof last;

    /** Whether to go on from what is kept, where messages that the copy lacks have expired. */
    private boolean mayPassAGap;

    /** Whether the next period is written even if it is empty. An age names another time at each start, so the copy must hold the first. */
    private boolean mustNoteItsBeginning;

    ExportFollower(
            TallyClient client, Topic topic, Path folder, boolean withKeys, Duration patience, ClientProfile reader) {
        this.reader = reader;
        this.client = client;
        this.topic = topic;
        this.folder = folder;
        this.withKeys = withKeys;
        this.patience = patience;
    }

    static boolean isOfASeries(Path periodFolder) {
        return PeriodEdges.isNamedAsInACopy(periodFolder);
    }

    /** True for what a follower keeps beside its periods. */
    static boolean isUnfinished(Path file) {
        return file.endsWith(LOCK_NAME)
                || (file.getParent() != null && file.getParent().endsWith(DRAFT_NAME));
    }

    /** Returns only once it has come to the period's end, if that has one. */
    void follow(PeriodOptions.Times times, boolean isSinceAnAge, Duration pause)
            throws IOException, InterruptedException {
        SyncedFiles.createFolders(folder);
        try (var lock =
                FileChannel.open(folder.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new CommandException(
                        "Nothing was done, because another process keeps the copy in " + folder + ".");
            }
            resume(times.sinceMillis(), isSinceAnAge);
            long endMillis = Objects.requireNonNullElse(times.untilMillis(), Long.MAX_VALUE);
            while (sinceMillis < endMillis) {
                try {
                    copyUntil(endMillis);
                } catch (ClientException | CompletionException e) {
                    endureOrThrow(e, endMillis);
                }
                if (sinceMillis < endMillis) {
                    Thread.sleep(pause);
                }
            }
        }
    }

    private void resume(@Nullable Long askedMillis, boolean isAnAge) throws IOException {
        Path newest = PeriodFolder.filesIn(folder).stream()
                .filter(ExportFollower::isOfASeries)
                .max(Comparator.naturalOrder())
                .map(period -> period.resolve(PeriodFolder.PROOF_NAME))
                .orElse(null);
        if (newest == null) {
            sinceMillis = Objects.requireNonNullElse(askedMillis, 0L);
            mayPassAGap = askedMillis == null;
            mustNoteItsBeginning = isAnAge;
            return;
        }
        if (!(ProofFiles.check(Files.readAllBytes(newest), client.roster()) instanceof FileVerdict.OfPeriod found)
                || !topic.startsWith(found.period().topic())) {
            throw new CommandException("Nothing was done, because " + newest
                    + " is damaged, or is not of this exchange's topic " + topic.name() + ".");
        }
        last = found.period();
        sinceMillis = last.untilMillis();
        mayPassAGap = askedMillis != null && !isAnAge && askedMillis > sinceMillis;
    }

    private void copyUntil(long endMillis) throws IOException, InterruptedException {
        long untilMillis = Math.min(endMillis, TimeConverter.nowMillis(client, topic.groupOf(0)));
        if (untilMillis <= sinceMillis) {
            return;
        }
        topic = TopicArguments.latest(client, topic.name());
        Map<Integer, Long> offsets = offsetsAfterTheLast();
        String passed = "";
        if (mayPassAGap) {
            Map<Integer, Long> kept = ExpiredMessages.ask(client, topic, reader).firstOffsets();
            passed = expiredOf(offsets, kept);
            kept.forEach((index, offset) -> offsets.merge(index, offset, Math::max));
        } else if (last == null) {
            offsets.putAll(ExpiredMessages.ask(client, topic, reader).firstOffsetsSince(sinceMillis));
        }
        var period =
                new PeriodFolder(client, topic, new PeriodRequest(sinceMillis, untilMillis, offsets, true), patience);
        boolean isTheLast = untilMillis == endMillis;
        if (period.proof().messageCount() > 0 || isTheLast || mustNoteItsBeginning || !passed.isEmpty()) {
            write(period, isTheLast);
            sinceMillis = untilMillis;
        }
        if (!passed.isEmpty()) {
            System.err.println("The copy goes on after a gap. It lacks " + passed + ", which have expired.");
        }
        last = period.proof();
        mayPassAGap = false;
        mustNoteItsBeginning = false;
    }

    /** Only the last period waits to be final. What comes late for any other is in the next, and may have expired after such a wait. */
    private void write(PeriodFolder period, boolean isTheLast) throws IOException, InterruptedException {
        Path draft = SyncedFiles.createFolders(folder.resolve(DRAFT_NAME));
        PeriodFolder.empty(draft);
        // The copy is the reader's own, and the next period has those messages anyway.
        period.write(draft, withKeys, Long.MAX_VALUE, isTheLast);
        long untilMillis = period.proof().untilMillis();
        Path whole = Files.move(
                draft,
                folder.resolve(NAME_FORMAT.format(Instant.ofEpochMilli(untilMillis))),
                StandardCopyOption.ATOMIC_MOVE);
        SyncedFiles.syncFolder(folder);
        System.out.println(
                "Wrote " + whole + ", with " + SafeText.count(period.proof().messageCount(), "message") + ".");
    }

    /** Names the offsets that lie between the copy's ends and what is kept. It is empty if there are none. */
    private static String expiredOf(Map<Integer, Long> reached, Map<Integer, Long> kept) {
        return new TreeMap<>(reached)
                .entrySet().stream()
                        .filter(end -> kept.getOrDefault(end.getKey(), 0L) > end.getValue())
                        .map(end -> "offsets " + end.getValue() + " to " + (kept.getOrDefault(end.getKey(), 0L) - 1)
                                + " of partition " + end.getKey())
                        .collect(Collectors.joining(", "));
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

    private void endureOrThrow(RuntimeException failure, long endMillis) {
        if (!(Tally.unwrap(failure) instanceof ClientException refusal)) {
            throw failure;
        }
        switch (refusal.failure()) {
            case UNAVAILABLE, TIMED_OUT ->
                System.err.println(SafeText.printable("It will try again. " + refusal.getMessage()));
            case GAP -> endureOrThrowGap(refusal, endMillis);
            default -> throw failure;
        }
    }

    /** A trim that only came at a bad moment has cost nothing that was asked for. */
    private void endureOrThrowGap(ClientException gap, long endMillis) {
        var kept = ExpiredMessages.ask(client, topic, reader);
        String expired = expiredOf(offsetsAfterTheLast(), kept.firstOffsets());
        if (!expired.isEmpty() && !mayPassAGap) {
            throw new CommandException("Part of the period has expired. The copy ends at "
                    + Instant.ofEpochMilli(sinceMillis) + ", and lacks " + expired
                    + ". To go on with all that is kept, pass a later time than that as --since.");
        }
        if ((last == null && !mayPassAGap) || kept.provenSinceMillis() >= endMillis) {
            throw new CommandException(gap.getMessage() + " " + topic.name() + " is whole since "
                    + Instant.ofEpochMilli(kept.keptSinceMillis())
                    + ". Without --since and --until, the copy takes all that is kept.");
        }
        System.err.println(SafeText.printable("It will try again. " + gap.getMessage()));
    }
}
