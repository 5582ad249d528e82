package org.tallystick.cli;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.BatchHeader;

/** Holds each period's proof against the valid exports in its folder, and names what they lack. Thread-safe. */
final class PeriodCoverage {
    /**
     * @param problem null if the period is whole
     * @param isConclusive false if it has a problem, or if retired keys could have made its proof or an export beside it
     */
    record Finding(Path folder, String subject, @Nullable String problem, boolean isConclusive) {}

    private record Place(Path folder, int partitionId) {}

    private record Span(long firstOffset, long nextOffset) {}

    /** Without its proofs, since a copy may have thousands of periods. */
    private record Summary(
            Path folder,
            String topic,
            int topicId,
            String times,
            long sinceMillis,
            long untilMillis,
            List<PeriodProof.Stretch> stretches) {}

    private final List<Summary> periods = new ArrayList<>();
    private final Map<Place, List<Span>> wanted = new HashMap<>();
    private final Map<Place, List<Span>> held = new HashMap<>();
    private final Set<Path> foldersOfParts = new TreeSet<>();
    private final Set<Path> inconclusive = new TreeSet<>();

    private static Path folderOf(Path file) {
        return Objects.requireNonNullElse(file.normalize().getParent(), Path.of("."));
    }

    /** A part that is given by itself is just an export. */
    synchronized void expectProofsFor(List<Path> filesOfAFolder) {
        filesOfAFolder.stream()
                .filter(PeriodFolder::isPart)
                .map(PeriodCoverage::folderOf)
                .forEach(foldersOfParts::add);
    }

    synchronized void add(Path file, FileVerdict verdict) {
        Path folder = folderOf(file);
        if ((verdict instanceof FileVerdict.OfExport || verdict instanceof FileVerdict.OfPeriod)
                && !verdict.isConclusive()) {
            inconclusive.add(folder);
        }
        if (verdict instanceof FileVerdict.OfExport export) {
            BatchHeader first = export.extent().first();
            put(
                    held,
                    new Place(folder, first.partition()),
                    first.firstOffset(),
                    export.extent().last().nextOffset());
        } else if (verdict instanceof FileVerdict.OfPeriod(PeriodProof period, boolean _)) {
            TopicLayout topic = period.topic();
            List<PeriodProof.Stretch> stretches = period.stretches();
            periods.add(new Summary(
                    folder,
                    topic.name(),
                    topic.firstPartition(),
                    VerdictText.timesOf(period),
                    period.sinceMillis(),
                    period.untilMillis(),
                    stretches));
            stretches.forEach(
                    of -> put(wanted, new Place(folder, of.partitionId()), of.firstOffset(), of.nextOffset()));
        }
    }

    private static void put(Map<Place, List<Span>> spans, Place place, long firstOffset, long nextOffset) {
        spans.computeIfAbsent(place, _ -> new ArrayList<>(1)).add(new Span(firstOffset, nextOffset));
    }

    /** Which offsets of an export belong to its folder's periods, as far as those have been added. Without one, all do. */
    synchronized LongPredicate offsetsOf(Path export, int partitionId) {
        List<Span> spans = List.copyOf(wanted.getOrDefault(new Place(folderOf(export), partitionId), List.of()));
        return offset -> spans.isEmpty()
                || spans.stream().anyMatch(span -> offset >= span.firstOffset && offset < span.nextOffset);
    }

    synchronized List<Finding> findings() {
        var findings = new ArrayList<Finding>();
        var unproven = new TreeSet<>(foldersOfParts);
        periods.sort(Comparator.comparingLong(Summary::sinceMillis).thenComparing(Summary::folder));
        var lastOfSeries = new HashMap<Place, Summary>();
        for (Summary period : periods) {
            unproven.remove(period.folder);
            var problems = new ArrayList<String>();
            if (ExportFollower.isOfASeries(period.folder)) {
                Summary before = lastOfSeries.put(new Place(folderOf(period.folder), period.topicId), period);
                if (before != null && !isFollowedBy(before, period)) {
                    problems.add(
                            "all between this period and the one until " + Instant.ofEpochMilli(before.untilMillis));
                }
            }
            period.stretches.forEach(stretch -> addGaps(period.folder, stretch, problems));
            long count = period.stretches.stream()
                    .mapToLong(PeriodProof.Stretch::count)
                    .sum();
            String subject = SafeText.count(count, "message") + " of " + period.topic + ", " + period.times;
            if (problems.isEmpty()) {
                findings.add(new Finding(period.folder, subject, null, !inconclusive.contains(period.folder)));
            }
            problems.forEach(problem -> findings.add(new Finding(period.folder, subject, problem, false)));
        }
        unproven.forEach(folder -> findings.add(new Finding(
                folder,
                "a period",
                "a valid " + PeriodFolder.PROOF_NAME + ", so nothing shows that its exports are all",
                false)));
        return findings;
    }

    private static boolean isFollowedBy(Summary before, Summary next) {
        return next.sinceMillis <= before.untilMillis
                && next.stretches.stream()
                        .allMatch(stretch -> stretch.firstOffset()
                                <= (stretch.index() < before.stretches.size()
                                        ? before.stretches.get(stretch.index()).nextOffset()
                                        : 0));
    }

    private void addGaps(Path folder, PeriodProof.Stretch stretch, List<String> problems) {
        var spans = new ArrayList<>(held.getOrDefault(new Place(folder, stretch.partitionId()), List.of()));
        spans.add(new Span(stretch.nextOffset(), stretch.nextOffset()));
        spans.sort(Comparator.comparingLong(Span::firstOffset));
        long next = stretch.firstOffset();
        for (Span span : spans) {
            if (next < stretch.nextOffset() && span.firstOffset > next) {
                problems.add("offsets " + next + " to " + (span.firstOffset - 1) + " of partition " + stretch.index()
                        + ", which " + PeriodFolder.nameOfPart(stretch.index()) + " should hold");
            }
            next = Math.max(next, span.nextOffset);
        }
    }
}
