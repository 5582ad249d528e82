package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.SimulatedClients;
import org.tallystick.faults.lies.Dice;
import org.tallystick.simulator.StagedRecoveries.Backups;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.World;

/**
 * One seed: the members go back to their backups a few times, in a storm of the gateways. Consumers keep nothing but a bare offset, in
 * memory or as a commit. No offset may ever show two values, and each consumer must get all that the log holds in the end.
 */
public final class LossSimulation {
    private static final String TOPIC = GatewaySimulation.TOPIC;

    private final GatewaySimulation simulation;
    private final World world;
    private final Dice dice;
    private final List<Map<Long, String>> valuesByOffset = IntStream.range(0, GatewaySimulation.PARTITIONS)
            .<Map<Long, String>>mapToObj(_ -> new HashMap<>())
            .toList();
    private boolean isStormy = true;
    private boolean isPublishing = true;
    private int published;

    private LossSimulation(GatewaySimulation simulation) {
        this.simulation = simulation;
        this.world = simulation.world;
        this.dice = world.dice();
    }

    /** Returns the run's fingerprint. */
    public static long run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        try (var clients = new SimulatedClients()) {
            new LossSimulation(new GatewaySimulation(world, clients)).run();
        }
        return world.fingerprint();
    }

    private void run() {
        simulation.startWithTheTopic();
        List<Reader> readers = IntStream.range(0, 2 * GatewaySimulation.PARTITIONS)
                .mapToObj(Reader::new)
                .toList();
        world.repeat(World.SECOND, () -> true, simulation::restartGatewaysThatHaveStopped);
        var producer = new KafkaLinks(simulation, 0.1);
        world.repeat(dice.anyScale(100 * World.MILLISECOND, World.SECOND), () -> isPublishing, () -> publish(producer));
        world.repeat(dice.anyScale(3 * World.SECOND, 20 * World.SECOND), () -> isStormy, simulation::strikeAGateway);
        for (int recoveries = dice.nextInt(1, 4); recoveries > 0; recoveries--) {
            simulation.exchange.runFor(dice.anyScale(2 * World.SECOND, 15 * World.SECOND));
            Backups backups = simulation.backUp();
            simulation.exchange.runFor(dice.chance(0.2) ? 0 : dice.anyScale(World.SECOND, 15 * World.SECOND));
            simulation.recoverFrom(backups);
        }
        isStormy = false;
        simulation.exchange.runFor(dice.anyScale(World.SECOND, 30 * World.SECOND));
        isPublishing = false;
        simulation.exchange.runFor(2 * KafkaLinks.TIMEOUT_MICROS);
        simulation.exchange.await(
                Invariant.PROGRESS,
                () -> readers.stream()
                        .flatMap(reader -> reader.missed().stream())
                        .findFirst());
    }

    private void publish(KafkaLinks producer) {
        int partition = dice.nextInt(GatewaySimulation.PARTITIONS);
        String value = "record " + published++;
        var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, Utils.utf8(value)));
        producer.<ProduceResponseData>askLeader(
                SimulatedProducer.requestFor(TOPIC, partition, records),
                9,
                KafkaLinks.TIMEOUT_MICROS,
                answer -> {
                    var part = answer.responses()
                            .iterator()
                            .next()
                            .partitionResponses()
                            .getFirst();
                    if (part.errorCode() != 0) {
                        producer.onError();
                    } else if (part.baseOffset() >= 0) {
                        onShown(partition, part.baseOffset(), value);
                    }
                },
                () -> {});
    }

    private void onShown(int partition, long offset, String value) {
        assertThat(valuesByOffset.get(partition).computeIfAbsent(offset, _ -> value))
                .as("offset %d of partition %d", offset, partition)
                .isEqualTo(value);
    }

    /** It assigns itself one partition. Half of them commit, and now and then start again from their group's offset. */
    private final class Reader {
        private static final long UNKNOWN = -1;

        private final KafkaLinks links = new KafkaLinks(simulation, 0.1);
        private final Set<String> received = new HashSet<>();
        private final String group;
        private final int partition;
        private final boolean commits;
        private long position;
        private long awayUntilMicros;
        private boolean isAsking;

        Reader(int number) {
            this.group = "reader-" + number;
            this.partition = number / 2;
            this.commits = number % 2 == 1;
            world.repeat(150 * World.MILLISECOND, () -> true, this::step);
        }

        Optional<String> missed() {
            var missed = new ArrayList<>(simulation.logOf(partition));
            missed.removeAll(received);
            return missed.isEmpty() ? Optional.empty() : Optional.of(group + " at " + position + " lacks " + missed);
        }

        private void step() {
            if (isAsking || world.nowMicros() < awayUntilMicros) {
                return;
            }
            if (isStormy && dice.chance(0.01)) {
                awayUntilMicros = world.nowMicros() + dice.anyScale(World.SECOND, 30 * World.SECOND);
                position = commits ? UNKNOWN : position;
                return;
            }
            isAsking = true;
            if (position == UNKNOWN) {
                resume();
            } else if (commits && dice.chance(0.2)) {
                commit();
            } else {
                fetch();
            }
        }

        private boolean isAnswered(short code) {
            if (code != 0) {
                assertThat(Errors.forCode(code).exception())
                        .as("the answer to %s at %d", group, position)
                        .isInstanceOf(RetriableException.class);
                assertThat(Errors.forCode(code)).isNotEqualTo(Errors.CORRUPT_MESSAGE);
                links.onError();
            }
            return code == 0;
        }

        private void resume() {
            links.<OffsetFetchResponseData>askLeader(
                    SimulatedConsumer.offsetFetchOf(group, partition),
                    5,
                    KafkaLinks.TIMEOUT_MICROS,
                    answer -> {
                        if (isAnswered(answer.errorCode())) {
                            position = Math.max(
                                    0,
                                    answer.topics()
                                            .getFirst()
                                            .partitions()
                                            .getFirst()
                                            .committedOffset());
                        }
                    },
                    () -> isAsking = false);
        }

        private void commit() {
            links.<OffsetCommitResponseData>askLeader(
                    SimulatedConsumer.commitOf(group, partition, position),
                    8,
                    KafkaLinks.TIMEOUT_MICROS,
                    answer -> isAnswered(
                            answer.topics().getFirst().partitions().getFirst().errorCode()),
                    () -> isAsking = false);
        }

        private void fetch() {
            links.<FetchResponseData>askLeader(
                    SimulatedConsumer.fetchOf(TOPIC, partition, position),
                    12,
                    KafkaLinks.TIMEOUT_MICROS,
                    answer -> {
                        var part = answer.responses().getFirst().partitions().getFirst();
                        if (isAnswered(part.errorCode())) {
                            for (var record : ((MemoryRecords) part.records()).records()) {
                                assertThat(record.offset()).isGreaterThanOrEqualTo(position);
                                String value = Utils.utf8(Objects.requireNonNull(record.value()));
                                onShown(partition, record.offset(), value);
                                received.add(value);
                                position = record.offset() + 1;
                            }
                        }
                    },
                    () -> isAsking = false);
        }
    }
}
