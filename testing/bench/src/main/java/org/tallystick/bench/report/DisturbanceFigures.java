package org.tallystick.bench.report;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Workload;

/** Compares the time since subscribers first returned with the calm before it. */
final class DisturbanceFigures {
    private static final int CALM_SECONDS = 15;

    private DisturbanceFigures() {}

    static RunReport.@Nullable Disturbance of(
            Workload workload, LatencyWindows live, List<HostResult.MemberSeries> members) {
        OptionalLong firstReturn = workload.streams().stream()
                .flatMap(stream -> stream.subscribers().stream())
                .flatMap(group -> group.returnsMicros().stream())
                .mapToLong(Long::longValue)
                .min();
        if (firstReturn.isEmpty()) {
            return null;
        }
        int returned = (int) (firstReturn.getAsLong() / 1_000_000);
        // A fault that is already in force would make the time before look worse, and the comparison easier.
        int calmTo = returned;
        for (FaultSpec fault : workload.faults()) {
            if (fault.during().contains(firstReturn.getAsLong())) {
                calmTo = Math.min(calmTo, (int) fault.during().from());
            }
        }
        int calmFrom = Math.max((int) Math.ceil(workload.warmup()), calmTo - CALM_SECONDS);

        double growth = 0;
        for (HostResult.MemberSeries member : members) {
            growth = Math.max(
                    growth, largestMb(member, returned, Integer.MAX_VALUE) / largestMb(member, calmFrom, calmTo));
        }
        return new RunReport.Disturbance(
                returned, live.usualP99Ms(calmFrom, calmTo), live.worstP99Ms(returned, live.length()), growth);
    }

    private static double largestMb(HostResult.MemberSeries member, int from, int to) {
        return member.seconds().stream()
                .limit(to)
                .skip(from)
                .mapToDouble(HostResult.Second::rssMb)
                .max()
                .orElse(Double.NaN);
    }
}
