package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.workload.Workload;

/** Kafka's own producers and consumers, one for each publisher and subscriber. */
final class KafkaClients implements BenchClients {
    private static final int PARTITIONS_PER_REQUEST = 1_000;
    private static final int SETUP_LIMIT_MILLIS = 300_000;
    private static final Duration READ_BACK_PATIENCE = Duration.ofSeconds(60);

    private final KafkaCluster cluster;
    private final Options options;
    private final boolean syncs;
    /** By the runner's number. */
    private final List<TopicPartition> partitions = new ArrayList<>();

    private final Queue<Runnable> closers = new ConcurrentLinkedQueue<>();

    KafkaClients(KafkaCluster cluster, Options options, boolean syncs) {
        this.syncs = syncs;
        this.cluster = cluster;
        this.options = options;
        options.topics().forEach(topic -> partitions.addAll(partitionsOf(topic)));
    }

    static List<TopicPartition> partitionsOf(TopicSpec topic) {
        return IntStream.range(0, topic.partitions())
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .toList();
    }

    @Override
    public void createTopics() throws IOException, InterruptedException {
        try (Admin admin = Admin.create(Map.<String, Object>of(
                "bootstrap.servers", cluster.bootstrap(), "default.api.timeout.ms", SETUP_LIMIT_MILLIS))) {
            while (admin.describeCluster().nodes().get().size() < Workload.MEMBERS) {
                Thread.sleep(100);
            }
            var some = new ArrayList<TopicSpec>();
            for (TopicSpec topic : options.topics()) {
                some.add(topic);
                if (some.stream().mapToInt(TopicSpec::partitions).sum() >= PARTITIONS_PER_REQUEST) {
                    create(admin, some);
                    some.clear();
                }
            }
            create(admin, some);
        } catch (ExecutionException e) {
            throw new IOException("Kafka could not create the topics: " + e.getCause(), e);
        }
    }

    /** Returns once every partition's leader answers for it. */
    private static void create(Admin admin, List<TopicSpec> topics) throws ExecutionException, InterruptedException {
        admin.createTopics(topics.stream()
                        .map(topic -> new NewTopic(topic.name(), topic.partitions(), (short) Workload.MEMBERS))
                        .toList())
                .all()
                .get();
        var ends = new HashMap<TopicPartition, OffsetSpec>();
        topics.forEach(topic -> partitionsOf(topic).forEach(partition -> ends.put(partition, OffsetSpec.latest())));
        Instant deadline = Instant.now().plusMillis(SETUP_LIMIT_MILLIS);
        while (true) {
            try {
                admin.listOffsets(ends).all().get();
                return;
            } catch (ExecutionException notKnownEverywhereYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw notKnownEverywhereYet;
                }
                Thread.sleep(200);
            }
        }
    }

    @Override
    public CompletableFuture<BenchPublisher> publisher(
            Identity identity, TopicSpec topic, double partitionBytesPerSecond) {
        var publisher = new KafkaPublisher(
                KafkaSettings.producer(
                        cluster,
                        identity,
                        KafkaSettings.isWide(partitions.size()),
                        syncs,
                        topic.partitions(),
                        partitionBytesPerSecond,
                        options.publisherBufferBytes()),
                topic);
        closers.add(publisher::close);
        return CompletableFuture.supplyAsync(publisher::awaitMetadata, Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<BenchSubscriber> subscriber(
            Identity identity, int from, int to, BenchSubscriber.Listener listener) {
        var subscriber = new KafkaSubscriber(
                KafkaSettings.consumer(cluster, identity), from, partitions.subList(from, to), listener);
        closers.add(subscriber::close);
        return subscriber.start();
    }

    /** Kafka serves a consumer from each partition's leader, so this reads the leaders' copies whoever is named. */
    @Override
    public boolean readBack(int member, long[] ends, BenchSubscriber.Listener listener) throws InterruptedException {
        var reader = new KafkaSubscriber(
                KafkaSettings.consumer(cluster, new Identity("read-back-" + member, member)), 0, partitions, listener);
        reader.start();
        try {
            long leastMissing = Long.MAX_VALUE;
            Instant deadline = Instant.now().plus(READ_BACK_PATIENCE);
            while (leastMissing > 0 && Instant.now().isBefore(deadline)) {
                Thread.sleep(50);
                long missing = reader.missingBefore(ends);
                if (missing < leastMissing) {
                    leastMissing = missing;
                    deadline = Instant.now().plus(READ_BACK_PATIENCE);
                }
            }
            return leastMissing == 0;
        } finally {
            reader.close();
        }
    }

    @Override
    public void close() {
        closers.parallelStream().forEach(Runnable::run);
    }
}
