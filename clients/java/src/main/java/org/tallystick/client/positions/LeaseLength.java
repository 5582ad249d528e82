package org.tallystick.client.positions;

import java.time.Duration;

/**
 * How long one subscriber's leases must last for all of its group to get their turns at the register.
 * Only the membership's thread calls it.
 */
final class LeaseLength {
    private static final Duration LONGEST = Duration.ofMinutes(2);

    /** A turn takes about two looks, and a lease has room for six rounds. So the register is in use for half of the time. */
    private static final int LOOKS_FOR_EACH_RIVAL = 12;

    /** Others may join before the next renewal. */
    private static final int LEAST_RIVALS = 2;

    /** It shows the distance, and no passing stall. */
    private long quickestLookNanos = Long.MAX_VALUE;

    void onLook(long nanos) {
        quickestLookNanos = Math.min(quickestLookNanos, nanos);
    }

    /** In whole seconds. Call it after a look. */
    Duration among(int subscribers) {
        long seconds = Duration.ofNanos(quickestLookNanos)
                .multipliedBy(LOOKS_FOR_EACH_RIVAL * Math.max(LEAST_RIVALS, subscribers - 1L))
                .toSeconds();
        return Duration.ofSeconds(Math.max(PartitionLeases.LENGTH.toSeconds(), Math.min(seconds, LONGEST.toSeconds())));
    }
}
