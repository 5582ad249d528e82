package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.ledger.log.Retention;

/** Follows docs/guides/from-kafka.md, with the settings that it gives MirrorMaker 2, from Kafka's own broker. */
final class MirrorRun {
    private static final int PARTITIONS = 3;
    private static final String COPY = "customs.orders";

    private final ProgramStage stage;
    private final String kafka = "127.0.0.1:" + GatewayRig.freePort();
    private final long yesterdayMillis = Instant.now().minus(Duration.ofDays(1)).toEpochMilli();

    MirrorRun(ProgramStage stage) {
        this.stage = stage;
    }

    void run() throws Exception {
        startKafka();
        String atKafka = "bootstrap.servers=" + kafka;
        String atGateways = "bootstrap.servers=" + stage.gateways;
        try (Admin old = Admin.create(stage.rig.settings(atKafka));
                Admin exchange = Admin.create(stage.rig.settings(atGateways));
                var producer = stage.rig.producer(atKafka)) {
            old.createTopics(List.of(new NewTopic("orders", PARTITIONS, (short) 1)
                            .configs(Map.of("retention.ms", "7776000000", "retention.bytes", "8388608"))))
                    .all()
                    .get();
            abortATransaction(atKafka);
            IntConsumer send = n -> producer.send(record(n));
            IntStream.range(0, 300).forEach(send);
            old.alterConsumerGroupOffsets("behind", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)))
                    .all()
                    .get();
            stage.startJava(
                    "kafka",
                    "org.apache.kafka.connect.mirror.MirrorMaker",
                    stage.write("mirror.properties", settingsInTheGuide()));
            stage.awaitLog(COPY, 300);

            stage.feedThroughFaults(300, 900, send);
            assertCopied(900);
            ProgramStage.await(
                    "MirrorMaker's progress had reached the old cluster's ends",
                    () -> stage.rig.log("customs.billing.mirror-offsets").stream()
                                    .filter(progress -> progress.text().equals("{\"offset\":301}"))
                                    .map(progress -> Utils.utf8(progress.key()))
                                    .distinct()
                                    .count()
                            == PARTITIONS);

            old.alterConsumerGroupOffsets(
                            "billing",
                            IntStream.range(0, PARTITIONS)
                                    .boxed()
                                    .collect(Collectors.toMap(
                                            index -> new TopicPartition("orders", index),
                                            _ -> new OffsetAndMetadata(292))))
                    .all()
                    .get();
            ProgramStage.await(
                    "the group's offsets were copied",
                    () -> exchange.listConsumerGroupOffsets("billing")
                                    .partitionsToOffsetAndMetadata()
                                    .get()
                                    .size()
                            == PARTITIONS);
        }
        try (var moved = stage.rig.consumer(atGateways, "group.id=billing", "auto.offset.reset=none")) {
            moved.subscribe(List.of(COPY));
            var read = new ArrayList<String>();
            while (!read.containsAll(GatewayRig.messages(870, 900))) {
                GatewayRig.poll(moved, 1).forEach(record -> read.add(record.value()));
            }
            assertThat(read).doesNotContainAnyElementsOf(GatewayRig.messages(0, 600));
        }
        try (var behind = stage.rig.consumer(atGateways, "group.id=behind", "auto.offset.reset=latest")) {
            behind.subscribe(List.of(COPY));
            assertThat(GatewayRig.poll(behind, 900)).hasSize(900);
        }
        try (var producer = stage.rig.producer(atKafka)) {
            stage.feedThroughAnOutage(900, 1500, n -> producer.send(record(n)));
        }
        assertCopied(1500);
    }

    private ProducerRecord<String, String> record(int n) {
        return new ProducerRecord<>("orders", n % PARTITIONS, yesterdayMillis + n, "key " + n, "message " + n);
    }

    /** It takes the first two offsets of each partition. */
    private void abortATransaction(String atKafka) {
        try (var producer = stage.rig.producer(atKafka, "transactional.id=aborted")) {
            producer.initTransactions();
            producer.beginTransaction();
            IntStream.range(0, PARTITIONS)
                    .forEach(index -> producer.send(new ProducerRecord<>("orders", index, "key", "aborted")));
            producer.flush();
            producer.abortTransaction();
        }
    }

    private void assertCopied(int count) {
        assertThat(stage.awaitLog(COPY, count)).hasSize(count).allSatisfy(copy -> {
            long n = copy.offset() * PARTITIONS + copy.partition();
            assertThat(copy.text()).isEqualTo("message " + n);
            assertThat(copy.key()).asString(StandardCharsets.UTF_8).isEqualTo("key " + n);
            assertThat(copy.content().timestampMillis()).isEqualTo(yesterdayMillis + n);
        });
        assertThat(stage.rig.client.topic(COPY).join().retention())
                .isEqualTo(new Retention(Duration.ofDays(90).toMillis(), Retention.UNLIMITED));
    }

    private String settingsInTheGuide() throws IOException {
        String guide = Files.readString(TallyProcess.ROOT.resolve("docs/guides/from-kafka.md"));
        int start = guide.indexOf("clusters = ");
        return guide.substring(start, guide.indexOf("```", start))
                .replace("localhost:19092", kafka)
                .replace("localhost:9092,localhost:9093", stage.gateways);
    }

    private void startKafka() throws IOException {
        String settings = stage.write("kafka.properties", """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                log.dirs=kafka-data
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(kafka, GatewayRig.freePort()));
        stage.startJava(
                        "kafka",
                        "kafka.tools.StorageTool",
                        "format",
                        "-t",
                        Uuid.randomUuid().toString(),
                        "-c",
                        settings)
                .finish()
                .succeeded();
        stage.startJava("kafka", "kafka.Kafka", settings).awaitOutput("Kafka Server started");
    }
}
