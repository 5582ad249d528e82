package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.SimulatedClients;
import org.tallystick.client.model.Start;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.world.World;

/**
 * One seed: lone readers of one name replace each other, or the subscribers of a shared group come and go, and an operator resets them through a gateway. Meanwhile the topic grows, and
 * the faults of a {@link GatewaySimulation} strike. Only {@link SimulatingLoader} may load it.
 */
public final class ReaderSimulation {
    private static final int MAX_SHARERS = 4;

    /** The same with a shared group. */
    public static final class Shared {
        private Shared() {}

        public static long run(long seed, @Nullable Consumer<String> trace) {
            return runIn(new World(seed, trace), true);
        }
    }

    private final GatewaySimulation simulation;
    private final World world;
    private final Dice dice;
    private final ReaderAudit audit;
    private final List<SimulatedReader> readers = new ArrayList<>();
    private final List<SimulatedSharer> sharers = new ArrayList<>();
    private final boolean isShared;
    private int partitionCount = 1;
    private boolean isStormy = true;

    private ReaderSimulation(GatewaySimulation simulation, boolean isShared) {
        this.isShared = isShared;
        this.simulation = simulation;
        this.world = simulation.world;
        this.dice = world.dice();
        this.audit = new ReaderAudit(world);
    }

    /** Returns the run's fingerprint. */
    public static long run(long seed, @Nullable Consumer<String> trace) {
        return runIn(new World(seed, trace), false);
    }

    private static long runIn(World world, boolean isShared) {
        try (var clients = new SimulatedClients()) {
            new ReaderSimulation(new GatewaySimulation(world, clients), isShared).run();
        } finally {
            BlockingThread.endAllIn(world);
        }
        return world.fingerprint();
    }

    private void run() {
        SimulatedExchange exchange = simulation.exchange;
        var topic = new CompletableFuture<Topic>();
        exchange.startAll();
        exchange.createTopic(new CreateTopic(GatewaySimulation.TOPIC, partitionCount), 0, topic::complete);
        exchange.runUntil(topic::isDone);
        simulation.addresses.forEach(simulation::startGateway);
        // The group begins while the topic is empty, so it must get every message, although each reader would start at
        // the end.
        startReader();
        exchange.runUntil(() -> readers.stream().anyMatch(SimulatedReader::hasResumed)
                || sharers.stream().anyMatch(SimulatedSharer::hasStarted));

        var operator = new KafkaLinks(simulation, 0.1);
        List<SimulatedProducer> producers = IntStream.range(0, GatewaySimulation.PARTITIONS)
                .mapToObj(partition -> new SimulatedProducer(simulation, "producer-" + partition, partition))
                .toList();
        inTheStorm(
                200 * World.MILLISECOND,
                () -> producers.get(dice.nextInt(partitionCount)).offerBatch());
        inTheStorm(dice.anyScale(World.SECOND / 2, 5 * World.SECOND), this::startReader);
        inTheStorm(dice.anyScale(World.SECOND / 2, 20 * World.SECOND), () -> reset(operator));
        inTheStorm(dice.anyScale(2 * World.SECOND, 10 * World.SECOND), () -> grow(operator));
        inTheStorm(dice.anyScale(2 * World.SECOND, 10 * World.SECOND), simulation::strike);
        if (isShared) {
            inTheStorm(25 * World.SECOND, this::freezeBeyondALease);
            exchange.runFor(40 * World.SECOND);
        }
        exchange.runFor(dice.nextLong(15 * World.SECOND, 30 * World.SECOND));
        isStormy = false;

        exchange.runUntil(() -> producers.stream().allMatch(SimulatedProducer::isDone));
        keepStartingReaders();
        exchange.runUntil(() -> IntStream.range(0, partitionCount)
                .allMatch(partition ->
                        audit.hasSaved(partition, simulation.logOf(partition).size())));
    }

    /** A random gap could outlast the wait for their saves. */
    private void keepStartingReaders() {
        world.after(20 * World.SECOND, () -> {
            startReader();
            keepStartingReaders();
        });
    }

    private void inTheStorm(long everyMicros, Runnable step) {
        world.repeat(everyMicros, () -> isStormy, step);
    }

    private void startReader() {
        SimulatedGateway process = Objects.requireNonNull(simulation.gatewayAt(dice.oneOf(simulation.addresses)));
        if (!isShared) {
            process.clientThread.execute(() -> readers.add(new SimulatedReader(process, audit, Start.end())));
            return;
        }
        sharers.removeIf(sharer -> !sharer.isRunning());
        if (sharers.size() >= MAX_SHARERS) {
            dice.oneOf(sharers).leave();
        } else if (!process.isFrozen) {
            process.clientThread.execute(() -> sharers.add(new SimulatedSharer(process, audit, sharers)));
        }
    }

    private void freezeBeyondALease() {
        SimulatedGateway process = Objects.requireNonNull(simulation.gatewayAt(dice.oneOf(simulation.addresses)));
        process.isFrozen = true;
        world.after(dice.nextLong(8 * World.SECOND, 20 * World.SECOND), () -> process.isFrozen = false);
    }

    private void reset(KafkaLinks operator) {
        int partition = dice.nextInt(partitionCount);
        long offset = dice.nextLong(audit.handledIn(partition) + 1);
        var part = new OffsetCommitRequestPartition()
                .setPartitionIndex(partition)
                .setCommittedOffset(offset)
                .setCommittedMetadata("reset at " + world.nowMicros());
        var request = new OffsetCommitRequestData()
                .setGroupId(SimulatedReader.GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(GatewaySimulation.TOPIC)
                        .setPartitions(List.of(part))));
        ReaderAudit.Write reset = audit.beforeResetting(partition, offset);
        operator.<OffsetCommitResponseData>askLeader(
                request,
                8,
                KafkaLinks.TIMEOUT_MICROS,
                answer -> {
                    if (answer.topics().getFirst().partitions().getFirst().errorCode() == Errors.NONE.code()) {
                        reset.onConfirmed();
                    }
                },
                () -> {});
    }

    private void grow(KafkaLinks operator) {
        int count = Math.min(partitionCount + 1, GatewaySimulation.PARTITIONS);
        var request = new CreatePartitionsRequestData().setTimeoutMs(5_000);
        request.topics()
                .add(new CreatePartitionsTopic()
                        .setName(GatewaySimulation.TOPIC)
                        .setCount(count)
                        .setAssignments(null));
        operator.<CreatePartitionsResponseData>askLeader(
                request,
                3,
                KafkaLinks.TIMEOUT_MICROS,
                answer -> {
                    Errors outcome = Errors.forCode(answer.results().getFirst().errorCode());
                    assertThat(outcome).as("a growth").isNotEqualTo(Errors.POLICY_VIOLATION);
                    if (outcome == Errors.NONE || outcome == Errors.INVALID_PARTITIONS) {
                        partitionCount = Math.max(partitionCount, count);
                    }
                },
                () -> {});
    }
}
