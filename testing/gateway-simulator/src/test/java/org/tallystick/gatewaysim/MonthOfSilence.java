package org.tallystick.gatewaysim;

import org.apache.kafka.common.protocol.Errors;
import org.tallystick.client.SimulatedClients;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.world.World;
import org.apache.kafka.common.record.internal.MemoryRecords;
import static org.assertj.core.api.Assertions.assertThat;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.jspecify.annotations.Nullable;
import org.apache.kafka.common.message.FetchResponseData;
import org.tallystick.ledger.roster.Address;
import org.apache.kafka.common.utils.Utils;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;

/** A key is written to a compacted topic and to an ordinary one, and 31 days pass. Only {@link SimulatingLoader} may load it. */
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
        exchange.cutPowerEverywhere();

        exchange.runFor(TimeUnit.DAYS.toMicros(31));
        exchange.startAll();
        simulation.startGateway(address);
        exchange.runUntilExpired(exchange.context().checker().placedTopic("delete").orElseThrow());
        exchange.runFor(60 * World.SECOND);

        assertThat(fetchFrom("delete").errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(((MemoryRecords) fetchFrom("compact").records()).records()).map(record -> Utils.utf8(record.key())).containsExactly("old");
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
        return ((FetchResponseData) ask(SimulatedConsumer.fetchOf(topic, 0, 0), 12)).responses().getFirst().partitions().getFirst();
    }

    private ApiMessage ask(ApiMessage request, int version) {
        CompletableFuture<ApiMessage> answer = new KafkaLink(gateway()).ask(request, version, SimulatedExchange.PATIENCE_MICROS);
        exchange.runUntil(answer::isDone);
        return answer.join();
    }

    private SimulatedGateway gateway() {
        return Objects.requireNonNull(simulation.gatewayAt(address));
    }
}
