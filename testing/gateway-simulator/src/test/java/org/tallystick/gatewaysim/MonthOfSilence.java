package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.SimulatedClients;
import org.tallystick.ledger.roster.Address;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.world.World;

/** A key is written to a compacted topic and to an ordinary one, and over 31 days pass. Only {@link SimulatingLoader} may load it. */
public final class MonthOfSilence {
    private final GatewaySimulation simulation;
    private final SimulatedExchange exchange;
    private final Address address;

    private MonthOfSilence(GatewaySimulation simulation) {
        this.simulation = simulation;
        this.exchange = simulation.exchange;
        this.address = simulation.addresses.getFirst();
    }

    public static long run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        try (var clients = new SimulatedClients()) {
            new MonthOfSilence(new GatewaySimulation(world, clients)).run();
        }
        return world.fingerprint();
    }

    private void run() {
        exchange.startAll();
        simulation.startGateway(address);
        exchange.runFor(10 * World.SECOND);
        List.of("compact", "delete").forEach(this::createAndWrite);
        gateway().kill();
        exchange.runFor(70 * World.SECOND);

        // An outage ages no record, so the nodes are only paused between checkpoints. Their monotonic clocks may be 5%
        // slow, and a leader allows for that.
        long gapMicros = TimeUnit.DAYS.toMicros(30) / 64;
        while (simulation.world.nowMicros() < TimeUnit.DAYS.toMicros(35)) {
            exchange.machines().forEach(machine -> machine.setPaused(true));
            exchange.runFor(gapMicros);
            exchange.machines().forEach(machine -> machine.setPaused(false));
            exchange.runFor(20 * World.SECOND);
        }
        simulation.startGateway(address);
        exchange.runUntilExpired(
                exchange.context().checker().placedTopic("delete").orElseThrow());
        exchange.runFor(60 * World.SECOND);

        assertThat(fetchFrom("delete").errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(((MemoryRecords) fetchFrom("compact").records()).records())
                .map(record -> Utils.utf8(record.key()))
                .containsExactly("old");
    }

    /** The topic is named after its policy. */
    private void createAndWrite(String policy) {
        var topic = new CreatableTopic().setName(policy).setNumPartitions(1);
        topic.configs().add(new CreatableTopicConfig().setName("cleanup.policy").setValue(policy));
        var create = new CreateTopicsRequestData();
        create.topics().add(topic);
        ask(create, 7);
        var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(Utils.utf8("old"), new byte[1]));
        ask(SimulatedProducer.requestFor(policy, 0, records), 9);
    }

    private FetchResponseData.PartitionData fetchFrom(String topic) {
        return ((FetchResponseData) ask(SimulatedConsumer.fetchOf(topic, 0, 0), 12))
                .responses()
                .getFirst()
                .partitions()
                .getFirst();
    }

    private ApiMessage ask(ApiMessage request, int version) {
        CompletableFuture<ApiMessage> answer =
                new KafkaLink(gateway()).ask(request, version, SimulatedExchange.PATIENCE_MICROS);
        exchange.runUntil(answer::isDone);
        return answer.join();
    }

    private SimulatedGateway gateway() {
        return Objects.requireNonNull(simulation.gatewayAt(address));
    }
}
