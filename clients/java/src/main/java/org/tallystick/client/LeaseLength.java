package org.tallystick.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.tallystick.ledger.log.FormatLevel;

/**
 * How long one subscriber's leases must last for all of its group to get their turns at the register. Subscribers of format level 2 take every
 * lease for one of the usual length, so longer ones wait for level 3. Only the membership's thread calls it.
 */
final class LeaseLength {
    private static final Duration LONGEST = Duration.ofMinutes(2);

    /** A turn takes about two looks, and a lease has room for six rounds. So the register is in use for half of the time. */
    private static final int LOOKS_FOR_EACH_RIVAL = 12;

    /** Others may join before the next renewal. */
    private static final int LEAST_RIVALS = 2;

    private final TallyClient client;
    private CompletableFuture<Boolean> mayBeLonger;

    /** It shows the distance, and no passing stall. */
    private long quickestLookNanos = Long.MAX_VALUE;

    LeaseLength(TallyClient client) {
        this.client = client;
        this.mayBeLonger = askForTheLevel();
    }

    private CompletableFuture<Boolean> askForTheLevel() {
        return client.governance()
                .readProven(catalog -> catalog.level() >= FormatLevel.THIRD)
                .exceptionally(error -> false);
    }

    void onLook(long nanos) {
        quickestLookNanos = Math.min(quickestLookNanos, nanos);
    }

    /** In whole seconds. Call it after a look. */
    Duration among(int subscribers) {
        long seconds = Duration.ofNanos(quickestLookNanos)
                .multipliedBy(LOOKS_FOR_EACH_RIVAL * Math.max(LEAST_RIVALS, subscribers - 1L))
                .toSeconds();
        if (seconds <= PartitionLeases.LENGTH.toSeconds()) {
            return PartitionLeases.LENGTH;
        }
        if (!mayBeLonger.getNow(true)) {
            mayBeLonger = askForTheLevel();
        }
        return mayBeLonger.getNow(false)
                ? Duration.ofSeconds(Math.min(seconds, LONGEST.toSeconds()))
                : PartitionLeases.LENGTH;
    }
}
