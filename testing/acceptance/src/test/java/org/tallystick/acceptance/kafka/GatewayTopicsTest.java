package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.log.Retention;

/** A Kafka app cannot ask whose topic it uses, or whether its settings counted. So the gateway sees to both. */
@SuppressWarnings("NullAway.Init")
class GatewayTopicsTest {
    private static final AppSet OWN = AppSet.of("customs");

    @TempDir
    static Path folder;

    private static GatewayRig rig;
    private static TallyProcess gateway;
    private static TallyClient rival;
    private static Admin admin;
    private static int port;

    @BeforeAll
    static void start() throws Exception {
        rig = new GatewayRig(folder);
        rig.addUser("ana");
        rig.addUser("press");
        port = GatewayRig.freePort();
        gateway = rig.startGatewayWithPasswords(port, "--common-topics tariffs,berths --readers press=*");
        rival = TallyClient.connect(
                rig.newProfile(1, "rival"), ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
        admin = Admin.create(rig.settings(rig.loginAs("ana", port)));
    }

    @AfterAll
    static void stop() {
        try (var _ = rig;
                var _ = gateway;
                var _ = rival) {
            admin.close();
        }
    }

    @Test
    void theListsAreTheCreatorsOrElseTheOperatorsForThatUserOrElsePrivate() throws Exception {
        create("notes", Map.of());
        create("inbox", Map.of("tallystick.publishers", "north-port, customs"));
        try (Admin press = Admin.create(rig.settings(rig.loginAs("press", port)))) {
            press.createTopics(List.of(
                            new NewTopic("news", 1, (short) 1),
                            new NewTopic("drafts", 1, (short) 1).configs(Map.of("tallystick.readers", "customs"))))
                    .all()
                    .get();
        }

        assertThat(List.of("notes", "inbox", "news", "drafts"))
                .map(name -> rig.client.topic(name).join().access())
                .containsExactly(
                        new Access(OWN, OWN),
                        new Access(AppSet.of("customs", "north-port"), OWN),
                        new Access(OWN, AppSet.EVERYONE),
                        new Access(OWN, OWN));
    }

    @Test
    void aRivalsCommonTopicIsServedOnlyIfItIsListed() throws Exception {
        for (String name : List.of("orders-dlt", "berths", "north-port.inbox")) {
            rival.createTopic(name, 1, Access.OPEN).join();
        }

        assertThatThrownBy(() -> create("orders-dlt", Map.of()))
                .hasCauseInstanceOf(TopicAuthorizationException.class)
                .hasMessageContaining("belongs to north-port");
        try (var producer = rig.producer(rig.loginAs("ana", port))) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("orders-dlt", "secret"))
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            producer.send(new ProducerRecord<>("berths", "listed")).get();
            producer.send(new ProducerRecord<>("north-port.inbox", "addressed")).get();
        }
        int plainPort = GatewayRig.freePort();
        try (var _ = rig.tally("gateway --port " + plainPort + " --profile " + rig.newProfile(0, "plain"))
                        .awaitOutput("ready:");
                var withoutMetadata = new RawKafkaClient(plainPort)) {
            assertThat(withoutMetadata.produce(
                            "orders-dlt", RawKafkaClient.records(Compression.NONE, 1, 0, 0, "secret")))
                    .isEqualTo("TOPIC_AUTHORIZATION_FAILED");
        }

        assertThat(rig.log("orders-dlt")).isEmpty();
        assertThat(admin.listTopics().names().get())
                .contains("berths", "north-port.inbox")
                .doesNotContain("orders-dlt");
        assertThat(gateway.errorOutput()).containsOnlyOnce("--common-topics orders-dlt");
    }

    @Test
    void aPatternPassesOverTopicsThatTheAppMayNotRead() throws Exception {
        rival.createTopic("north-port.releases", 1).join();
        rival.createTopic("north-port.in.releases", 1, new Access(AppSet.EVERYONE, AppSet.NOBODY))
                .join();
        create("customs.releases", Map.of());
        rig.produce("customs.releases", 0, 3);

        try (var consumer = rig.consumer(rig.loginAs("ana", port, "group.id=all", "auto.offset.reset=earliest"))) {
            consumer.subscribe(Pattern.compile(".*[.]releases"));

            assertThat(GatewayRig.poll(consumer, 3)).map(ConsumerRecord::value).isEqualTo(GatewayRig.messages(0, 3));
            assertThat(consumer.partitionsFor("north-port.in.releases")).hasSize(1);
            assertThatThrownBy(() -> consumer.partitionsFor("north-port.releases"))
                    .isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void aSettingIsHonouredOrRefusedUnlessItIsAboutKafkasStorage() throws Exception {
        Map.of(
                        "retention.hours",
                        "8760",
                        "max.message.bytes",
                        "5000000",
                        "message.timestamp.type",
                        "LogAppendTime",
                        "max.compaction.lag.ms",
                        "60000",
                        "message.timestamp.after.max.ms",
                        "0",
                        "cleanup.policy",
                        "compacted",
                        "tallystick.readers",
                        "a b",
                        "retention.ms",
                        "7d")
                .forEach((name, value) -> assertThatThrownBy(() -> create("archive", Map.of(name, value)))
                        .hasCauseInstanceOf(InvalidConfigurationException.class)
                        .hasMessageContaining(name));
        assertThatThrownBy(() -> create("archive", Map.of("tallystick.publishers", "*", "retention.bytes", "4096")))
                .hasMessageContaining("least age");

        create(
                "archive",
                Map.of(
                        "tallystick.publishers",
                        "*",
                        "retention.bytes",
                        "4096",
                        "tallystick.least.age.ms",
                        "60000",
                        "retention.ms",
                        "-1",
                        "segment.bytes",
                        "52428800",
                        "min.insync.replicas",
                        "2",
                        "compression.type",
                        "lz4"));

        assertThat(rig.client.topic("archive").join().retention())
                .isEqualTo(new Retention(Retention.UNLIMITED, 4096, 60_000));
        assertThat(cleanupPolicyOf("archive")).isEqualTo("delete");
    }

    @Test
    void aCompactedTopicNeverExpiresUnlessItsPolicyAlsoSaysDelete() throws Exception {
        create("table", Map.of("cleanup.policy", "compact", "retention.ms", "1000", "retention.bytes", "1024"));
        create("windows", Map.of("cleanup.policy", "delete, compact", "retention.ms", "60000"));
        create("lasting", Map.of("retention.ms", "-1"));

        assertThat(rig.client.topic("table").join().retention()).isEqualTo(Retention.FOREVER);
        assertThat(rig.client.topic("windows").join().retention().millis()).isEqualTo(60_000);
        assertThat(List.of(cleanupPolicyOf("table"), cleanupPolicyOf("windows"), cleanupPolicyOf("lasting")))
                .containsExactly("compact", "compact,delete", "delete");
    }

    /** Streams gives such a topic no retention, and deletes what it has read. */
    @Test
    @KnownBug(value = "KC-24", failsWith = ExecutionException.class)
    void anAppFreesWhatItHasReadOfItsOwnRepartitionTopic() throws Exception {
        var partition = new TopicPartition("counts-repartition", 0);
        create(partition.topic(), Map.of("retention.ms", "-1"));
        try (var producer = rig.producer(rig.loginAs("ana", port))) {
            producer.send(new ProducerRecord<>(partition.topic(), 0, "key", "read"))
                    .get();
        }

        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                .all()
                .get();

        assertThat(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition)
                        .get()
                        .offset())
                .isOne();
    }

    @Test
    void aStreamsJobRestoresItsCountsFromAPrivateChangelog() {
        String input = rig.topic(1);
        String output = rig.topic(1);
        try (var consumer = rig.consumer("auto.offset.reset=earliest", "group.id=counts")) {
            consumer.subscribe(List.of(output));
            for (int run = 1; run <= 2; run++) {
                var job = new StreamsBuilder();
                job.stream(input, Consumed.with(Serdes.String(), Serdes.String()))
                        .groupByKey()
                        .count(Materialized.as(Stores.inMemoryKeyValueStore("counts")))
                        .toStream()
                        .mapValues(count -> Long.toString(count))
                        .to(output, Produced.with(Serdes.String(), Serdes.String()));
                rig.produce(input, 0, 1);
                try (var streams = new KafkaStreams(
                        job.build(),
                        rig.settings(
                                "application.id=customs.counting",
                                "commit.interval.ms=100",
                                "session.timeout.ms=10000",
                                "state.dir=" + folder.resolve("state-" + run)))) {
                    streams.start();

                    assertThat(GatewayRig.poll(consumer, 1))
                            .map(ConsumerRecord::value)
                            .containsExactly(Integer.toString(run));
                }
            }
        }
        assertThat(rig.client.topic("customs.counting-counts-changelog").join().access())
                .isEqualTo(new Access(OWN, OWN));
    }

    private static void create(String topic, Map<String, String> settings) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3).configs(settings)))
                .all()
                .get();
    }

    private static String cleanupPolicyOf(String topic) throws Exception {
        var settings = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return admin.describeConfigs(List.of(settings))
                .all()
                .get()
                .values()
                .iterator()
                .next()
                .get("cleanup.policy")
                .value();
    }
}
