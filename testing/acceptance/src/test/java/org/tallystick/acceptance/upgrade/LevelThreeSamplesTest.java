package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.acceptance.upgrade.OldFoldersTest.bothVerifiersAccept;
import static org.tallystick.acceptance.upgrade.OldFoldersTest.hasKafkaOffset;
import static org.tallystick.acceptance.upgrade.OldFoldersTest.releases;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.node.local.FreePorts;

/** What commit 073fec630 stored is still whole after the vote for the latest level. */
@Tag("split")
@Timeout(600)
class LevelThreeSamplesTest {
    @TempDir
    Path folder;

    @Test
    void anchoredReceiptsAndExportsAcrossCheckpointsStayValid() throws Exception {
        try (var sample = new OldSample(3, "proofs", folder)) {
            bothVerifiersAccept(sample, "anchored.receipt", "aged.export", "checkpoints.export");
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();

            sample.start("publish customs.aged").type("release 10\n").finish().succeeded();
            sample.tally("export customs.aged --out both-levels.export").succeeded();
            sample.tally("anchor anchored.receipt").succeeded();

            bothVerifiersAccept(sample, "anchored.receipt", "both-levels.export");
            assertThat(sample.tally("subscribe customs.aged --from-beginning --max 11")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 10));
        }
    }

    @Test
    void anEncryptedTopicKeepsItsMessagesAndEachKeyItsPartition() throws Exception {
        try (var sample = new OldSample(3, "proofs", folder)) {
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();

            try (var client = TallyClient.connect(sample.folder.resolve("customs.profile"), ClientOptions.DEFAULT);
                    var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
                for (int key = 0; key < 8; key++) {
                    publisher
                            .send(OutgoingMessage.ofText("customs.keyed", "again " + key)
                                    .withKey(("key " + key).getBytes(StandardCharsets.UTF_8)))
                            .join();
                }
            }

            List<String> read = sample.tally(
                            "subscribe customs.keyed --from-beginning --max 16 --json --profile north-port.profile")
                    .succeeded()
                    .lines();
            for (int key = 0; key < 8; key++) {
                String field = "\"key\":\"key " + key + "\"";
                List<String> both =
                        read.stream().filter(line -> line.contains(field)).toList();
                assertThat(both).hasSize(2);
                assertThat(both.getFirst()).contains("keyed " + key);
                assertThat(both.stream()
                                .map(line -> line.replaceAll(".*\"partition\":(\\d+).*", "$1"))
                                .distinct())
                        .hasSize(1);
            }
        }
    }

    /** "Topics and profiles of earlier releases" in docs/guides/encryption.md. */
    @Test
    void aMemberLeavesTheSecretInItsOldProfilesBehind() throws Exception {
        try (var sample = new OldSample(3, "proofs", folder)) {
            String oldKey = " --authority customs/authority.key --roster roster.json";
            String read = "subscribe customs.keyed --from-beginning --profile ";
            sample.exchange.startAll();
            sample.tally("keys secret --out customs/member.secret" + oldKey).succeeded();
            sample.tally("credential issue early" + oldKey).succeeded();
            sample.tally(read + "early.profile --max 8").succeeded();
            sample.tally("topic create customs.early --encrypted --profile early.profile")
                    .succeeded();
            sample.start("publish customs.early --profile early.profile")
                    .type("before the vote\n")
                    .finish()
                    .succeeded();

            sample.voteForTheLatestLevel();
            sample.tally("topic readers customs.keyed customs" + oldKey).succeeded();
            assertThat(sample.tally("credential revoke nobody" + oldKey)
                            .succeeded()
                            .err())
                    .contains("does not take back");

            sample.tally("keys authority --out second.key").succeeded();
            sample.tally("propose authority second.key" + oldKey).succeeded();
            String number =
                    sample.tally("proposal list").succeeded().lines().getLast().split(" ", 2)[0];
            for (String member : sample.exchange.roster().memberNames().subList(1, 3)) {
                sample.tally("proposal approve " + number + " --authority " + member
                                + "/authority.key --roster roster.json")
                        .succeeded();
            }
            sample.tally("roster enact " + number).succeeded();
            sample.tally("roster update roster.json").succeeded();
            String newKey = " --authority second.key --roster roster.json";
            String bothKeys = newKey + " --earlier-authority customs/authority.key";
            sample.tally("credential issue late" + bothKeys).succeeded();
            Files.delete(sample.folder.resolve("customs/member.secret"));
            sample.tally("keys secret --out customs/member.secret" + bothKeys).succeeded();
            sample.tally("keys announce" + bothKeys).succeeded();
            sample.tally("topic readers customs.early customs" + bothKeys).succeeded();
            sample.start("publish customs.early --profile late.profile")
                    .type("after the vote\n")
                    .finish()
                    .succeeded();

            String readBoth = "subscribe customs.early --from-beginning --max 2 --profile ";
            assertThat(sample.tally(readBoth + "late.profile").succeeded().lines())
                    .containsExactly("before the vote", "after the vote");
            sample.tally(readBoth + "customs.profile").failedSaying("a secret that this app's profile lacks");
            sample.tally(readBoth + "early.profile").failedSaying("issue a new profile");
            assertThat(sample.tally("credential revoke early" + newKey)
                            .succeeded()
                            .err())
                    .contains("customs.keyed")
                    .doesNotContain("customs.early");
        }
    }

    /** Its consumer had committed 6 of 10 records, and was still in the claim when the gateway was killed. */
    @Test
    void aKafkaGroupGoesOnFromItsCommit() throws Exception {
        try (var sample = new OldSample(3, "proofs", folder)) {
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();

            var read = new ArrayList<String>();
            try (var gateway = new Gateway(
                            GatewayOptions.onLoopback(0, ClientProfile.read(sample.folder.resolve("client.profile"))));
                    var consumer = new KafkaConsumer<>(
                            Map.<String, Object>of(
                                    "bootstrap.servers",
                                    String.valueOf(gateway.address()),
                                    "group.id",
                                    "kafka-members"),
                            new StringDeserializer(),
                            new StringDeserializer())) {
                consumer.subscribe(List.of("customs.grouped"));
                while (read.size() < 4) {
                    consumer.poll(Duration.ofSeconds(1)).forEach(record -> read.add(record.value()));
                }
            }
            assertThat(read).isEqualTo(releases(6, 9));
        }
    }

    /** A recovery lost offsets 10 to 14, other messages took them, and a Kafka group then committed 12. */
    @Test
    void aLogAndItsKafkaOffsetsFromAfterALossKeepTheirNumbers() throws Exception {
        try (var sample = new OldSample(3, "loss", folder)) {
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();

            var expected = new ArrayList<>(releases(0, 9));
            IntStream.range(10, 15).forEach(number -> expected.add("later " + number));
            assertThat(sample.tally("subscribe customs.releases --partition 0 --from-beginning --max 15")
                            .succeeded()
                            .lines())
                    .isEqualTo(expected);
            hasKafkaOffset(sample.folder.resolve("client.profile"), 12);
        }
    }

    /** The sample's group has committed 12, after its recovery. Offsets jump with the first batch of this release, before any vote. */
    @Test
    void aKafkaGroupFromAfterALossGoesOnAcrossTheJumpAtTheUpgrade() throws Exception {
        try (var sample = new OldSample(3, "loss", folder)) {
            sample.exchange.startAll();
            var partition = new TopicPartition("customs.releases", 0);
            try (var gateway = new Gateway(
                            GatewayOptions.onLoopback(0, ClientProfile.read(sample.folder.resolve("client.profile"))));
                    var producer = producerAt(gateway.address());
                    var consumer = consumerAt(gateway.address(), "kafka-readers")) {
                var record = new ProducerRecord<String, String>(partition.topic(), 0, null, "new");
                assertThat(producer.send(record).get().offset()).isEqualTo((1L << 48) + 15);
                sample.voteForTheLatestLevel();
                assertThat(producer.send(record).get().offset()).isEqualTo((1L << 48) + 16);

                consumer.assign(List.of(partition));
                assertThat(poll(consumer, 5))
                        .map(ConsumerRecord::offset)
                        .containsExactly(12L, 13L, 14L, (1L << 48) + 15, (1L << 48) + 16);
                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(14)));
                assertThat(consumer.committed(Set.of(partition)))
                        .as("which lies beyond what the recovery had kept, and is not taken for lost")
                        .containsValue(new OffsetAndMetadata(14));
            }
        }
    }

    @Test
    void aGatewayServesAnEncryptedTopicOfSeveralPartitionsOnlyIfItsOperatorListsIt() throws Exception {
        try (var sample = new OldSample(3, "proofs", folder)) {
            sample.exchange.startAll();
            sample.voteForTheLatestLevel();
            var record = new ProducerRecord<>("customs.keyed", "key 0", "new");
            int port = FreePorts.next().port();
            String address = "127.0.0.1:" + port;
            String command = "gateway --profile customs.profile --port " + port;

            try (var gateway = sample.start(command).awaitOutput("ready:");
                    var producer = producerAt(address);
                    var consumer = consumerAt(address, "refused")) {
                assertThatThrownBy(producer.send(record)::get).hasCauseInstanceOf(TopicAuthorizationException.class);
                consumer.subscribe(List.of(record.topic()));
                assertThatThrownBy(() -> poll(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
                gateway.awaitOutput("--old-encrypted-topics customs.keyed");
            }
            try (var gateway = sample.start(command + " --old-encrypted-topics customs.keyed")
                            .awaitOutput("ready:");
                    var producer = producerAt(address);
                    var consumer = consumerAt(address, "served")) {
                producer.send(record).get();
                consumer.subscribe(List.of(record.topic()));
                assertThat(poll(consumer, 9))
                        .map(ConsumerRecord::value)
                        .hasSize(9)
                        .contains("keyed 7", "new");
            }
        }
    }

    private static KafkaProducer<String, String> producerAt(Object gateway) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", gateway.toString()), new StringSerializer(), new StringSerializer());
    }

    private static KafkaConsumer<String, String> consumerAt(Object gateway, String group) {
        return new KafkaConsumer<>(
                Map.of("bootstrap.servers", gateway.toString(), "group.id", group, "auto.offset.reset", "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private static List<ConsumerRecord<String, String>> poll(KafkaConsumer<String, String> consumer, int count) {
        var records = new ArrayList<ConsumerRecord<String, String>>();
        while (records.size() < count) {
            consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
        }
        return records;
    }
}
