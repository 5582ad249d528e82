package org.tallystick.acceptance.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.tallystick.acceptance.promises.AccusedMembers;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.receipt.ReceiptVerifier;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.faults.control.Fault;

/** Kafka clients in bad {@link GatewayFaults}, while their gateway is killed again and again. {@code tools/storm} runs it. */
public final class GatewayStorm {
    private static final int PARTITIONS = 6;
    private static final int ROUNDS = 10;
    private static final int RECEIPTS_PER_PARTITION = 40;
    private static final int BULK_RECORDS = 9_000;
    private static final String GROUP = "billing";

    private final GatewayRig gatewayRig;
    private final long seed;
    private final String topic;
    private final KafkaHistory kafkaHistory = new KafkaHistory(PARTITIONS);
    private volatile boolean isCalm;
    private volatile boolean isOver;

    private GatewayStorm(GatewayRig gatewayRig, long seed) {
        this.gatewayRig = gatewayRig;
        this.seed = seed;
        this.topic = gatewayRig.topic(PARTITIONS);
    }

    /** Takes an empty folder and a seed. */
    public static void main(String[] args) throws Exception {
        try (var gatewayRig = new GatewayRig(Path.of(args[0]))) {
            System.out.println(new GatewayStorm(gatewayRig, Long.parseLong(args[1])).run());
        }
    }

    static void note(String event) {
        System.out.println(Instant.now() + " " + event);
    }

    private String run() throws Exception {
        var gatewayFaults = new GatewayFaults(gatewayRig.exchange, seed);
        List<Future<Integer>> producers = List.of(
                fork(() -> produce("eager", Integer.MAX_VALUE, "linger.ms=0", "batch.size=2000")),
                fork(() -> produce("packed", Integer.MAX_VALUE, "linger.ms=40", "compression.type=zstd")),
                fork(() -> produce("plain", Integer.MAX_VALUE, "compression.type=none")),
                fork(this::produceInBulk),
                // A producer's first batch in a partition takes another path, so these are kept short.
                fork(() -> produce("brief", 40, "linger.ms=0")),
                fork(() -> produce("short", 400, "compression.type=lz4")));
        List<Future<Integer>> readers = List.of(fork(this::consume), fork(this::consume), fork(this::lookUpCommits));
        Future<Integer> kills = fork(this::killGateways);
        gatewayFaults.blow(ROUNDS, this::awaitProgress);
        isCalm = true;
        note("calm, after " + kills.get() + " kills, with " + kafkaHistory.acknowledged.size() + " acknowledged");
        int producerCount = 0;
        for (Future<Integer> producer : producers) {
            producerCount += producer.get(GatewayRig.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
        GatewayRig.until("the group had committed everything", () -> {
            LockSupport.parkNanos(50_000_000);
            return IntStream.range(0, PARTITIONS)
                                    .mapToLong(kafkaHistory.confirmed::get)
                                    .sum()
                            >= kafkaHistory.sent.get()
                    || !kafkaHistory.wrongs.isEmpty();
        });
        isOver = true;
        for (Future<Integer> reader : readers) {
            reader.get(GatewayRig.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }

        // The last commits must outlive every process.
        gatewayRig.exchange.begin(Fault.CRASH, 0, 1, 2, 3, 4, 5, 6).end();
        gatewayRig.killAndRestartGateway();
        gatewayRig.exchange.awaitCurrent();
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            lookUpCommits(admin);
        }
        for (int member = 0; member < 7; member++) {
            if (!gatewayFaults.liars.contains(member)) {
                kafkaHistory.judge(logAt(member));
            }
        }
        gatewayRig.exchange.begin(Fault.TAMPER, gatewayFaults.liars, 0);
        int receipts = verifyReceipts();
        int cases = AccusedMembers.requireOnly(
                gatewayFaults.liars.stream()
                        .map(gatewayRig.exchange.roster()::memberName)
                        .toList(),
                gatewayRig.exchange);
        return ("Held, seed %d: %s records (%d at unknown offsets) from %d producers, %s commits, %s resumptions, %s look-ups, %d receipts,"
                        + " %d gateways killed, liars %s, %d files of evidence, faults %s")
                .formatted(
                        seed,
                        kafkaHistory.sent,
                        kafkaHistory.acknowledged.values().stream()
                                .filter(place -> place.offset() < 0)
                                .count(),
                        producerCount,
                        kafkaHistory.commits,
                        kafkaHistory.resumptions,
                        kafkaHistory.lookups,
                        receipts,
                        kills.get() + 1,
                        gatewayFaults.liars,
                        cases,
                        gatewayFaults.fired);
    }

    private void awaitProgress() {
        long acknowledged = kafkaHistory.acknowledged.size() + 200L;
        long commits = kafkaHistory.commits.get() + 4;
        GatewayRig.until("records were acknowledged and committed again", () -> {
            LockSupport.parkNanos(20_000_000);
            return isCalm
                    || (kafkaHistory.acknowledged.size() >= acknowledged && kafkaHistory.commits.get() >= commits);
        });
    }

    private int killGateways() throws InterruptedException {
        var random = new Random(seed);
        int kills = 0;
        for (; !isCalm; kills++) {
            // Mostly amid traffic, and sometimes while the clients are still coming back.
            if (random.nextInt(4) > 0) {
                awaitProgress();
            }
            Thread.sleep(random.nextInt(100, 2_500));
            note("kill the gateway; acknowledged " + kafkaHistory.acknowledged.size() + ", commits "
                    + kafkaHistory.commits);
            gatewayRig.killAndRestartGateway();
        }
        return kills;
    }

    /** Runs one idempotent producer after another, each for this many records. Returns how many there were. */
    private int produce(String name, int lifetime, String... settings) throws InterruptedException {
        var random = new Random(seed + name.hashCode());
        var room = new Semaphore(3_000);
        int count = 0;
        for (long number = 0; !isCalm; count++) {
            try (var producer = patientProducer(settings)) {
                for (int sent = 0; sent < lifetime && !isCalm; sent++) {
                    String value = name + " " + number++ + " "
                            + "x".repeat(random.nextInt(random.nextInt(200) == 0 ? 100_000 : 400));
                    send(producer, random.nextInt(PARTITIONS), value, room);
                    Thread.sleep(random.nextInt(8));
                }
            }
        }
        return count;
    }

    /** Each batch needs several slices, so a gateway can die with a part of it logged. */
    private int produceInBulk() throws InterruptedException {
        var random = new Random(seed);
        var room = new Semaphore(BULK_RECORDS);
        try (var producer = patientProducer("batch.size=1000000", "linger.ms=60000")) {
            for (long number = 0; !isCalm; ) {
                int partition = random.nextInt(PARTITIONS);
                for (int n = 0; n < BULK_RECORDS; n++) {
                    send(producer, partition, KafkaHistory.BULK + " " + number++, room);
                }
                producer.flush();
                Thread.sleep(random.nextInt(4_000));
            }
        }
        return 1;
    }

    private KafkaProducer<String, String> patientProducer(String... settings) {
        var all = new ArrayList<>(List.of(settings));
        all.addAll(List.of("enable.idempotence=true", "delivery.timeout.ms=600000", "max.block.ms=600000"));
        return gatewayRig.producer(all.toArray(String[]::new));
    }

    private void send(KafkaProducer<String, String> producer, int partition, String value, Semaphore room)
            throws InterruptedException {
        room.acquire();
        kafkaHistory.sent.incrementAndGet();
        producer.send(new ProducerRecord<>(topic, partition, null, value), (at, error) -> {
            if (error == null) {
                kafkaHistory.acknowledged.put(value, new KafkaHistory.Place(at.partition(), at.offset()));
            } else {
                kafkaHistory.wrong("a record was refused: " + error);
            }
            room.release();
        });
    }

    private int consume() {
        try (var consumer = gatewayRig.consumer(
                "group.id=" + GROUP,
                "enable.auto.commit=false",
                "auto.offset.reset=earliest",
                "max.poll.records=1500")) {
            var member = new CommittingConsumer(consumer, kafkaHistory);
            consumer.subscribe(List.of(topic), member);
            member.run(() -> isOver);
        }
        return 0;
    }

    private int lookUpCommits() throws InterruptedException {
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            while (!isOver) {
                try {
                    lookUpCommits(admin);
                } catch (ExecutionException unanswered) {
                    note("no answer about commits: " + unanswered.getCause());
                }
                Thread.sleep(100);
            }
        }
        return 0;
    }

    private void lookUpCommits(Admin admin) throws InterruptedException, ExecutionException {
        long[] floors = IntStream.range(0, PARTITIONS)
                .mapToLong(kafkaHistory.confirmed::get)
                .toArray();
        Map<TopicPartition, OffsetAndMetadata> answer = admin.listConsumerGroupOffsets(GROUP)
                .partitionsToOffsetAndMetadata()
                .get();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            OffsetAndMetadata found = answer.get(new TopicPartition(topic, partition));
            kafkaHistory.toldCommitted(partition, found == null ? 0 : found.offset(), floors[partition], "a look-up");
        }
        kafkaHistory.lookups.incrementAndGet();
    }

    /** What this member alone holds. It reads on for a while, so that a surplus would show. */
    private List<List<String>> logAt(int member) {
        List<List<String>> log = IntStream.range(0, PARTITIONS)
                .<List<String>>mapToObj(_ -> new ArrayList<>())
                .toList();
        try (var client = TallyClient.connect(
                        gatewayRig.profile,
                        ClientOptions.DEFAULT.withOnlyMember(member).withRequestTimeout(GatewayRig.PATIENCE));
                var subscriber = client.newSubscriber()) {
            subscriber.subscribe(topic, Start.beginning()).join();
            GatewayRig.until("member " + member + " had served its log", () -> {
                var messages = subscriber.poll(Duration.ofMillis(500));
                messages.forEach(message -> log.get(message.partition()).add(message.text()));
                return messages.isEmpty()
                        && log.stream().mapToLong(List::size).sum() >= kafkaHistory.acknowledged.size();
            });
        }
        return log;
    }

    /** Fetches receipts through the gateway, for the checker's own verifier. */
    private int verifyReceipts() throws Exception {
        var verifier = new ReceiptVerifier(gatewayRig.exchange.folder().rosterFile());
        var random = new Random(seed);
        int verified = 0;
        try (var consumer = new KafkaConsumer<>(
                gatewayRig.settings("max.poll.records=1"), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            for (int n = 0; n < PARTITIONS * RECEIPTS_PER_PARTITION; n++) {
                int partition = n / RECEIPTS_PER_PARTITION;
                var twin = new TopicPartition("__receipts." + topic, partition);
                long offset = random.nextLong(kafkaHistory.confirmed.get(partition));
                consumer.assign(List.of(twin));
                consumer.seek(twin, offset);
                var proven = verifier.verify(
                        consumer.poll(GatewayRig.PATIENCE).iterator().next().value());
                String value = kafkaHistory.consumed.getOrDefault(new KafkaHistory.Place(partition, offset), "");
                assertThat(proven.offset()).isEqualTo(offset);
                assertThat(proven.content()).isEqualTo(Fingerprint.ofContent(null, value.getBytes(UTF_8)));
                verified++;
            }
        }
        return verified;
    }

    private Future<Integer> fork(Callable<Integer> work) {
        var task = new FutureTask<>(() -> {
            try {
                return work.call();
            } catch (RuntimeException | AssertionError e) {
                kafkaHistory.wrong("a client gave up: " + e);
                throw e;
            }
        });
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
