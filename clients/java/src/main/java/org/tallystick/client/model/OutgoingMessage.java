package org.tallystick.client.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message to publish. Start with {@link #of}, and add the rest with the {@code with} methods.
 *
 * @param partition if null, the key's hash picks it, and messages without a key are spread. The hash is Kafka's, but for an encrypted topic, whose own is secret
 * @param sequence if null, the publisher takes the next one
 */
public record OutgoingMessage(
        String topic, @Nullable Integer partition, @Nullable Long sequence, Content content) {
    public OutgoingMessage {
        Objects.requireNonNull(topic, "The topic is null");
        if (partition != null && partition < 0) {
            throw new IllegalArgumentException("Partitions count from 0, but " + partition + " was given");
        }
        if (sequence != null && (partition == null || sequence >>> 61 != 0)) {
            throw new IllegalArgumentException("A sequence number counts from 0 within a partition: set that first");
        }
    }

    public static OutgoingMessage of(String topic, byte @Nullable [] value) {
        return new OutgoingMessage(topic, null, null, new Content(null, value, List.of(), null));
    }

    public static OutgoingMessage ofText(String topic, String value) {
        return of(topic, value.getBytes(StandardCharsets.UTF_8));
    }

    public OutgoingMessage withPartition(int partition) {
        return new OutgoingMessage(topic, partition, sequence, content);
    }

    /**
     * Fixes the sequence number. If the log already holds these bytes under it, the original receipt comes back. Other
     * bytes give {@link Failure#SEQUENCE_CONFLICT}, and a number beyond the next gives {@link Failure#SEQUENCE_GAP}.
     */
    public OutgoingMessage withSequence(long sequence) {
        return new OutgoingMessage(topic, partition, sequence, content);
    }

    public OutgoingMessage withKey(byte @Nullable [] key) {
        return with(new Content(key, content.value(), content.headers(), content.timestampMillis()));
    }

    public OutgoingMessage withHeader(Header header) {
        var headers = new ArrayList<>(content.headers());
        headers.add(header);
        return with(new Content(content.key(), content.value(), headers, content.timestampMillis()));
    }

    public OutgoingMessage withTimestamp(long timestampMillis) {
        return with(new Content(content.key(), content.value(), content.headers(), timestampMillis));
    }

    private OutgoingMessage with(Content content) {
        return new OutgoingMessage(topic, partition, sequence, content);
    }
}
