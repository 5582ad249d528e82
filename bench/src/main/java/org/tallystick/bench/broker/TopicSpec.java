package org.tallystick.bench.broker;

/** @param firstPartition the runner's number for the topic's partition 0; it numbers all partitions topic by topic */
public record TopicSpec(String name, int firstPartition, int partitions) {}
