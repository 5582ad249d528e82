package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Register;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.node.local.LocalExchange;

/** Each app stores what its gateway would: a claim, and a group's offset. The exchange has so many partitions that budgets begin at their least. */
@Timeout(1200)
class ManyAppsWithGroupsTest {
    private static final int APPS = 2200;
    private static final int WITH_NEW_KEYS = 50;
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    @Test
    void theyNeedNoVoteAndNewKeysTakeNoFurtherRows(@TempDir Path folder) {
        try (var exchange = LocalExchange.start(folder.resolve("exchange"), 4);
                var runtime = new ClientRuntime(2);
                TallyClient admin = runtime.connect(exchange.folder().issue(0, "admin"), ClientOptions.DEFAULT)) {
            admin.createTopic(ORDERS.topic(), 512).join();

            forEach(APPS, app -> claimAndCommit(exchange, runtime, app, 1));
            forEach(WITH_NEW_KEYS, app -> claimAndCommit(exchange, runtime, app, 2));

            assertThat(admin.governance()
                            .read(catalog -> catalog.decisions().all())
                            .join()
                            .value())
                    .isEmpty();
            assertThat(rowsAfter(2 * (APPS + WITH_NEW_KEYS), admin)).isEqualTo(2 * APPS);
        }
    }

    private static void forEach(int count, IntConsumer step) {
        try (var threads = Executors.newFixedThreadPool(24)) {
            IntStream.range(0, count)
                    .mapToObj(app -> CompletableFuture.runAsync(() -> step.accept(app), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static void claimAndCommit(LocalExchange exchange, ClientRuntime runtime, int app, int round) {
        try (TallyClient client = runtime.connect(exchange.folder().issue(0, "app-" + app), ClientOptions.DEFAULT)) {
            Register claim = client.appWideRegister("gateway");
            claim.replace(claim.latest().join(), new byte[1]).join();
            GroupTable saved = PositionStore.ofReader(ClientForPositions.of(client), "billing")
                    .readPositions()
                    .join();
            PositionStore.ofKafkaGroups(ClientForPositions.of(client), GroupTable.indexOf("billing"))
                    .takeOver(last -> {
                        var positions = new GroupPositions("billing", last.table(), saved);
                        assertThat(positions.bookmarks().byPartition().get(ORDERS))
                                .isEqualTo(round == 1 ? null : new Bookmark(app + 1, null, ""));
                        return positions
                                .afterCommit(
                                        Map.of(ORDERS, Optional.of(new Bookmark(app + round, null, ""))),
                                        last.timeMillis())
                                .orElseThrow();
                    })
                    .join();
        }
    }

    private static int rowsAfter(int writes, TallyClient client) {
        var rows = new HashSet<RowKey>();
        try (Subscriber subscriber = client.newSubscriber()) {
            subscriber
                    .subscribe(Register.topicOf(client.roster().memberName(0)), Start.beginning())
                    .join();
            for (int read = 0; read < writes; ) {
                for (Message message : subscriber.poll(Duration.ofSeconds(1))) {
                    rows.add(message.publisher().rowKey());
                    read++;
                }
            }
        }
        return rows.size();
    }
}
