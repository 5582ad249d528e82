package org.tallystick.bench.broker.kafka;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.Workload;

/** The best settings known for Kafka under a workload. Whatever is not named here has Kafka's default. */
record KafkaSettings(Workload workload, boolean syncs) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int REQUEST_TIMEOUT_MILLIS = 10_000;
    /** Kafka's default limits would hold back the busiest producers, and refuse a value of 1 MiB. */
    private static final int MAX_BATCH_BYTES = 8 * MIB;

    /** Thousands of partitions call for other settings than dozens do. */
    static boolean isWide(long partitions) {
        return partitions > 1_000;
    }

    private boolean isWide() {
        return isWide(workload.streams().stream()
                .mapToLong(StreamSpec::partitionCount)
                .sum());
    }

    /** @param brokersHere how many share this machine */
    List<String> jvmOptions(int brokersHere) {
        var options = new ArrayList<>(List.of(
                "-Xms4g",
                "-Xmx4g",
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseCompactObjectHeaders",
                "-XX:-UsePerfData"));
        options.addAll(isWide() ? List.of("-XX:+UseParallelGC", "-Xmn2500m") : List.of("-XX:+UseG1GC"));
        if (isWide() && brokersHere > 1) {
            options.add("-XX:ActiveProcessorCount=" + Math.max(2, 2 * MachineSize.cores() / (brokersHere + 1)));
        }
        return options;
    }

    Properties broker(KafkaCluster cluster, int member, Path data) {
        var settings = new TreeMap<String, Object>();
        settings.put("process.roles", "broker,controller");
        settings.put("node.id", member);
        settings.put(
                "controller.quorum.voters",
                IntStream.range(0, Workload.MEMBERS)
                        .mapToObj(voter -> voter + "@" + cluster.controllers().get(voter))
                        .collect(Collectors.joining(",")));
        settings.put(
                "listeners",
                "PLAINTEXT://" + cluster.brokers().get(member) + ",CONTROLLER://"
                        + cluster.controllers().get(member));
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put("log.dirs", data.toAbsolutePath());
        settings.put("auto.create.topics.enable", false);
        settings.put("min.insync.replicas", 5);
        settings.put("message.max.bytes", MAX_BATCH_BYTES);
        settings.put("replica.fetch.max.bytes", MAX_BATCH_BYTES);
        settings.put("log.index.size.max.bytes", MIB);
        settings.put("num.replica.fetchers", isWide() && syncs ? 8 : 2);
        settings.put("socket.listen.backlog.size", 4096);
        // Kafka deletes whole segments. With thousands of partitions, several segments each would exceed the open
        // files.
        if (workload.retention() != null && !isWide()) {
            long millis = Math.round(workload.retention() * 1_000);
            settings.put("log.retention.ms", millis);
            settings.put("log.roll.ms", Math.max(1_000, millis / 2));
            settings.put("log.roll.jitter.ms", millis / 8);
            settings.put("log.retention.check.interval.ms", 2_000);
            settings.put("log.segment.delete.delay.ms", 1_000);
            settings.put("log.initial.task.delay.ms", 1_000);
        }
        // Off unless the target is kafka-fsync, because Kafka does not sync by default. Turn it on to compare the two
        // where both sync before they acknowledge. That gain in durability was not measured. It cost a p50 of 4.5 s at
        // 2,000 messages a second. See "With syncs" in journal/running-kafka-beside-it.md.
        if (syncs) {
            settings.put("log.flush.interval.messages", 1);
            settings.put("num.io.threads", 32);
        }
        if (!workload.faults().isEmpty()) {
            // With the defaults, a frozen broker stalls every partition for 9 s. These would only add risk without
            // faults.
            settings.put("broker.session.timeout.ms", 3_000);
            settings.put("broker.heartbeat.interval.ms", 500);
        }
        var properties = new Properties();
        overridden(settings, "TALLY_KAFKA_BROKER")
                .forEach((name, value) -> properties.setProperty(name, value.toString()));
        return properties;
    }

    static Map<String, Object> producer(
            KafkaCluster cluster,
            BenchClients.Identity who,
            boolean isWide,
            boolean syncs,
            int partitions,
            double partitionBytesPerSecond,
            int bufferBytes) {
        Map<String, Object> settings = client(cluster, who);
        // A partition gets one batch in each round trip, so a batch must hold all that even a slow round trip brings.
        int batchBytes = Math.clamp(
                Math.round((isWide && syncs ? 30 : 2) * partitionBytesPerSecond), 32 * KIB, MAX_BATCH_BYTES - KIB);
        settings.put("key.serializer", ByteArraySerializer.class);
        settings.put("value.serializer", ByteArraySerializer.class);
        settings.put("acks", "all");
        settings.put("enable.idempotence", true);
        // Over thousands of partitions it is requests that saturate the brokers, so fewer of them are faster.
        settings.put("linger.ms", isWide ? 80 : 5);
        settings.put("max.in.flight.requests.per.connection", 1);
        settings.put("max.request.size", 4 * MAX_BATCH_BYTES);
        settings.put("batch.size", batchBytes);
        // Kafka sets a whole batch aside for a single message, so there must be room for several per partition.
        settings.put("buffer.memory", Math.max(bufferBytes, 4L * partitions * batchBytes));
        // The runner's rules: never block, and retry what was accepted until it is acknowledged.
        settings.put("max.block.ms", 0);
        settings.put("delivery.timeout.ms", Integer.MAX_VALUE);
        settings.put("metadata.max.idle.ms", Integer.MAX_VALUE);
        // By default it waits 30 s for a frozen leader before it looks for another. Only syncs can make an answer that
        // slow.
        settings.put("request.timeout.ms", isWide && syncs ? 60_000 : REQUEST_TIMEOUT_MILLIS);
        return overridden(settings, "TALLY_KAFKA_PRODUCER");
    }

    static Map<String, Object> consumer(KafkaCluster cluster, BenchClients.Identity who) {
        return consumer(client(cluster, who));
    }

    /** Adds to settings that say where and who. */
    static Map<String, Object> consumer(Map<String, Object> settings) {
        settings.put("key.deserializer", ByteArrayDeserializer.class);
        settings.put("value.deserializer", ByteArrayDeserializer.class);
        settings.put("enable.auto.commit", false);
        settings.put("auto.offset.reset", "none");
        settings.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
        settings.put("max.poll.records", 5_000);
        settings.put("max.partition.fetch.bytes", MAX_BATCH_BYTES);
        return overridden(settings, "TALLY_KAFKA_CONSUMER");
    }

    /** Lets anyone try to do better: the variable holds words of the form {@code name=value}. */
    static Map<String, Object> overridden(Map<String, Object> settings, String variable) {
        for (String word : MachineSize.optionsFrom(variable)) {
            int sign = word.indexOf('=');
            if (sign < 1) {
                throw new IllegalArgumentException(variable + " holds '" + word + "', which is not name=value.");
            }
            settings.put(word.substring(0, sign), word.substring(sign + 1));
        }
        return settings;
    }

    private static Map<String, Object> client(KafkaCluster cluster, BenchClients.Identity who) {
        var settings = new HashMap<String, Object>();
        settings.put("bootstrap.servers", cluster.bootstrap());
        settings.put("client.id", who.name());
        settings.put("metric.reporters", "");
        settings.put("enable.metrics.push", false);

        return settings;
    }
}
