package org.tallystick.bench.folder;

import java.util.List;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;

/**
 * All that was asked of a run.
 *
 * @param yaml the text of the workload file
 * @param returningProcesses how many of the load processes, the last ones, hold the subscribers that go away and return
 * @param hosts where each member runs, or empty if everything runs on one machine
 */
public record Plan(
        String name,
        String yaml,
        double scale,
        double clientScale,
        String target,
        boolean shareVerification,
        int loadProcesses,
        int returningProcesses,
        List<String> hosts,
        List<Integer> readBackFrom) {

    public Workload workload() {
        return WorkloadParser.parse(yaml).withScales(scale, clientScale);
    }
}
