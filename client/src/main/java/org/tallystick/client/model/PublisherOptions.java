package org.tallystick.client.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;

/**
 * How a publisher behaves. Start from {@link #DEFAULT}.
 *
 * @param instance tells apart the publishers of one app. A second process with the same instance fences the first
 * @param expiresAtMillis the ID's expiry, or 0 for a named ID
 * @param bufferBytes bounds the messages that are accepted and not yet acknowledged
 * @param maxBlock how long {@code send} waits for room in the buffer
 * @param deliveryTimeout if null, a message's future waits for as long as it takes
 */
public record PublisherOptions(
        long instance,
        long expiresAtMillis,
        Compression compression,
        long bufferBytes,
        Duration maxBlock,
        @Nullable Duration deliveryTimeout) {
    public static final PublisherOptions DEFAULT = new PublisherOptions(
            0, PublisherId.NO_EXPIRY, Compression.NONE, 32L * Limits.MIB, Duration.ofSeconds(60), null);

    public PublisherOptions {
        if (instance < 0 || bufferBytes <= 0) {
            throw new IllegalArgumentException("The instance must not be negative, and the buffer needs a size");
        }
    }

    public PublisherOptions withInstance(long instance) {
        return withId(instance, PublisherId.NO_EXPIRY);
    }

    /** Publishes under this one expiring ID, and never renews it. */
    public PublisherOptions withId(long instance, long expiresAtMillis) {
        return new PublisherOptions(instance, expiresAtMillis, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withCompression(Compression compression) {
        return new PublisherOptions(instance, expiresAtMillis, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withBufferBytes(long bufferBytes) {
        return new PublisherOptions(instance, expiresAtMillis, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withMaxBlock(Duration maxBlock) {
        return new PublisherOptions(instance, expiresAtMillis, compression, bufferBytes, maxBlock, deliveryTimeout);
    }

    public PublisherOptions withDeliveryTimeout(@Nullable Duration deliveryTimeout) {
        return new PublisherOptions(instance, expiresAtMillis, compression, bufferBytes, maxBlock, deliveryTimeout);
    }
}
