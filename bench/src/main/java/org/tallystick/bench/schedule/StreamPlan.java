package org.tallystick.bench.schedule;

import java.util.Collections;
import java.util.List;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.SubscriberGroup;
import org.tallystick.bench.workload.Workload;

/** A stream with its scales applied, and its place in the run's numbering of partitions. */
public final class StreamPlan {
    private final int index;
    private final StreamSpec spec;
    private final int firstPartition;
    private final List<SubscriberGroup> groupOfCopy;
    final RateCurve rate;
    final Weights sizeRows;

    StreamPlan(Workload workload, int index, int firstPartition) {
        this.index = index;
        this.spec = workload.streams().get(index);
        this.firstPartition = firstPartition;
        groupOfCopy = spec.subscribers().stream()
                .flatMap(group -> Collections.nCopies(group.copies(), group).stream())
                .toList();
        rate = new RateCurve(spec.rate(), workload.scale(), workload.seconds());
        sizeRows = new Weights(
                spec.size().stream().mapToDouble(StreamSpec.SizeRow::weight).toArray());
    }

    public int index() {
        return index;
    }

    public StreamSpec spec() {
        return spec;
    }

    public int firstPartition() {
        return firstPartition;
    }

    /** How many times the stream is read, over all its groups. Copies are numbered group by group. */
    public int copies() {
        return groupOfCopy.size();
    }

    public SubscriberGroup groupOf(int copy) {
        return groupOfCopy.get(copy);
    }

    public double expectedMessages() {
        return rate.total();
    }

    public double peakRate() {
        return rate.peakRate();
    }
}
