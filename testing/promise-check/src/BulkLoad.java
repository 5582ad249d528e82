import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Kafka producers that are not idempotent send numbered documents as fast as they can. It prints their answers, and then the log. */
public final class BulkLoad {
    private static final String GATEWAY = "127.0.0.1:9092";
    private static final int DOCUMENT_BYTES = 50_000;

    public static void main(String[] args) throws Exception {
        var run = new Run(args);
        try (var threads = Executors.newCachedThreadPool()) {
            for (int i = 0; i < run.number("producers", 1); i++) {
                int producer = i;
                threads.execute(() -> load(run, producer));
            }
        }
        run.log("LOADED");
        printLog(run);
    }

    private static String topicOf(Run run) {
        return run.text("name", "");
    }

    /** Of each three, one packs its batches, and one wants no answers. */
    private static void load(Run run, int who) {
        Map<String, Object> settings = Map.ofEntries(
                Map.entry("bootstrap.servers", GATEWAY),
                Map.entry("enable.idempotence", false),
                Map.entry("max.in.flight.requests.per.connection", run.number("flights", 1)),
                // One of many requests may wait through every stall. Together they last 27 s, and the promise ends with
                // a timeout.
                Map.entry("request.timeout.ms", run.number("flights", 1) == 1 ? 30_000 : 60_000),
                Map.entry("batch.size", 500_000),
                Map.entry("compression.type", who % 3 == 0 ? "lz4" : "none"),
                Map.entry("acks", who % 3 == 2 ? "0" : "all"));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(topicOf(run));
            run.log("BEGUN");
            for (int number = 0; number < run.number("count", 0); number++) {
                byte[] value = ByteBuffer.allocate(DOCUMENT_BYTES)
                        .putInt(who)
                        .putInt(number)
                        .array();
                String name = who + " " + number;
                producer.send(
                        new ProducerRecord<>(topicOf(run), number % 2, null, value),
                        (result, error) -> run.log(
                                error != null
                                        ? "FAILED " + name + " " + error
                                        : (result.hasOffset() ? "ACKED " : "WRITTEN ") + name));
            }
        }
    }

    /** Until nothing has come for 10 s, since nobody is told when the last batch that wants no answer is logged. */
    private static void printLog(Run run) {
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", GATEWAY, "auto.offset.reset", "earliest"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topicOf(run), 0), new TopicPartition(topicOf(run), 1)));
            for (long heard = run.now(); run.now() < heard + 10_000; ) {
                for (var record : consumer.poll(Duration.ofMillis(500))) {
                    var value = ByteBuffer.wrap(record.value());
                    run.log("LOGGED " + value.getInt() + " " + record.partition() + " " + value.getInt());
                    heard = run.now();
                }
            }
        }
    }
}
