package org.tallystick.consensus;

/**
 * Where the loops that judge leaders stand, for operators.
 *
 * @param periodMicros half of a partition's timeout
 * @param allowanceMicros how long a slice may take before its leader counts as late
 * @param strainMicros how much this node's own disk and processor delay a slice
 * @param borrowedPartitions how many it leads for other members, and could hand back
 */
public record LeaderGauges(long periodMicros, long allowanceMicros, long strainMicros, int borrowedPartitions) {}
