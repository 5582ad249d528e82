package org.tallystick.bench.folder;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.workload.FaultSpec;

/**
 * What was measured on one machine that runs nodes.
 *
 * @param machineBusy by second, the share of the whole machine's processors that was in use
 * @param leaders by partition, who led it at the end, or -1; empty unless the workload has distances
 * @param problem why the run cannot be trusted or ended early, if so
 */
public record HostResult(
        int cores,
        boolean dataInMemory,
        List<Double> machineBusy,
        List<MemberSeries> members,
        List<FaultRecord> faults,
        int[] leaders,
        @Nullable String problem) {

    /** What each machine that applied the fault says about it. */
    public static List<FaultRecord> recordsOf(FaultSpec fault, List<HostResult> hosts) {
        return hosts.stream()
                .flatMap(host -> host.faults().stream())
                .filter(record -> record.index() == fault.index())
                .toList();
    }

    public record MemberSeries(int member, double peakRssMb, List<Second> seconds) {}

    /** CPU time, all threads' wait for a core and the counts are those of this second; memory and disk space are those at its end. */
    public record Second(
            double cpuSeconds,
            double coreWaitSeconds,
            double rssMb,
            double diskMb,
            long bytesSent,
            long leaderChanges,
            long signatureChecks,
            long signings,
            long bytesWritten,
            long bytesAllocated,
            Map<String, ThreadUse> threads) {}

    /**
     * A fault that was applied.
     *
     * @param fromEpochMs when it had taken hold
     * @param toEpochMs when it was about to be lifted
     * @param leaders by partition, who led it just before; -1 where unknown
     * @param leadersAfter the same at its end, if it aims to depose leaders; otherwise empty
     */
    public record FaultRecord(
            int index, long fired, long fromEpochMs, long toEpochMs, int[] leaders, int[] leadersAfter) {}
}
