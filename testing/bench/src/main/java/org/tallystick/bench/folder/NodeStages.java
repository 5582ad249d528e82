package org.tallystick.bench.folder;

import java.util.List;
import org.tallystick.node.stages.StageTimes;

/**
 * What one node said at {@code /stages} during a run.
 *
 * @param startMillis the date of the run's second 0
 */
public record NodeStages(int node, long startMillis, List<StageTimes.Second> seconds) {
    /** In seconds of the run. */
    public double timeOf(long dateMillis) {
        return (dateMillis - startMillis) / 1e3;
    }
}
