package org.tallystick.bench.schedule;

/**
 * A message that a publisher is meant to send.
 *
 * @param number its place among that publisher's messages, over all partitions
 * @param resendAfterMicros how long after its acknowledgement it is published again, or -1 for never
 */
public record PlannedMessage(
        int publisher, int number, long intendedMicros, int partition, int sizeBytes, long resendAfterMicros) {}
