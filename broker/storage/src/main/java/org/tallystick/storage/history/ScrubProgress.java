package org.tallystick.storage.history;

/**
 * How far the scrub has come.
 *
 * @param rounds how many times it has read everything
 * @param partitionsDone in the present round
 * @param bytesChecked in all rounds
 */
public record ScrubProgress(long rounds, int partitionsDone, int partitions, long bytesChecked) {}
