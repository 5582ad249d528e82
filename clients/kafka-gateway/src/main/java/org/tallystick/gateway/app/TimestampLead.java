package org.tallystick.gateway.app;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How far a record's own timestamp may be ahead of the time at which it is published. No Kafka client is shown one that is further ahead,
 * whoever published it. So a search by timestamp can skip all that was certified earlier, and still pass over nothing.
 */
public record TimestampLead(long millis) {
    /** That of Kafka's {@code message.timestamp.after.max.ms}. */
    public static final TimestampLead DEFAULT =
            new TimestampLead(Duration.ofHours(1).toMillis());

    /** Any present time in microseconds or nanoseconds is beyond it. */
    private static final long LAST_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    /** The latest timestamp that a producer may send at that time. */
    public long latestAt(long nowMillis) {
        return Math.min(nowMillis + millis, LAST_MILLIS);
    }

    /** Never for a record that the gateway has taken by its own clock. */
    public boolean isExceededBy(@Nullable Long ownMillis, long certifiedMillis) {
        return ownMillis != null && ownMillis > certifiedMillis + millis + GatewayApp.CLOCKS_APART_MILLIS;
    }

    /** The timestamp that Kafka's clients see. */
    public long shown(@Nullable Long ownMillis, long certifiedMillis) {
        return ownMillis == null || ownMillis < 0 || isExceededBy(ownMillis, certifiedMillis)
                ? certifiedMillis
                : ownMillis;
    }

    /** Every record that was certified before the result is shown with a timestamp before this one. */
    public long firstCertifiedFor(long timestampMillis) {
        return Math.max(0, timestampMillis - millis - GatewayApp.CLOCKS_APART_MILLIS);
    }
}
