package org.tallystick.client.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;

/**
 * How a publisher behaves. Start from {@link #DEFAULT}.
 *
 * @param bufferBytes bounds the messages that are accepted and not yet acknowledged
 * @param maxBlock how long {@code send} waits for room in the buffer
 * @param deliveryTimeout if null, a message's future waits for as long as it takes
 */
public record PublisherOptions(
        Ids ids,
        Compression compression,
        long bufferBytes,
        Duration maxBlock,
        @Nullable Duration deliveryTimeout) {
    public static final Duration DEFAULT_ID_LIFE = Duration.ofMinutes(15);

    public static final PublisherOptions DEFAULT = new PublisherOptions(
            new RenewedIds(DEFAULT_ID_LIFE), Compression.NONE, 32L * Limits.MIB, Duration.ofSeconds(60), null);

    /** The publisher IDs that messages go under. */
    public sealed interface Ids permits RenewedIds, FixedId {}

    /** Random IDs that expire, each replaced at half its life. No two publishers share one, so none fences another. */
    public record RenewedIds(Duration life) implements Ids {
        /** Half of it must be far more than clocks differ. */
        private static final Duration SHORTEST = Duration.ofMinutes(5);

        private static final Duration LONGEST =
                Duration.ofMillis(Limits.MAX_PUBLISHER_ID_LIFE_MILLIS).minus(SHORTEST);

        public RenewedIds {
            if (life.compareTo(SHORTEST) < 0 || life.compareTo(LONGEST) > 0) {
                throw new IllegalArgumentException(
                        "An ID's life must be " + SHORTEST.toMinutes() + " to " + LONGEST.toMinutes() + " minutes");
            }
        }
    }

    /**
     * One ID, which the application has chosen. A second process with the same one fences the first.
     *
     * @param session 0 to take one from the clock, and to raise it above any that the log shows
     */
    public record FixedId(long instance, long expiresAtMillis, long session) implements Ids {
        public FixedId {
            if (instance < 0 || instance >= PublisherId.INSTANCES || expiresAtMillis < 0 || session >>> 61 != 0) {
                throw new IllegalArgumentException(
                        "The instance must be from 0 to 2^62 - 1, the session below 2^61, and the expiry must not be negative");
            }
        }

        public PublisherId of(AppId app) {
            return new PublisherId(app, instance, expiresAtMillis);
        }
    }

    public PublisherOptions {
        if (bufferBytes <= 0) {
            throw new IllegalArgumentException("The buffer needs a size");
        }
    }

    /**
     * Publishes under a named ID, for an app that numbers its messages itself and resumes after a crash. Each partition that it
     * uses remembers the ID until it is retired or the app is revoked, so use few.
     *
     * <p>Off by default, because a named ID keeps its part of the member's budget, and a second process with it fences
     * the first. Turn it on where a resend after a crash must not be logged twice. The gain was not measured. See
     * journal/publisher-ids-that-end.md and journal/resuming-a-publisher.md.
     */
    public PublisherOptions withInstance(long instance) {
        return withId(instance, PublisherId.NO_EXPIRY);
    }

    /**
     * Publishes under this one expiring ID, and never renews it. It takes up its part of the member's budget until it expires.
     *
     * <p>Off by default, because publishing fails once the ID has expired. Turn it on for a short job that must resume
     * after a crash, and leave no ID behind. The gain was not measured. See journal/publisher-ids-that-end.md.
     */
    public PublisherOptions withId(long instance, long expiresAtMillis) {
        return withId(instance, expiresAtMillis, 0);
    }

    /**
     * For processes that have an order of their own. This one never goes above a later one's session, so once that has logged a
     * message, nothing of this one can follow, however long it was frozen. Each refusal uses up a session: leave wide gaps.
     *
     * <p>Off by default, because the application must then never give two processes the same session. The gain was not
     * measured. journal/bugs/bug-new-client-10.md shows what a reused one did.
     */
    public PublisherOptions withId(long instance, long expiresAtMillis, long session) {
        return with(new FixedId(instance, expiresAtMillis, session));
    }

    /** Publishes under random IDs that live this long. Shorter lives take less of a partition's budget when processes come and go. */
    public PublisherOptions withIdLife(Duration life) {
        return with(new RenewedIds(life));
    }

    private PublisherOptions with(Ids ids) {
        return new PublisherOptions(ids, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    /**
     * Off by default. It saves network, disk and the member's share for messages that pack well. It is off because each
     * message is packed by itself, which costs the publisher and every subscriber CPU, and saves nothing on small or
     * encrypted ones. Turn it on for large text. The gain was not measured, and no journal entry covers this switch.
     */
    public PublisherOptions withCompression(Compression compression) {
        return new PublisherOptions(ids, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withBufferBytes(long bufferBytes) {
        return new PublisherOptions(ids, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withMaxBlock(Duration maxBlock) {
        return new PublisherOptions(ids, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    /**
     * Off by default. It bounds the wait for a message's future. It is off because a slice that has been sent cannot be
     * withdrawn, so the future may end with {@link Failure#OUTCOME_UNKNOWN}. Turn it on if the application must answer
     * in time, and can deal with that. The gain was not measured. See journal/resuming-a-publisher.md.
     */
    public PublisherOptions withDeliveryTimeout(@Nullable Duration deliveryTimeout) {
        return new PublisherOptions(ids, compression, bufferBytes, maxBlock, deliveryTimeout);
    }
}
