package org.tallystick.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.ledger.roster.AppId;

/** P5: among members that do not answer, a receipt's look-up can outlast any one fetch. */
class SlowReceiptTest {
    private final EmbeddedChannel connection = new EmbeddedChannel();
    private final List<CompletableFuture<PartitionData>> lookUps = new ArrayList<>();

    @SuppressWarnings("NullAway")
    private final FetchHandler handler = new FetchHandler(
            new GatewayApp(null, "customs", new AppId(0, "desk", null)), null, connection.eventLoop(), (_, _) -> {
                lookUps.add(new CompletableFuture<>());
                return lookUps.getLast();
            });

    @Test
    void theNextFetchGoesOnWithIt() {
        var _ = fetch();
        CompletableFuture<FetchResponseData> next = fetch();

        lookUps.getFirst().complete(new PartitionData().setRecords(MemoryRecords.EMPTY));
        connection.runPendingTasks();

        assertThat(lookUps).hasSize(1);
        assertThat(next).isCompleted();
    }

    private CompletableFuture<FetchResponseData> fetch() {
        var topic = new FetchTopic().setTopic("__receipts.orders").setPartitions(List.of(new FetchPartition()));
        return handler.answer(new FetchRequest(new FetchRequestData().setTopics(List.of(topic)), (short) 12));
    }
}
