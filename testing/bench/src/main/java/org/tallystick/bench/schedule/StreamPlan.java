package org.tallystick.bench.schedule;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.SubscriberGroup;
import org.tallystick.bench.workload.Workload;

/** A stream with its scales applied, and its place in the run's numbering of partitions. */
public final class StreamPlan {
    private final int index;
    private final StreamSpec spec;
    private final int firstPartition;
    private final int[] groupOfCopy;
    private final int liveCopies;
    final RateCurve rate;
    final Weights sizeRows;

    StreamPlan(Workload workload, int index, int firstPartition) {
        this.index = index;
        this.spec = workload.streams().get(index);
        this.firstPartition = firstPartition;
        List<SubscriberGroup> groups = spec.subscribers();
        groupOfCopy = IntStream.range(0, groups.size())
                .flatMap(group -> IntStream.range(0, groups.get(group).copies()).map(_ -> group))
                .toArray();
        liveCopies = groups.stream()
                .filter(SubscriberGroup::isLive)
                .mapToInt(SubscriberGroup::copies)
                .sum();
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
        return groupOfCopy.length;
    }

    public SubscriberGroup groupOf(int copy) {
        return spec.subscribers().get(groupOfCopy[copy]);
    }

    public int groupIndexOf(int copy) {
        return groupOfCopy[copy];
    }

    /** How many of the copies are read by subscribers that are never offline or stalled. */
    public int liveCopies() {
        return liveCopies;
    }

    public boolean holds(int partition) {
        return partition >= firstPartition && partition < firstPartition + spec.partitionCount();
    }

    public double expectedMessages() {
        return rate.total();
    }

    public double peakRate() {
        return rate.peakRate();
    }
}
