package org.tallystick.bench.folder;

import java.util.List;
import java.util.Map;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;

/**
 * All that was asked of a run.
 *
 * @param yaml the text of the workload file
 * @param cold the settings of every node's cold history, or empty for none
 * @param cohorts in the order in which their load processes are numbered
 * @param hosts where each member runs, or empty if everything runs on one machine
 */
public record Plan(
        String name,
        String yaml,
        double scale,
        double clientScale,
        String target,
        int groups,
        boolean processPerGroup,
        boolean shareVerification,
        boolean encrypted,
        Map<String, String> cold,
        List<Cohort> cohorts,
        List<String> hosts,
        List<Integer> readBackFrom) {

    public int loadProcesses() {
        return cohorts.stream().mapToInt(Cohort::processes).sum();
    }

    public int nodeCount() {
        return groups * Workload.MEMBERS;
    }

    /** How many node processes there are, if all run on one machine. */
    public int processCount() {
        return processPerGroup ? nodeCount() : Workload.MEMBERS;
    }

    public Workload workload() {
        return WorkloadParser.parse(yaml).withScales(scale, clientScale);
    }
}
