package org.tallystick.bench.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.Workload;

/** Every topic, partition, publisher and subscriber of a run, numbered from 0 across all its streams. */
public final class RunLayout {
    private static final int MAX_NAME_PREFIX = 32;

    private final Workload workload;
    private final List<StreamPlan> streams = new ArrayList<>();
    private final List<TopicSpec> topics = new ArrayList<>();
    private final List<PublisherPlan> publishers = new ArrayList<>();
    private final List<SubscriberPlan> subscribers = new ArrayList<>();
    /** By publisher. Every delivery looks one up, and a plan would be a cache miss. */
    private final byte[] homes;

    private final Map<TopicSpec, Weights> partitionWeights = new HashMap<>();
    /** By partition. */
    private final List<StreamPlan> streamOf = new ArrayList<>();
    /** By partition, then by copy. */
    private final List<List<SubscriberPlan>> readersOf = new ArrayList<>();

    public RunLayout(Workload workload) {
        this.workload = workload;
        for (int index = 0; index < workload.streams().size(); index++) {
            var stream = new StreamPlan(workload, index, partitionCount());
            StreamSpec spec = stream.spec();
            streams.add(stream);
            Weights topicWeights =
                    Weights.shuffledZipf(spec.topics(), spec.skew().topic(), random(Seeds.Use.TOPIC_RANKS, index));
            for (int topic = 0; topic < spec.topics(); topic++) {
                addTopic(stream, topicWeights.probability(topic));
            }
            for (int copy = 0; copy < stream.copies(); copy++) {
                addCopy(stream, copy);
            }
        }
        homes = new byte[publishers.size()];
        publishers.forEach(publisher -> homes[publisher.index()] = (byte) publisher.home());
    }

    private void addTopic(StreamPlan stream, double share) {
        StreamSpec spec = stream.spec();
        int index = topics.size();
        var topic = new TopicSpec(
                topicName(spec.name(), index),
                partitionCount(),
                spec.partitions(),
                workload.retention(),
                share * stream.expectedMessages(),
                workload.scaledClients(spec.publishers()));
        topics.add(topic);
        partitionWeights.put(
                topic,
                Weights.shuffledZipf(
                        spec.partitions(), spec.skew().partition(), random(Seeds.Use.PARTITION_RANKS, index)));
        for (int partition = 0; partition < spec.partitions(); partition++) {
            streamOf.add(stream);
            readersOf.add(new ArrayList<>());
        }
        int count = topic.publishers();
        Weights weights =
                Weights.shuffledZipf(count, spec.skew().publisher(), random(Seeds.Use.PUBLISHER_RANKS, index));
        for (int i = 0; i < count; i++) {
            int home = random(Seeds.Use.PUBLISHER_HOME, publishers.size()).nextInt(Workload.MEMBERS);
            publishers.add(new PublisherPlan(publishers.size(), stream, topic, home, share * weights.probability(i)));
        }
    }

    /** Names end in a random part, because Kafka's maps cope badly with names that differ in one digit only. */
    private String topicName(String stream, int index) {
        String prefix =
                stream.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "-").replaceFirst("^-", "s-");
        return "%s-%d-%08x"
                .formatted(
                        prefix.substring(0, Math.min(prefix.length(), MAX_NAME_PREFIX)),
                        index,
                        random(Seeds.Use.TOPIC_NAME, index).nextInt());
    }

    private void addCopy(StreamPlan stream, int copy) {
        long split = workload.scaledClients(stream.groupOf(copy).split());
        long count = stream.spec().partitionCount();
        for (int part = 0; part < split; part++) {
            // Partition j goes to subscriber floor(j * split / count).
            int from = stream.firstPartition() + (int) Math.ceilDiv(part * count, split);
            int to = stream.firstPartition() + (int) Math.ceilDiv((part + 1) * count, split);
            int home = random(Seeds.Use.SUBSCRIBER_HOME, subscribers.size()).nextInt(Workload.MEMBERS);
            var subscriber = new SubscriberPlan(subscribers.size(), stream, copy, from, to, home);
            subscribers.add(subscriber);
            readersOf.subList(from, to).forEach(readers -> readers.add(subscriber));
        }
    }

    private RandomGenerator random(Seeds.Use use, int index) {
        return Seeds.random(workload.seed(), use, index);
    }

    public Workload workload() {
        return workload;
    }

    public List<StreamPlan> streams() {
        return Collections.unmodifiableList(streams);
    }

    public List<TopicSpec> topics() {
        return Collections.unmodifiableList(topics);
    }

    public List<PublisherPlan> publishers() {
        return Collections.unmodifiableList(publishers);
    }

    public List<SubscriberPlan> subscribers() {
        return Collections.unmodifiableList(subscribers);
    }

    /** The home of a publisher, or -1 if there is none with that number. */
    public int homeOf(int publisher) {
        return publisher >= 0 && publisher < homes.length ? homes[publisher] : -1;
    }

    public int partitionCount() {
        return streamOf.size();
    }

    public StreamPlan streamOf(int partition) {
        return streamOf.get(partition);
    }

    /** The subscribers of a partition, one for each copy. */
    public List<SubscriberPlan> readersOf(int partition) {
        return Collections.unmodifiableList(readersOf.get(partition));
    }

    /** What a publisher sends to the busiest of its partitions, at the peak. */
    public double busiestPartitionBytesPerSecond(PublisherPlan publisher) {
        Weights weights = Objects.requireNonNull(partitionWeights.get(publisher.topic()));
        double share = IntStream.range(0, publisher.topic().partitions())
                .mapToDouble(weights::probability)
                .max()
                .orElseThrow();
        return share * publisher.peakRate() * publisher.stream().spec().meanSizeBytes();
    }

    /** About how many messages a subscriber gets in the whole run, counting each partition as an even share of its topic. */
    public double expectedMessages(SubscriberPlan subscriber) {
        return topics.stream()
                .mapToDouble(topic -> {
                    int from = Math.max(subscriber.from(), topic.firstPartition());
                    int to = Math.min(subscriber.to(), topic.firstPartition() + topic.partitions());
                    return Math.max(0, to - from) * topic.expectedMessages() / topic.partitions();
                })
                .sum();
    }

    /** A fresh pass over one publisher's messages. */
    public Schedule scheduleOf(PublisherPlan publisher) {
        return new Schedule(workload, publisher, Objects.requireNonNull(partitionWeights.get(publisher.topic())));
    }
}
