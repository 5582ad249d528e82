package org.tallystick.bench.workload;

import java.util.List;
import org.tallystick.faults.control.Fault;

/**
 * Something done to some members for a while.
 *
 * @param index its place in the workload's list, which tells overlapping faults apart
 * @param ms the delay of {@code slow_disk} and {@code drag}, the error of {@code clock_ahead}, otherwise 0
 */
public record FaultSpec(int index, Interval during, Fault action, List<Integer> members, double ms) {}
