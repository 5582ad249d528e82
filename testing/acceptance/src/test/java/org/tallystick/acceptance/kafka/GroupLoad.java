package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Message;

/** A Java producer at about 1,000 records a second, and a group of two consumers, over a topic of four partitions. */
final class GroupLoad implements AutoCloseable {
    private static final int PARTITIONS = 4;

    private final GatewayRig rig;
    private final String topic;
    private final KafkaProducer<String, String> producer;
    private final List<Thread> consumers = new ArrayList<>();
    private final List<Future<RecordMetadata>> sent = new ArrayList<>();
    private final Map<String, Integer> timesRead = new ConcurrentHashMap<>();
    private final Map<Integer, Thread> owners = new ConcurrentHashMap<>();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicLong worstDeliveryMillis = new AtomicLong();
    private final AtomicLong worstAcknowledgementMillis = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicReference<@Nullable Exception> sendFailure = new AtomicReference<>();
    private volatile boolean isClosed;

    GroupLoad(GatewayRig rig, String topic, String... settings) {
        this.rig = rig;
        this.topic = topic;
        this.producer = rig.producer(settings);
        String[] inGroup = Stream.concat(
                        Stream.of(settings), Stream.of("group.id=billing", "auto.offset.reset=earliest"))
                .toArray(String[]::new);
        for (int i = 0; i < 2; i++) {
            consumers.add(Thread.ofPlatform()
                    .uncaughtExceptionHandler((_, error) -> problems.add(error.toString()))
                    .start(() -> consume(inGroup)));
        }
        GatewayRig.until("they shared the partitions", () -> {
            LockSupport.parkNanos(10_000_000);
            return owners.size() == PARTITIONS && owners.values().containsAll(consumers);
        });
    }

    private void consume(String[] settings) {
        Thread self = Thread.currentThread();
        try (var consumer = rig.consumer(settings)) {
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                    partitions.forEach(one -> owners.remove(one.partition(), self));
                }

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    partitions.stream()
                            .filter(one -> owners.put(one.partition(), self) != null)
                            .forEach(one -> problems.add(one + " had two owners"));
                }
            });
            while (!isClosed) {
                consumer.poll(Duration.ofMillis(50)).forEach(this::onRead);
            }
        }
    }

    private void onRead(ConsumerRecord<String, String> record) {
        if (timesRead.merge(record.value(), 1, Integer::sum) == 1) {
            worstDeliveryMillis.accumulateAndGet(System.currentTimeMillis() - record.timestamp(), Math::max);
        }
    }

    /** Sends for so long, and then waits until all has been read. */
    void runFor(String stage, Duration time) throws InterruptedException {
        for (long endNanos = System.nanoTime() + time.toNanos(); System.nanoTime() - endNanos < 0; Thread.sleep(1)) {
            long atMillis = System.currentTimeMillis();
            sent.add(producer.send(
                    new ProducerRecord<>(topic, sent.size() % PARTITIONS, atMillis, null, "message " + sent.size()),
                    (_, error) -> onAnswered(atMillis, error)));
        }
        try {
            producer.flush();
            assertThat(sendFailure.get()).as("the first send that failed").isNull();
            GatewayRig.until("all was read", () -> {
                LockSupport.parkNanos(10_000_000);
                return timesRead.size() >= sent.size() || !problems.isEmpty();
            });
        } catch (AssertionError | InterruptException e) {
            throw new AssertionError(stage + ": " + progress(), e);
        }
        System.out.printf(
                "%s: at worst %d ms to an acknowledgement and %d ms to a delivery, and %d read again so far%n",
                stage,
                worstAcknowledgementMillis.getAndSet(0),
                worstDeliveryMillis.getAndSet(0),
                timesRead.values().stream().filter(times -> times > 1).count());
    }

    private void onAnswered(long sentAtMillis, @Nullable Exception error) {
        worstAcknowledgementMillis.accumulateAndGet(System.currentTimeMillis() - sentAtMillis, Math::max);
        if (error == null) {
            acknowledged.incrementAndGet();
        } else {
            sendFailure.compareAndSet(null, error);
        }
    }

    private String progress() {
        return "of %d records %d are acknowledged and %d read. The partitions' owners are %s, and the consumers are at %s"
                .formatted(
                        sent.size(),
                        acknowledged.get(),
                        timesRead.size(),
                        owners,
                        consumers.stream()
                                .map(one -> List.of(one.getStackTrace()))
                                .toList());
    }

    void assertThatAllIsLoggedOnceAndReadByOneOwner() throws ExecutionException, InterruptedException {
        assertThat(problems).isEmpty();
        for (int n = 0; n < sent.size(); n++) {
            assertThat(sent.get(n).get().offset()).isEqualTo(n / PARTITIONS);
        }
        List<Message> log = rig.log(topic);
        assertThat(log)
                .hasSize(sent.size())
                .allMatch(one -> one.text().equals("message " + (one.offset() * PARTITIONS + one.partition())));
        assertThat(timesRead).hasSize(sent.size());
    }

    @Override
    public void close() {
        isClosed = true;
        // After the test's timeout, a further failure here would bury the one that says where it stood.
        var _ = Thread.interrupted();
        producer.close(Duration.ZERO);
        GatewayRig.until("the consumers had closed", () -> {
            LockSupport.parkNanos(10_000_000);
            return consumers.stream().noneMatch(Thread::isAlive);
        });
    }
}
