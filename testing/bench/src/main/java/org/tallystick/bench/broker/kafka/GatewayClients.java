package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.node.local.ExchangeFolder;

/** Kafka clients, and a gateway for each member that is home to some. The gateways run in this process, and count as its CPU. */
final class GatewayClients implements BenchClients {
    private static final int BATCH_BYTES = 64 * 1024;

    private final ExchangeFolder exchange;
    private final Options options;
    private final boolean hasOneGateway;
    private final BenchClients direct;
    private final List<TopicPartition> partitions;
    private final Map<Integer, Gateway> gateways = new ConcurrentHashMap<>();
    private final Queue<Runnable> closers = new ConcurrentLinkedQueue<>();

    /** @param direct creates the topics and reads each member back */
    GatewayClients(ExchangeFolder exchange, Options options, boolean hasOneGateway, BenchClients direct) {
        this.hasOneGateway = hasOneGateway;
        this.exchange = exchange;
        this.options = options;
        this.direct = direct;
        this.partitions = options.topics().stream()
                .flatMap(topic -> KafkaClients.partitionsOf(topic).stream())
                .toList();
    }

    private Map<String, Object> settingsOf(Identity identity) {
        Gateway gateway = gateways.computeIfAbsent(hasOneGateway ? 0 : identity.home(), member -> {
            try {
                return new Gateway(GatewayOptions.onLoopback(0, exchange.issue(member, "gateway")));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return new HashMap<>(Map.of("bootstrap.servers", gateway.address(), "client.id", identity.name()));
    }

    @Override
    public void createTopics() throws IOException, InterruptedException {
        direct.createTopics();
    }

    @Override
    public CompletableFuture<BenchPublisher> publisher(
            Identity identity, TopicSpec topic, double partitionBytesPerSecond) {
        Map<String, Object> settings = settingsOf(identity);
        settings.put("key.serializer", ByteArraySerializer.class);
        settings.put("value.serializer", ByteArraySerializer.class);
        // The client library behind the gateway does its own gathering.
        settings.put("linger.ms", 0);
        settings.put("batch.size", BATCH_BYTES);
        settings.put("buffer.memory", Math.max(options.publisherBufferBytes(), 8L * topic.partitions() * BATCH_BYTES));
        settings.put("max.block.ms", 0);
        var publisher = new KafkaPublisher(KafkaSettings.overridden(settings, "TALLY_KAFKA_PRODUCER"), topic);
        closers.add(publisher::close);
        return CompletableFuture.supplyAsync(publisher::awaitMetadata, Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<BenchSubscriber> subscriber(
            Identity identity, int from, int to, BenchSubscriber.Listener listener) {
        var subscriber = new KafkaSubscriber(
                KafkaSettings.consumer(settingsOf(identity)), from, partitions.subList(from, to), listener);
        closers.add(subscriber::close);
        return subscriber.start();
    }

    @Override
    public boolean readBack(int member, long[] ends, BenchSubscriber.Listener listener)
            throws IOException, InterruptedException {
        return direct.readBack(member, ends, new BenchSubscriber.Listener() {
            // Kafka's clients never learn the exchange's publisher, number or chain hash, so the payload's stamp
            // counts.
            @Override
            public void delivered(BenchSubscriber.Delivery held) {
                listener.delivered(new BenchSubscriber.Delivery(
                        held.partition(), held.offset(), null, -1, held.key(), held.value(), null));
            }

            @Override
            public void gap(int partition, long from, long to) {
                listener.gap(partition, from, to);
            }

            @Override
            public void failed(Throwable cause) {
                listener.failed(cause);
            }
        });
    }

    @Override
    public void close() {
        closers.parallelStream().forEach(Runnable::run);
        gateways.values().forEach(Gateway::close);
        direct.close();
    }
}
