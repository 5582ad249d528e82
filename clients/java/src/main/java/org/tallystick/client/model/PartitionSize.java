package org.tallystick.client.model;

/** @param bytes of the batches that are kept, by the partition's latest checkpoint. So it leaves out those of up to the last minute */
public record PartitionSize(LogSpan span, long bytes) {}
