package org.tallystick.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.ledger.roster.AppId;

/** P5: among members that do not answer, a receipt's look-up can outlast any one fetch. */
class SlowReceiptTest {
    private static final int MAX_BYTES = 10_000;

    private final EmbeddedChannel connection = new EmbeddedChannel();
    private final List<CompletableFuture<PartitionData>> lookUps = new ArrayList<>();

    @SuppressWarnings("NullAway")
    private final FetchHandler handler = new FetchHandler(
            new GatewayApp(null, "customs", new AppId(0, "desk", null)),
            null,
            connection.eventLoop(),
            null,
            (_, _, _) -> {
                lookUps.add(new CompletableFuture<>());
                return lookUps.getLast();
            });

    @Test
    void theNextFetchGoesOnWithIt() {
        var _ = fetch(0);
        CompletableFuture<FetchResponseData> next = fetch(0);

        lookUps.getFirst().complete(new PartitionData().setRecords(MemoryRecords.EMPTY));
        connection.runPendingTasks();

        assertThat(lookUps).hasSize(1);
        assertThat(next).isCompleted();
    }

    @Test
    void soDoesItWithReceiptsForWhichAnAnswerHadNoRoom() {
        CompletableFuture<FetchResponseData> first = fetch(0, 1, 2);
        var receipt = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[MAX_BYTES * 2 / 5]));
        lookUps.forEach(
                one -> one.complete(new PartitionData().setHighWatermark(1).setRecords(receipt)));
        connection.runPendingTasks();

        assertThat(first.resultNow().responses().getFirst().partitions())
                .allMatch(part -> part.highWatermark() == 1)
                .map(part -> part.records().sizeInBytes())
                .containsExactly(receipt.sizeInBytes(), receipt.sizeInBytes(), 0);
        assertThat(fetch(2).resultNow()
                        .responses()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .records())
                .isEqualTo(receipt);
    }

    private CompletableFuture<FetchResponseData> fetch(int... partitions) {
        var topic = new FetchTopic()
                .setTopic("__receipts.orders")
                .setPartitions(IntStream.of(partitions)
                        .mapToObj(index ->
                                new FetchPartition().setPartition(index).setPartitionMaxBytes(MAX_BYTES))
                        .toList());
        return handler.answer(
                new FetchRequest(new FetchRequestData().setMaxBytes(MAX_BYTES).setTopics(List.of(topic)), (short) 12));
    }
}
