package org.tallystick.cold;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Group;

/**
 * Heights below a floor that no more than f reporters can read. Nobody supplies those, since a floor stands for an honest node that can
 * serve them. A liar can only pass for a holder, and cannot make an honest member's copy count as gone.
 *
 * @param holders the reporters that have these heights or have trimmed them, by their own word
 * @param lacking the reporters whose logs or stores have a hole there, and go on behind it
 * @param halts true if no node can fetch them, and too few have passed them to be a quorum (P8)
 */
public record ScarceHistory(HeightSpan heights, Set<Integer> holders, Set<Integer> lacking, boolean halts) {
    /** What one report says of one partition. */
    private record Log(int member, long height, List<HeightSpan> holes) {
        boolean lacks(long wanted) {
            return holes.stream().anyMatch(hole -> hole.firstHeight() <= wanted && wanted <= hole.lastHeight());
        }
    }

    /** Gathers that from verified reports. */
    public static final class Finder {
        private final Map<Integer, List<Log>> logs = new TreeMap<>();

        public void add(NodeReport report) {
            var holes = new TreeMap<Integer, List<HeightSpan>>();
            report.holes()
                    .forEach(hole -> holes.computeIfAbsent(hole.partition(), _ -> new ArrayList<>())
                            .add(hole));
            var heights = new TreeMap<Integer, Long>();
            for (NodeReport.Claim claim : report.claims()) {
                if (claim.head() != null) {
                    heights.put(claim.partition(), claim.head().header().height());
                }
            }
            // A hole above the head is a gap in cold history. A running node gets past that by its resume point.
            for (QuorumProof end : report.unreadable()) {
                int partition = end.leaf().partition();
                List<HeightSpan> own = holes.get(partition);
                if (own != null && own.getLast().lastHeight() > heights.getOrDefault(partition, 0L)) {
                    heights.merge(partition, end.leaf().height(), Math::max);
                }
            }
            heights.forEach((partition, height) -> logs.computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(new Log(report.member(), height, NodeReport.fewOf(holes.getOrDefault(partition, List.of())))));
        }

        public List<ScarceHistory> below(IntToLongFunction floors, Group group) {
            var found = new ArrayList<ScarceHistory>();
            logs.forEach((partition, all) -> {
                long floor = floors.applyAsLong(partition);
                long first = 1;
                for (long last : endsIn(all, floor)) {
                    ScarceHistory next = at(new HeightSpan(partition, first, last), all, group);
                    if (!next.lacking.isEmpty() && next.holders.size() <= group.maxFaulty()) {
                        found.add(next);
                    }
                    first = last + 1;
                }
            });
            return found;
        }
    }

    /** The heights after which any of these logs begins or ceases to be readable. */
    private static Collection<Long> endsIn(List<Log> all, long floor) {
        var ends = new TreeSet<>(List.of(floor));
        all.forEach(log -> ends.add(log.height));
        all.stream()
                .flatMap(log -> log.holes.stream())
                .flatMap(hole -> Stream.of(hole.firstHeight() - 1, hole.lastHeight()))
                .forEach(ends::add);
        return ends.subSet(0L, false, floor, true);
    }

    private static ScarceHistory at(HeightSpan heights, List<Log> all, Group group) {
        var holders = new TreeSet<Integer>();
        var lacking = new TreeSet<Integer>();
        all.stream()
                .filter(log -> log.height >= heights.lastHeight())
                .forEach(log -> (log.lacks(heights.lastHeight()) ? lacking : holders).add(log.member));
        return new ScarceHistory(heights, holders, lacking, holders.isEmpty() && lacking.size() < group.quorum());
    }
}
