package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.machine.MemberProcess;

/** The brokers on this machine. A crash is SIGKILL alone, so Kafka keeps what it had not synced: that favours Kafka. */
final class KafkaNodes implements BenchNodes {
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final int DESCRIBE_LIMIT_MILLIS = 2_000;

    private final Map<Integer, KafkaBrokerProcess> brokers = new ConcurrentHashMap<>();
    private final Map<Integer, Long> fired = new ConcurrentHashMap<>();
    private final KafkaCluster cluster;
    private final Path data;
    private @Nullable Admin admin;

    private KafkaNodes(KafkaCluster cluster, Path data) {
        this.cluster = cluster;
        this.data = data;
    }

    static KafkaNodes start(KafkaCluster cluster, KafkaSettings settings, List<Integer> members, Path data, Path logs)
            throws IOException, InterruptedException {
        Files.createDirectories(logs);
        String classpath = BrokerJars.classpath(Files.createDirectories(data));
        var nodes = new KafkaNodes(cluster, data);
        try {
            for (int member : members) {
                // Kept beside the logs, so that a reader of the report can see how Kafka was tuned.
                Path file = logs.resolve("kafka-" + member + ".properties");
                try (Writer out = Files.newBufferedWriter(file)) {
                    settings.broker(cluster, member, nodes.dataFolder(member)).store(out, null);
                }
                var command = new ArrayList<String>();
                command.add(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString());
                command.addAll(settings.jvmOptions(members.size()));
                command.addAll(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS"));
                command.addAll(List.of(
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-Dorg.slf4j.simpleLogger.showDateTime=true"));
                Path counters = data.resolve("kafka-" + member + ".counters");
                command.addAll(List.of("-cp", classpath, BrokerMain.class.getName()));
                command.addAll(List.of(file.toString(), cluster.id(), counters.toString()));
                var kafkaBrokerProcess =
                        new KafkaBrokerProcess(command, logs.resolve("kafka-" + member + ".log"), counters);
                nodes.brokers.put(member, kafkaBrokerProcess);
                kafkaBrokerProcess.start();
            }
        } catch (IOException | RuntimeException e) {
            nodes.close();
            throw e;
        }
        return nodes;
    }

    @Override
    public void awaitReady() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(START_LIMIT);
        for (KafkaBrokerProcess kafkaBrokerProcess : brokers.values()) {
            while (!kafkaBrokerProcess.isRunning()) {
                Optional<String> exit = unexpectedExit();
                if (exit.isPresent() || Instant.now().isAfter(deadline)) {
                    throw new IOException(
                            exit.orElse("A Kafka broker did not start in time. See " + kafkaBrokerProcess.log + "."));
                }
                Thread.sleep(100);
            }
        }
    }

    @Override
    public void begin(FaultSpec fault) {
        for (MemberProcess process : processesOf(fault)) {
            boolean tookEffect = fault.action() == Fault.PAUSE ? process.beginPause() : process.beginOutage();
            fired.merge(fault.index(), tookEffect ? 1L : 0L, Long::sum);
        }
    }

    @Override
    public void end(FaultSpec fault) {
        for (MemberProcess process : processesOf(fault)) {
            if (fault.action() == Fault.PAUSE) {
                process.endPause();
            } else {
                process.endOutage();
            }
        }
    }

    private List<MemberProcess> processesOf(FaultSpec fault) {
        return fault.members().stream()
                .filter(brokers::containsKey)
                .map(member -> broker(member).faults)
                .toList();
    }

    @Override
    public long fired(FaultSpec fault) {
        return fired.getOrDefault(fault.index(), 0L);
    }

    @Override
    public OptionalLong pid(int member) {
        return broker(member).process().stream().mapToLong(Process::pid).findAny();
    }

    @Override
    public Path dataFolder(int member) {
        return data.resolve("kafka-" + member);
    }

    @Override
    public Counters counters(int member) {
        return broker(member).counters();
    }

    @Override
    public int[] leaders(List<TopicSpec> topics) throws InterruptedException {
        int[] leaders = new int[topics.stream().mapToInt(TopicSpec::partitions).sum()];
        Arrays.fill(leaders, -1);
        var answers = admin().describeTopics(
                        topics.stream().map(TopicSpec::name).toList(),
                        new DescribeTopicsOptions().timeoutMs(DESCRIBE_LIMIT_MILLIS))
                .topicNameValues();
        try {
            for (TopicSpec topic : topics) {
                TopicDescription description =
                        Objects.requireNonNull(answers.get(topic.name())).get();
                for (TopicPartitionInfo info : description.partitions()) {
                    leaders[topic.firstPartition() + info.partition()] =
                            info.leader() == null ? -1 : info.leader().id();
                }
            }
        } catch (ExecutionException unanswered) {
            // The question went to a frozen broker. The rest stay unknown.
        }
        return leaders;
    }

    private synchronized Admin admin() {
        if (admin == null) {
            admin = Admin.create(Map.<String, Object>of("bootstrap.servers", cluster.bootstrap()));
        }
        return admin;
    }

    @Override
    public Optional<String> unexpectedExit() {
        return brokers.values().stream()
                .flatMap(kafkaBrokerProcess -> kafkaBrokerProcess
                        .unexpectedExit()
                        .map(status -> "A Kafka broker ended by itself with status " + status + ". See "
                                + kafkaBrokerProcess.log + ".")
                        .stream())
                .findFirst();
    }

    @Override
    public synchronized void close() {
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
        brokers.values().forEach(kafkaBrokerProcess -> kafkaBrokerProcess.faults.close());
    }

    private KafkaBrokerProcess broker(int member) {
        return Objects.requireNonNull(brokers.get(member), "that member does not run on this machine");
    }
}
