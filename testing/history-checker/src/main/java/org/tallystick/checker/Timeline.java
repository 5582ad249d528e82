package org.tallystick.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.tallystick.checker.history.Events;
import org.tallystick.checker.history.FaultPeriod;

/** Works out from the faults when no quorum could exist, and since when progress has been owed. */
final class Timeline implements Events {
    private record Span(long fromMs, long toMs) {}

    private final CheckRules rules;
    private final List<FaultPeriod> faults = new ArrayList<>();
    private List<Span> withoutQuorum = List.of();
    private List<Span> beyondTolerance = List.of();
    private long endedMs = Long.MAX_VALUE;

    Timeline(CheckRules rules) {
        this.rules = rules;
    }

    @Override
    public void fault(FaultPeriod fault) {
        faults.add(fault);
        withoutQuorum = spansWhere(active -> largestConnectedGroup(active) < rules.quorum());
        beyondTolerance = spansWhere(active -> faultyMembers(active) > rules.faultsTolerated());
    }

    @Override
    public void ended(long atMs) {
        endedMs = Math.min(endedMs, atMs);
    }

    /** Whether no quorum could exist at any moment between the two times. */
    boolean lackedQuorumThroughout(long fromMs, long toMs) {
        for (Span span : withoutQuorum) {
            // Strictly inside, since the clock cannot order two things within one millisecond.
            if (span.fromMs() < fromMs && toMs < span.toMs()) {
                return true;
            }
        }
        return false;
    }

    /** Whether a send waited out the patience in one stretch with at most f members faulty. */
    boolean answerWasOwed(long sentMs) {
        long patienceMs = rules.patience().toMillis();
        long calmSince = sentMs;
        for (Span span : beyondTolerance) {
            if (Math.min(span.fromMs(), endedMs) - calmSince >= patienceMs) {
                return true;
            }
            calmSince = Math.max(calmSince, span.toMs());
        }
        return endedMs - calmSince >= patienceMs;
    }

    private List<Span> spansWhere(Predicate<List<FaultPeriod>> condition) {
        var edges = new TreeSet<Long>();
        faults.forEach(fault -> Collections.addAll(edges, fault.fromMs(), fault.toMs()));
        var spans = new ArrayList<Span>();
        Long start = null;
        for (long edge : edges) {
            boolean holds = condition.test(faults.stream()
                    .filter(fault -> fault.fromMs() <= edge && edge < fault.toMs())
                    .toList());
            if (holds && start == null) {
                start = edge;
            } else if (!holds && start != null) {
                spans.add(new Span(start, edge));
                start = null;
            }
        }
        return spans;
    }

    private static long faultyMembers(List<FaultPeriod> active) {
        return active.stream()
                .flatMap(fault -> fault.members().stream())
                .distinct()
                .count();
    }

    /** Two running members reach each other exactly if they are on the same side of every isolation. */
    private int largestConnectedGroup(List<FaultPeriod> active) {
        var groups = new HashMap<List<FaultPeriod>, Integer>();
        for (int i = 0; i < rules.members(); i++) {
            int member = i;
            var own = active.stream()
                    .filter(fault -> fault.members().contains(member))
                    .toList();
            if (own.stream().noneMatch(fault -> fault.effect() == FaultPeriod.Effect.DOWN)) {
                groups.merge(
                        own.stream()
                                .filter(fault -> fault.effect() == FaultPeriod.Effect.ISOLATED)
                                .toList(),
                        1,
                        Integer::sum);
            }
        }
        return groups.values().stream().max(Integer::compare).orElse(0);
    }
}
