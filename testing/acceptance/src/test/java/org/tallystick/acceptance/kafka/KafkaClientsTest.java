package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.kafka.GatewayRig.messages;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** Each client on its default settings: with all members well, and then while the gateway's home tampers and another is frozen. */
@ParameterizedClass(name = "with faults: {0}")
@ValueSource(booleans = {false, true})
@SuppressWarnings({"NullAway.Init", "UnusedVariable"})
class KafkaClientsTest {
    private static final String FROM_START = "auto.offset.reset=earliest";

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;
    private static List<ActiveFault> faults = List.of();

    KafkaClientsTest(boolean hasFaults) {}

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = new GatewayRig(folder);
    }

    @BeforeParameterizedClassInvocation
    static void beginFaults(boolean hasFaults) {
        faults = hasFaults
                ? List.of(gatewayRig.exchange.begin(Fault.TAMPER, 0), gatewayRig.exchange.begin(Fault.PAUSE, 1))
                : List.of();
    }

    @AfterParameterizedClassInvocation
    static void endFaults(boolean hasFaults) {
        faults.forEach(ActiveFault::end);
        assertThat(faults).allMatch(fault -> fault.fired() > 0);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private static org.apache.kafka.common.TopicPartition first(String topic) {
        return new org.apache.kafka.common.TopicPartition(topic, 0);
    }

    private static RecordHeader header(String name, Object value) {
        return new RecordHeader(name, value.toString().getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void everyClientSeesWhoPublishedARecordAndNoSenderCanSayOtherwise() throws Exception {
        String topic = gatewayRig.topic(1);
        String forged = gatewayRig.exchange.roster().memberName(5) + "/releases";
        List<String> names = List.of(
                "tallystick.publisher",
                "Tallystick.Publisher",
                " tallystick.time",
                "tallystick.chain-hash",
                "tallystick.undecodable");
        try (var producer = gatewayRig.producer()) {
            var record = new ProducerRecord<String, String>(topic, "through the gateway");
            names.forEach(name -> record.headers().add(header(name, forged)));
            record.headers().add(header("own", 1));
            producer.send(record).get();
        }
        try (var rival = TallyClient.connect(
                        gatewayRig.newProfile(3, "payments"),
                        ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                Publisher publisher = rival.newPublisher(PublisherOptions.DEFAULT)) {
            OutgoingMessage message = OutgoingMessage.ofText(topic, "native");
            for (String name : names) {
                message = message.withHeader(Header.of(name, forged));
            }
            publisher.send(message.withHeader(Header.of("own", "1"))).join();
        }

        List<Message> log = gatewayRig.log(topic);
        assertThat(log.getFirst().headers()).containsExactly(Header.of("own", "1"));
        List<String> publishers = List.of(
                gatewayRig.exchange.roster().memberName(0) + "/kafka-app",
                gatewayRig.exchange.roster().memberName(3) + "/payments");
        List<String> expected = log.stream()
                .map(message ->
                        "own=1,tallystick.plain=true,tallystick.publisher=%s,tallystick.time=%d,tallystick.chain-hash=%s"
                                .formatted(
                                        publishers.get((int) message.offset()),
                                        message.timeMillis(),
                                        message.chainHash()))
                .toList();
        try (var consumer = gatewayRig.consumer(FROM_START)) {
            consumer.assign(List.of(first(topic)));
            assertThat(GatewayRig.poll(consumer, 2))
                    .map(record -> Arrays.stream(record.headers().toArray())
                            .map(header -> header.key() + "=" + new String(header.value(), StandardCharsets.UTF_8))
                            .collect(Collectors.joining(",")))
                    .isEqualTo(expected);
        }
        assertThat(gatewayRig
                        .kcat("-C -e -f %h\\n -t " + topic)
                        .finish()
                        .succeeded()
                        .lines())
                .isEqualTo(expected);
        assertThat(gatewayRig
                        .kafkajs("headers.js", gatewayRig.address(), topic, "2")
                        .finish()
                        .succeeded()
                        .lines())
                .containsAll(expected);
        assertThat(gatewayRig
                        .kcat("-C -p 0 -o 1 -c 1 -f %h -t __receipts." + topic)
                        .finish()
                        .succeeded()
                        .out())
                .isEqualTo("tallystick.signed=true,"
                        + expected.getLast().substring("own=1,tallystick.plain=true,".length()));
    }

    @Test
    void everyPartOfARecordCrossesToNativeClientsAndBackInEveryCodec() throws Exception {
        String topic = gatewayRig.topic(1);
        List<String> codecs = List.of("none", "gzip", "snappy", "lz4", "zstd");
        for (String codec : codecs) {
            try (var producer = gatewayRig.producer("compression.type=" + codec)) {
                var record = new ProducerRecord<>(topic, 0, 1234L, codec, "value " + codec);
                record.headers().add("trace", new byte[] {7}).add("empty", null);
                producer.send(record);
                assertThat(producer.send(new ProducerRecord<>(topic, null))
                                .get()
                                .offset())
                        .isEqualTo(2L * codecs.indexOf(codec) + 1);
            }
        }
        try (Publisher publisher =
                gatewayRig.client.newPublisher(PublisherOptions.DEFAULT.withCompression(Compression.ZSTD))) {
            publisher
                    .send(OutgoingMessage.ofText(topic, "native ".repeat(99)).withHeader(Header.of("from", "tally")))
                    .join();
        }

        List<Message> log = gatewayRig.log(topic);
        assertThat(log.get(8).text()).isEqualTo("value zstd");
        assertThat(log.get(8).content().timestampMillis()).isEqualTo(1234);
        assertThat(log.get(8).headers())
                .containsExactly(new Header("trace", new byte[] {7}), new Header("empty", null));
        try (var consumer = gatewayRig.consumer(FROM_START)) {
            consumer.assign(List.of(first(topic)));
            var records = GatewayRig.poll(consumer, 11);
            assertThat(records)
                    .map(ConsumerRecord::offset)
                    .isEqualTo(log.stream().map(Message::offset).toList());
            for (int i = 0; i < codecs.size(); i++) {
                var full = records.get(2 * i);
                assertThat(List.of(full.key(), full.value(), full.timestamp()))
                        .containsExactly(codecs.get(i), "value " + codecs.get(i), 1234L);
                assertThat(full.headers())
                        .containsExactly(
                                new RecordHeader("trace", new byte[] {7}),
                                new RecordHeader("empty", (byte[]) null),
                                header("tallystick.plain", true),
                                header(
                                        "tallystick.publisher",
                                        gatewayRig.exchange.roster().memberName(0) + "/kafka-app"),
                                header("tallystick.time", log.get(2 * i).timeMillis()),
                                header("tallystick.chain-hash", log.get(2 * i).chainHash()));
                assertThat(records.get(2 * i + 1).key()).isNull();
                assertThat(records.get(2 * i + 1).value()).isNull();
            }
            assertThat(records.getLast().value()).isEqualTo("native ".repeat(99));
            assertThat(records.getLast().timestamp()).isEqualTo(log.getLast().timeMillis());

            long time = log.get(6).timeMillis();
            assertThat(consumer.offsetsForTimes(Map.of(first("__receipts." + topic), time))
                            .values()
                            .iterator()
                            .next()
                            .offset())
                    .isEqualTo(log.stream()
                            .filter(message -> message.timeMillis() >= time)
                            .findFirst()
                            .orElseThrow()
                            .offset());
            assertThat(consumer.offsetsForTimes(
                            Map.of(first(topic), log.getLast().timeMillis() + 1)))
                    .containsEntry(first(topic), null);
            consumer.seek(first(topic), 4);
            assertThat(GatewayRig.poll(consumer, 1).getFirst().key()).isEqualTo("snappy");
        }
    }

    @Test
    void anIdempotentProducerIsExactlyOnceThoughTheGatewayIsKilledTwice() throws Exception {
        String topic = gatewayRig.topic(4);
        var sent = new ArrayList<Future<RecordMetadata>>();
        try (var producer = gatewayRig.producer()) {
            for (int n = 0; n < 30_000; n++) {
                sent.add(producer.send(new ProducerRecord<>(topic, n % 4, null, "message " + n)));
                if (n % 10_000 == 9_999 && n < 20_000) {
                    // Some are acknowledged and the rest are on their way.
                    sent.get(n - 9_000).get();
                    gatewayRig.killAndRestartGateway();
                }
            }
        }

        List<Message> log = gatewayRig.log(topic);
        assertThat(log).hasSize(sent.size());
        for (int n = 0; n < sent.size(); n++) {
            assertThat(sent.get(n).get().offset()).isEqualTo(n / 4);
            assertThat(log.get(n % 4 * sent.size() / 4 + n / 4).text()).isEqualTo("message " + n);
        }
    }

    @Test
    void aGroupSharesPartitionsAndWhatItCommittedOutlivesTheGateway() throws Exception {
        String topic = gatewayRig.topic(4);
        String group = gatewayRig.name("billing");
        var seen = new ArrayList<String>();
        try (var one = gatewayRig.consumer(FROM_START, "group.id=" + group);
                var other = gatewayRig.consumer(FROM_START, "group.id=" + group)) {
            one.subscribe(List.of(topic));
            GatewayRig.until(
                    "one had all partitions",
                    () -> one.poll(Duration.ofMillis(50)).isEmpty()
                            && one.assignment().size() == 4);
            other.subscribe(List.of(topic));
            GatewayRig.until(
                    "they shared them",
                    () -> one.poll(Duration.ofMillis(50)).isEmpty()
                            && other.poll(Duration.ofMillis(50)).isEmpty()
                            && one.assignment().size() == 2
                            && other.assignment().size() == 2);
            gatewayRig.produce(topic, 0, 100);
            GatewayRig.until("they had read all", () -> {
                List.of(one, other)
                        .forEach(each -> each.poll(Duration.ofMillis(50)).forEach(record -> seen.add(record.value())));
                return seen.size() >= 100;
            });
            one.commitSync();
            other.commitSync();
        }
        assertThat(seen).containsExactlyInAnyOrderElementsOf(messages(0, 100));
        gatewayRig.killAndRestartGateway();
        gatewayRig.produce(topic, 100, 130);

        try (Admin admin = Admin.create(gatewayRig.settings())) {
            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .contains(group);
            assertThat(admin.describeConsumerGroups(List.of(group))
                            .all()
                            .get()
                            .values()
                            .iterator()
                            .next()
                            .members())
                    .isEmpty();
            var committed = admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get();
            var ends = admin.listOffsets(
                            committed.keySet().stream().collect(Collectors.toMap(key -> key, _ -> OffsetSpec.latest())))
                    .all()
                    .get();
            assertThat(committed.entrySet().stream()
                            .mapToLong(at -> Objects.requireNonNull(ends.get(at.getKey()))
                                            .offset()
                                    - at.getValue().offset())
                            .sum())
                    .as("the lag")
                    .isEqualTo(30);
        }
        var rest = new ArrayList<>(gatewayRig
                .tally("subscribe " + topic + " --max 10 --group " + group + " --profile " + gatewayRig.profile)
                .finish()
                .succeeded()
                .lines());
        try (var consumer = gatewayRig.consumer(FROM_START, "group.id=" + group)) {
            consumer.subscribe(List.of(topic));
            GatewayRig.poll(consumer, 20).forEach(record -> rest.add(record.value()));
        }
        assertThat(rest).containsExactlyInAnyOrderElementsOf(messages(100, 130));
    }

    @Test
    void kcatProducesConsumesAndFetchesAReceipt() throws IOException {
        String topic = gatewayRig.topic(1);
        // More than one slice holds, in one batch.
        gatewayRig
                .kcat("-P -z lz4 -t " + topic)
                .type(String.join("\n", messages(0, 9_000)))
                .finish()
                .succeeded();

        assertThat(gatewayRig.kcat("-C -e -t " + topic).finish().succeeded().lines())
                .isEqualTo(messages(0, 9_000));
        assertThat(gatewayRig
                        .kcat("-G " + gatewayRig.name("cats") + " -o beginning -c 3 " + topic)
                        .finish()
                        .succeeded()
                        .lines())
                .isEqualTo(messages(0, 3));
        assertThat(gatewayRig.kcat("-L").finish().succeeded().out()).contains(topic);
        byte[] file = gatewayRig
                .kcat("-C -t __receipts." + topic + " -p 0 -o 4711 -c 1 -f %s")
                .finish()
                .succeeded()
                .outBytes();
        Path receipt = Files.write(folder.resolve(topic + ".receipt"), file);
        assertThat(Receipt.decode(file).content().value()).asString().isEqualTo("message 4711");
        gatewayRig
                .tally("verify " + receipt + " --roster "
                        + gatewayRig.exchange.folder().rosterFile())
                .finish()
                .succeeded();
    }

    @Test
    void kafkajsCreatesATopicProducesAndConsumesInAGroup() {
        String topic = gatewayRig.name("js");

        TallyProcess.Result result = gatewayRig
                .kafkajs("round-trip.js", gatewayRig.address(), topic)
                .finish()
                .succeeded();

        assertThat(result.lines()).containsAll(messages(0, 200)).contains("committed 200");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactlyInAnyOrderElementsOf(messages(0, 200));
    }

    @Test
    void kafkasOwnToolsFindNothingAmiss() {
        String topic = gatewayRig.topic(3);
        String where = "--bootstrap-server " + gatewayRig.address() + " --topic " + topic;

        assertThat(gatewayRig
                        .kafkaTool("VerifiableProducer", where + " --max-messages 2000")
                        .finish()
                        .succeeded()
                        .out())
                .contains("\"sent\":2000,\"acked\":2000")
                .doesNotContain("producer_send_error");
        assertThat(gatewayRig
                        .kafkaTool(
                                "ProducerPerformance", where + " --num-records 3000 --record-size 1000 --throughput -1")
                        .finish()
                        .succeeded()
                        .out())
                .contains("3000 records sent");
        assertThat(gatewayRig
                        .kafkaTool(
                                "VerifiableConsumer",
                                where + " --max-messages 5000 --group-id " + gatewayRig.name("verifier"))
                        .finish()
                        .succeeded()
                        .out())
                .contains("\"success\":true")
                .doesNotContain("\"success\":false");
        assertThat(gatewayRig.log(topic)).hasSize(5000);
    }

    @Test
    void aStreamsJobRepartitionsAndWritesItsOutput() {
        String input = gatewayRig.topic(2);
        String output = gatewayRig.topic(2);
        gatewayRig.produce(input, 0, 50);
        var job = new StreamsBuilder();
        job.stream(input, Consumed.with(Serdes.String(), Serdes.String()))
                .selectKey((_, value) -> value)
                .repartition(Repartitioned.with(Serdes.String(), Serdes.String()))
                .mapValues(value -> value + " cleared")
                .to(output, Produced.with(Serdes.String(), Serdes.String()));

        try (var streams = new KafkaStreams(
                        job.build(),
                        gatewayRig.settings(
                                "application.id=" + gatewayRig.name("clearing"),
                                "state.dir=" + folder.resolve("streams")));
                var consumer = gatewayRig.consumer(FROM_START, "group.id=" + gatewayRig.name("readers"))) {
            streams.start();
            consumer.subscribe(List.of(output));

            assertThat(GatewayRig.poll(consumer, 50))
                    .allSatisfy(record -> assertThat(record.headers().headers("tallystick.publisher"))
                            .hasSize(1))
                    .map(ConsumerRecord::value)
                    .containsExactlyInAnyOrderElementsOf(messages(0, 50).stream()
                            .map(text -> text + " cleared")
                            .toList());
        }
    }
}
