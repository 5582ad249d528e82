package org.tallystick.client.offline;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.client.offline.PeriodProof.Stretch;
import org.tallystick.ledger.crypto.Digest;

/**
 * The verdict on some files together, by "Hand-overs" in docs/reference/formats.md. A file is known by its place in the list that was
 * judged. Whoever shows a verdict or writes a table takes it from here.
 *
 * @param periods by topic, and then by time
 * @param partsWithoutProof the exports that are named as parts of a period, and that no period asks for
 * @param rows every message of the whole periods, once
 * @param isValid false if a file has not passed, or anything is missing
 */
public record Handover(
        List<Finding> periods,
        List<Integer> partsWithoutProof,
        List<Rows> rows,
        boolean isValid,
        boolean isConclusive) {
    /**
     * @param lacks each ends the sentence "it lacks". The period is whole if there is none
     * @param isFinal false if a message that is not among these files may yet be logged with a time in the period
     * @param hasOlder whether it also takes in messages from before its beginning
     */
    public record Finding(
            int file,
            Exhibit.Period period,
            List<String> lacks,
            boolean isConclusive,
            boolean isFinal,
            boolean hasOlder) {
        public boolean isWhole() {
            return lacks.isEmpty();
        }
    }

    /** Offsets of the export that is that file. */
    public record Rows(int file, int partitionId, long firstOffset, long nextOffset) {}

    /** A pure function. */
    public static Handover judge(List<Exhibit> files) {
        return new Judge(files).judge();
    }

    /** One period while it is judged. */
    private static final class Claim {
        final int file;
        final Exhibit.Period period;
        final List<String> lacks = new ArrayList<>();
        boolean isConclusive;
        long oldestMillis = Long.MAX_VALUE;
        long closedUntilMillis;

        Claim(int file, Exhibit.Period period) {
            this.file = file;
            this.period = period;
            isConclusive = period.isConclusive();
            closedUntilMillis = period.closedUntilMillis();
        }

        Finding finding() {
            return new Finding(
                    file,
                    period,
                    List.copyOf(lacks),
                    isConclusive && lacks.isEmpty(),
                    closedUntilMillis >= period.untilMillis(),
                    oldestMillis < period.sinceMillis());
        }
    }

    private record Part(int file, Exhibit.Export export) {
        boolean covers(Stretch stretch) {
            return export.holders().containsKey(stretch.firstOffset())
                    && export.holders().containsKey(stretch.nextOffset() - 1);
        }

        /** One hash stands for all that comes before it in the chain. */
        boolean shows(Stretch stretch) {
            return covers(stretch)
                    && (stretch.lastHash() == null
                            || stretch.lastHash()
                                    .equals(holderOf(stretch.nextOffset() - 1).hash()));
        }

        Exhibit.Holder holderOf(long offset) {
            return Objects.requireNonNull(export.holders().get(offset));
        }
    }

    private record Shown(Claim claim, Stretch stretch, Part part) {}

    private record Edge(int partitionId, long offset) {}

    private static final class Judge {
        private final List<Exhibit> files;
        private final List<Claim> claims = new ArrayList<>();

        /** The best come first. */
        private final Map<Edge, List<Part>> partsAt = new HashMap<>();

        private final List<Shown> shown = new ArrayList<>();
        private final Set<Integer> askedFor = new HashSet<>();
        private final Set<Integer> lackingPartitions = new HashSet<>();

        Judge(List<Exhibit> files) {
            this.files = files;
            var parts = new ArrayList<Part>();
            for (int file = 0; file < files.size(); file++) {
                if (files.get(file) instanceof Exhibit.Period period) {
                    claims.add(new Claim(file, period));
                } else if (files.get(file) instanceof Exhibit.Export export) {
                    parts.add(new Part(file, export));
                }
            }
            claims.sort(Comparator.<Claim>comparingInt(claim -> claim.period.topicId())
                    .thenComparingLong(claim -> claim.period.sinceMillis())
                    .thenComparingLong(claim -> claim.period.untilMillis()));
            parts.sort(Comparator.<Part, Boolean>comparing(part -> !part.export.isConclusive())
                    .thenComparing(part -> !part.export.hasKeys()));
            for (Part part : parts) {
                for (long offset : part.export.holders().keySet()) {
                    partsAt.computeIfAbsent(new Edge(part.export.partitionId(), offset), edge -> new ArrayList<>(1))
                            .add(part);
                }
            }
        }

        Handover judge() {
            claims.forEach(claim -> claim.period.stretches().stream()
                    .filter(stretch -> stretch.count() > 0)
                    .forEach(stretch -> findPart(claim, stretch)));
            findHolesInCopies();
            findSplices();
            List<Rows> rows = rowsOfAll();
            closeByLaterPeriods();
            List<Integer> withoutProof = IntStream.range(0, files.size())
                    .filter(file -> files.get(file) instanceof Exhibit.Export export
                            && export.isNamedAsAPart()
                            && !askedFor.contains(file)
                            && !lackingPartitions.contains(export.partitionId()))
                    .boxed()
                    .toList();
            boolean isValid = withoutProof.isEmpty()
                    && claims.stream().allMatch(claim -> claim.lacks.isEmpty())
                    && files.stream().noneMatch(file -> file instanceof Exhibit.Other other && !other.isValid());
            return new Handover(
                    claims.stream().map(Claim::finding).toList(),
                    withoutProof,
                    isValid ? rows : List.of(),
                    isValid,
                    isValid && files.stream().allMatch(Exhibit::isConclusive));
        }

        private void findPart(Claim claim, Stretch stretch) {
            List<Part> near = partsAt.getOrDefault(new Edge(stretch.partitionId(), stretch.firstOffset()), List.of());
            List<Part> fitting =
                    near.stream().filter(part -> part.shows(stretch)).toList();
            if (fitting.isEmpty()) {
                lackingPartitions.add(stretch.partitionId());
                claim.lacks.add(offsetsOf(stretch)
                        + (near.stream().anyMatch(part -> part.covers(stretch))
                                ? ", since the export with those offsets holds other messages, as after a recovery"
                                : ""));
                return;
            }
            fitting.forEach(part -> askedFor.add(part.file));
            Part best = fitting.get(0);
            long last = stretch.nextOffset() - 1;
            if (fitting.stream().anyMatch(part -> !part.holderOf(last).equals(best.holderOf(last)))) {
                claim.lacks.add(oneVersionOf(stretch));
            }
            shown.add(new Shown(claim, stretch, best));
            claim.isConclusive &= best.export.isConclusive();
            claim.oldestMillis = Math.min(
                    claim.oldestMillis, best.holderOf(stretch.firstOffset()).timeMillis());
        }

        /** A period that begins where another ends must go on from that one's last batch. */
        private void findSplices() {
            Map<Edge, List<Shown>> endingAt = shown.stream()
                    .collect(Collectors.groupingBy(
                            one -> new Edge(one.stretch.partitionId(), one.stretch.nextOffset())));
            for (Claim claim : claims) {
                for (Stretch stretch : claim.period.stretches()) {
                    Digest start = claim.period.startHashes().get(stretch.partitionId());
                    for (Shown earlier :
                            endingAt.getOrDefault(new Edge(stretch.partitionId(), stretch.firstOffset()), List.of())) {
                        if (start != null
                                && !start.equals(earlier.part
                                        .holderOf(stretch.firstOffset() - 1)
                                        .hash())) {
                            earlier.claim.lacks.add(oneVersionOf(earlier.stretch));
                        }
                    }
                }
            }
        }

        /** A copy goes on by offsets. Its times may leave out a stretch in which the topic was quiet. */
        private void findHolesInCopies() {
            var reached = new HashMap<Integer, Long>();
            var lastOfTopic = new HashMap<Integer, Exhibit.Period>();
            for (Claim claim : claims) {
                if (claim.period.isOfACopy()) {
                    Exhibit.Period before = lastOfTopic.put(claim.period.topicId(), claim.period);
                    if (before != null && !goesOnFrom(reached, claim.period)) {
                        claim.lacks.add("all between this period and the one until "
                                + Instant.ofEpochMilli(before.untilMillis()));
                    }
                    noteEnds(claim.period, reached);
                }
            }
        }

        private static void noteEnds(Exhibit.Period period, Map<Integer, Long> reached) {
            period.stretches().forEach(of -> reached.merge(of.partitionId(), of.nextOffset(), Math::max));
        }

        private static boolean goesOnFrom(Map<Integer, Long> reached, Exhibit.Period period) {
            return period.stretches().stream()
                    .allMatch(of -> of.firstOffset() <= reached.getOrDefault(of.partitionId(), 0L));
        }

        /** What lies beyond one period is either in the next, or beyond that too. */
        private void closeByLaterPeriods() {
            for (int i = claims.size() - 2; i >= 0; i--) {
                Claim claim = claims.get(i);
                Claim next = claims.get(i + 1);
                var ends = new HashMap<Integer, Long>();
                noteEnds(claim.period, ends);
                if (next.period.topicId() == claim.period.topicId()
                        && next.lacks.isEmpty()
                        && next.isConclusive
                        && goesOnFrom(ends, next.period)) {
                    claim.closedUntilMillis =
                            Math.max(claim.closedUntilMillis, Math.min(next.closedUntilMillis, next.oldestMillis));
                }
            }
        }

        /** Where periods overlap, the one that begins lower gives the rows. They must then be of one chain. */
        private List<Rows> rowsOfAll() {
            var rows = new TreeMap<Integer, Rows>();
            var furthest = new HashMap<Integer, Shown>();
            List<Integer> rising = IntStream.range(0, shown.size())
                    .boxed()
                    .sorted(Comparator.comparingLong(
                            place -> shown.get(place).stretch.firstOffset()))
                    .toList();
            for (int place : rising) {
                Shown one = shown.get(place);
                Stretch stretch = one.stretch;
                Shown other = furthest.get(stretch.partitionId());
                long first = Math.max(stretch.firstOffset(), other == null ? 0 : other.stretch.nextOffset());
                if (other != null && first > stretch.firstOffset()) {
                    long shared = Math.min(first, stretch.nextOffset()) - 1;
                    if (!one.part.holderOf(shared).equals(other.part.holderOf(shared))) {
                        one.claim.lacks.add(oneVersionOf(stretch));
                        other.claim.lacks.add(oneVersionOf(other.stretch));
                    }
                }
                if (first < stretch.nextOffset()) {
                    rows.put(place, new Rows(one.part.file, stretch.partitionId(), first, stretch.nextOffset()));
                    furthest.put(stretch.partitionId(), one);
                }
            }
            return List.copyOf(rows.values());
        }

        private static String offsetsOf(Stretch stretch) {
            return "offsets " + stretch.firstOffset() + " to " + (stretch.nextOffset() - 1) + " of partition "
                    + stretch.index();
        }

        private static String oneVersionOf(Stretch stretch) {
            return "one version of " + offsetsOf(stretch) + ", since these files hold two, as after a recovery";
        }
    }
}
