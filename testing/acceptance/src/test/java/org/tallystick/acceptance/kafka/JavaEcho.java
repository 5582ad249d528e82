package org.tallystick.acceptance.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Does for Kafka's Java client what {@code echo.py} does. */
final class JavaEcho implements AutoCloseable {
    private static final long PAUSE_MILLIS = 200;

    private final Set<String> read = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(2);
    private final KafkaProducer<String, String> producer;
    private final KafkaConsumer<String, String> consumer;
    private volatile String step = "";

    JavaEcho(GatewayRig rig, String topic, String... settings) {
        producer = rig.producer(settings);
        consumer = rig.consumer(Stream.concat(Stream.of(settings), Stream.of("group.id=" + topic))
                .toArray(String[]::new));
        consumer.subscribe(List.of(topic));
        var _ = threads.scheduleWithFixedDelay(this::poll, 0, 1, TimeUnit.MILLISECONDS);
        var _ = threads.scheduleWithFixedDelay(() -> send(topic), 0, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void send(String topic) {
        var _ = producer.send(new ProducerRecord<>(topic, step));
    }

    private void poll() {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> read.add(record.value()));
    }

    void await(String next) {
        step = next;
        GatewayRig.until("the Java client had read '" + next + "'", () -> read.contains(next));
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        threads.close();
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
