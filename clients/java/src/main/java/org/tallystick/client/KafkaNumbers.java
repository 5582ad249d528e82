package org.tallystick.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.engine.KafkaOffsetQueries;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;

/** For the gateway: what {@link KafkaOffsetQueries} answers, from any thread. */
public final class KafkaNumbers {
    private final TallyClient client;

    public KafkaNumbers(TallyClient client) {
        this.client = client;
    }

    public CompletableFuture<KafkaSpan> span(TopicPartition partition) {
        return ask(queries -> queries.span(partition));
    }

    /** Of the first record whose Kafka offset is not below this one. */
    public CompletableFuture<KafkaSpan.Place> placeOf(TopicPartition partition, long kafkas) {
        return ask(queries -> queries.placeOf(partition, kafkas));
    }

    /** Of the first record that is kept, or else the end. */
    public CompletableFuture<Long> start(TopicPartition partition) {
        return ask(queries -> queries.start(partition));
    }

    /** The offset at which a consumer stands that has read all records below this one of the log. */
    public CompletableFuture<Long> before(TopicPartition partition, long offset) {
        return ask(queries -> queries.before(partition, offset));
    }

    public CompletableFuture<Long> ofRecord(TopicPartition partition, long offset) {
        return ask(queries -> queries.ofRecord(partition, offset));
    }

    /** For a receipt that has been checked. It asks nobody, unless that is the first sign of a recovery. */
    public CompletableFuture<Long> ofRecord(Receipt receipt) {
        return KafkaOffsets.BEFORE_ANY_RECOVERY.covers(KafkaOffsets.viewOf(receipt))
                ? CompletableFuture.completedFuture(receipt.offset())
                : ask(queries -> queries.ofRecord(receipt));
    }

    /** The recovery in whose log an offset with the mark 0 lies. There may have been several before level 4. */
    public CompletableFuture<Integer> recoveryOfUnmarked(TopicPartition partition, long offset) {
        return ask(queries -> queries.recoveryOfUnmarked(partition, offset));
    }

    private <T> CompletableFuture<T> ask(Function<KafkaOffsetQueries, CompletableFuture<T>> question) {
        return client.ask(queries -> question.apply(queries.kafkaOffsets()));
    }
}
