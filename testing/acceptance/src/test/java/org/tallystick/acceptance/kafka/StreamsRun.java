package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.tallystick.ledger.log.Retention;

/** A Streams job counts each customer's orders, which takes a repartition topic and a changelog, and joins that to a table of names. */
final class StreamsRun {
    private static final int CUSTOMERS = 10;

    private final ProgramStage stage;

    StreamsRun(ProgramStage stage) {
        this.stage = stage;
    }

    void run() throws Exception {
        Stream.of("customs.sales", "customs.names", "customs.totals")
                .forEach(topic -> stage.rig.client.createTopic(topic, 2).join());
        try (var producer = stage.rig.producer()) {
            IntStream.range(0, CUSTOMERS)
                    .forEach(n -> producer.send(new ProducerRecord<>("customs.names", "customer " + n, "name " + n)));
            IntConsumer order = n ->
                    producer.send(new ProducerRecord<>("customs.sales", "order " + n, "customer " + n % CUSTOMERS));
            try (var _ = start("first-state")) {
                IntStream.range(0, 200).forEach(order);
                awaitTotalsOf(200);
                stage.feedThroughFaults(200, 600, order);
                awaitTotalsOf(600);
            }
            try (var _ = start("empty-state")) {
                IntStream.range(600, 700).forEach(order);
                awaitTotalsOf(700);
            }
        }
        Retention ofRepartition = stage.rig
                .client
                .topic("customs.counting-counts-repartition")
                .join()
                .retention();
        assertThat(ofRepartition.millis()).isEqualTo(Duration.ofDays(7).toMillis());
        assertThat(stage.rig
                        .client
                        .topic("customs.counting-counts-changelog")
                        .join()
                        .retention())
                .isEqualTo(Retention.FOREVER);
    }

    private KafkaStreams start(String stateFolder) {
        var job = new StreamsBuilder();
        job.<String, String>stream("customs.sales")
                .groupBy((_, customer) -> customer)
                .count(Materialized.as("counts"))
                .join(job.<String, String>table("customs.names"), (count, name) -> name + ": " + count)
                .toStream()
                .to("customs.totals");
        String strings = Serdes.StringSerde.class.getName();
        var streams = new KafkaStreams(
                job.build(),
                stage.rig.settings(
                        "bootstrap.servers=" + stage.gateways,
                        "application.id=customs.counting",
                        "default.key.serde=" + strings,
                        "default.value.serde=" + strings,
                        "topic.retention.ms=" + Duration.ofDays(7).toMillis(),
                        "commit.interval.ms=500",
                        "session.timeout.ms=10000",
                        "state.dir=" + stage.rig.folder.resolve(stateFolder)));
        streams.start();
        return streams;
    }

    private void awaitTotalsOf(int orders) {
        Set<String> expected = IntStream.range(0, CUSTOMERS)
                .mapToObj(n -> "name " + n + ": " + orders / CUSTOMERS)
                .collect(Collectors.toSet());
        ProgramStage.await("the totals were " + expected, () -> {
            var latest = new HashMap<ByteBuffer, String>();
            stage.rig.log("customs.totals").forEach(total -> latest.put(ByteBuffer.wrap(total.key()), total.text()));
            return Set.copyOf(latest.values()).equals(expected);
        });
    }
}
