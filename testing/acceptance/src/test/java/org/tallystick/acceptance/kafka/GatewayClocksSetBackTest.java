package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.log.Retention;

/** P8 and P4 for idempotent producers, in a partition that the members' clocks once dated a day ahead. */
@SuppressWarnings("NullAway.Init")
class GatewayClocksSetBackTest {
    private static final String[] IMPATIENT = {"request.timeout.ms=20000", "delivery.timeout.ms=40000"};

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = new GatewayRig(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void producersResumeAndTheirRetriesAreRecognisedAfterARestart() throws Exception {
        String topic = gatewayRig.topic(1);
        String untouched = gatewayRig.topic(1);
        try (var producer = gatewayRig.producer(IMPATIENT)) {
            assertThat(produce(topic, 0, "raw before")).isEqualTo("0");
            send(producer, topic, "before");
            dateABatchAhead(topic);

            send(producer, topic, "after");
            send(producer, untouched, "elsewhere");
            assertThat(produce(topic, 1, "raw after")).isIn("REQUEST_TIMED_OUT", "4");
            assertThat(produce(topic, 1, "raw after")).isEqualTo("4");
            gatewayRig.killAndRestartGateway();

            assertThat(produce(topic, 0, "raw before")).isEqualTo("0");
            assertThat(produce(topic, 1, "raw after")).isEqualTo("4");
            send(producer, topic, "restarted");
        }
        try (var newcomer = gatewayRig.producer(IMPATIENT)) {
            send(newcomer, topic, "newcomer");
        }

        assertThat(gatewayRig.log(topic))
                .map(Message::text)
                .containsExactly("raw before", "before", "ahead", "after", "raw after", "restarted", "newcomer");
        assertThat(gatewayRig.log(untouched)).map(Message::text).containsExactly("elsewhere");
    }

    /** The members do not tell it the partition's head. */
    @Test
    void soDoesOneWhoseAppMayNotReadTheTopic() throws Exception {
        String topic = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        String untouched = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        // A made-up ID shows no date, so its batch could be a very late retry, which cannot be looked for there.
        long producerId = RawKafkaClient.newProducerId(gatewayRig.port);
        try (var producer = gatewayRig.producer(IMPATIENT)) {
            send(producer, gatewayRig.topic(1), "before");
            dateABatchAhead(topic);

            assertThat(produce(topic, producerId, 0, "after")).isEqualTo("REQUEST_TIMED_OUT");
            assertThat(produce(topic, producerId, 0, "after")).isEqualTo("1");
            send(producer, topic, "its first there");
            send(producer, untouched, "its first there");
        }
    }

    /** IDs that are dated ahead do not expire, so a new one at each renewal would use up the member's rows. */
    @Test
    void thePartitionKeepsItsIdAndItsNumbersWhenTheOthersAreRenewed() throws Exception {
        String topic = gatewayRig.topic(1);
        dateABatchAhead(topic);
        int port = GatewayRig.freePort();
        try (var _ = gatewayRig
                .startGateway(port, gatewayRig.newProfile(0, "brief"), "--producer-idle 5")
                .awaitOutput("ready:")) {
            for (String text : List.of("first", "second")) {
                Thread.sleep(text.equals("first") ? 0 : 6000);
                try (var producer =
                        gatewayRig.producer(IMPATIENT[0], IMPATIENT[1], "bootstrap.servers=127.0.0.1:" + port)) {
                    send(producer, topic, text);
                }
            }
        }

        List<Message> log = gatewayRig.log(topic);
        assertThat(log).map(Message::text).containsExactly("ahead", "first", "second");
        assertThat(log.get(2).publisher()).isEqualTo(log.get(1).publisher());
    }

    private static void send(KafkaProducer<String, String> producer, String topic, String text) throws Exception {
        producer.send(new ProducerRecord<>(topic, text)).get();
    }

    private static String produce(String topic, int sequence, String text) throws IOException {
        return produce(topic, 7, sequence, text);
    }

    private static String produce(String topic, long producerId, int sequence, String text) throws IOException {
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            return client.produce(topic, RawKafkaClient.records(Compression.NONE, producerId, 0, sequence, text));
        }
    }

    private static void dateABatchAhead(String topic) {
        List<Integer> everyone = IntStream.range(0, 7).boxed().toList();
        try (var named = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT.withId(1, 0));
                var _ = gatewayRig.exchange.begin(
                        Fault.CLOCK_AHEAD, everyone, Duration.ofDays(1).toMillis())) {
            long timeMillis =
                    named.send(OutgoingMessage.ofText(topic, "ahead")).join().timeMillis();
            assertThat(timeMillis)
                    .isGreaterThan(
                            System.currentTimeMillis() + Duration.ofHours(23).toMillis());
        }
    }
}
