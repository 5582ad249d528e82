package org.tallystick.bench.workload;

import java.util.List;
import org.tallystick.faults.control.Fault;

/**
 * Something done to some members for a while.
 *
 * @param index its place in the workload's list, which tells overlapping faults apart
 * @param ms the delay of {@code slow_disk} and {@code drag}, the error of {@code clock_ahead}, otherwise 0
 * @param to the members whom a {@code cut} keeps from hearing the listed ones, otherwise none
 * @param percent what {@code starve} leaves of the CPU that they used, otherwise 0
 */
public record FaultSpec(
        int index, Interval during, Fault action, List<Integer> members, double ms, List<Integer> to, double percent) {}
