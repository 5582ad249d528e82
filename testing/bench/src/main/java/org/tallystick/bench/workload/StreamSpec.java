package org.tallystick.bench.workload;

import java.util.List;

/** A set of topics with its own publishers and subscribers. Counts and rates are before scaling. */
public record StreamSpec(
        String name,
        int topics,
        int partitions,
        int publishers,
        Skew skew,
        List<RatePoint> rate,
        int burst,
        List<SizeRow> size,
        double resend,
        List<SubscriberGroup> subscribers) {

    /** Zipf exponents: rank k has weight k^-s. */
    public record Skew(double topic, double publisher, double partition) {}

    public record RatePoint(double time, double messagesPerSecond) {}

    public record SizeRow(double weight, int minBytes, int maxBytes) {}

    public int partitionCount() {
        return topics * partitions;
    }

    public double meanSizeBytes() {
        double weighted = size.stream()
                .mapToDouble(row -> row.weight() * (row.minBytes() + row.maxBytes()) / 2)
                .sum();
        return weighted / size.stream().mapToDouble(SizeRow::weight).sum();
    }
}
