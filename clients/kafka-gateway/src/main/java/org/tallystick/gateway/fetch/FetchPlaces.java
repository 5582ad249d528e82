package org.tallystick.gateway.fetch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.KafkaSpan.Outcome;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;

/** Finds where in the log a fetch begins, or Kafka's error for its offset. */
final class FetchPlaces {
    private static final Logger LOG = LoggerFactory.getLogger(FetchPlaces.class);

    /** A consumer may be a moment ahead of most members, and calling its offset out of range makes it start over. */
    static final long SECOND_LOOK_MILLIS = 1000;

    private FetchPlaces() {}

    static CompletableFuture<KafkaSpan.Place> of(GatewayApp app, TopicPartition partition, long offset) {
        CompletableFuture<KafkaSpan.Place> first = app.numbers().placeOf(partition, offset);
        return first.thenCompose(place -> place.outcome() != Outcome.NOT_REACHED
                        ? first
                        : first.thenComposeAsync(
                                _ -> app.numbers().placeOf(partition, offset),
                                CompletableFuture.delayedExecutor(SECOND_LOOK_MILLIS, TimeUnit.MILLISECONDS)))
                .thenApply(place -> switch (place.outcome()) {
                    case FOUND -> place;
                    case EXPIRED ->
                        throw new OffsetOutOfRangeException("Offset " + offset + " of " + partition + " has expired.");
                    case NOT_REACHED ->
                        throw place.span().possiblyStale()
                                ? new ReplicaNotAvailableException(
                                        "Too few members answer to tell whether the log has that offset.")
                                : new OffsetOutOfRangeException("The log has not reached offset " + offset + ".");
                    case UNDONE -> throw undone(app, partition, offset);
                });
    }

    /** A client drops records below the offset that it has asked for, so it cannot be given those. */
    private static CorruptRecordException undone(GatewayApp app, TopicPartition partition, long offset) {
        LOG.error(
                "A consumer of {} is stopped at offset {} of {}. A later recovery has undone the one after which it read that, and"
                        + " may have brought back earlier records that it has not read. Restart it from its group's offset, or seek.",
                app.name(),
                offset,
                partition);
        return new CorruptRecordException();
    }

    /** The consumer asks again at the same offset, whose place is then found anew. */
    static ReplicaNotAvailableException outdated() {
        return new ReplicaNotAvailableException("The log has changed since the consumer's place in it was found.");
    }
}
