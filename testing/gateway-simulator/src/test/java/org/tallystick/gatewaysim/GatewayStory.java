package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.extension.ExtendWith;
import org.tallystick.client.SimulatedClients;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.world.World;

/** For tests that each take a holder and its standby through chosen events, in simulated time. */
@ExtendWith(InTheSimulator.class)
abstract class GatewayStory implements AutoCloseable {
    static final String TOPIC = GatewaySimulation.TOPIC;

    final GatewaySimulation simulation = new GatewaySimulation(new World(1, null), new SimulatedClients());
    final SimulatedExchange exchange = simulation.exchange;

    /** The first that is started takes the claim. */
    SimulatedGateway startGateway(int number) {
        return startGateway(number, Duration.ZERO);
    }

    SimulatedGateway startGateway(int number, Duration clockError) {
        exchange.startAll();
        Address address = simulation.addresses.get(number);
        simulation.startGateway(address);
        SimulatedGateway gateway = Objects.requireNonNull(simulation.gatewayAt(address));
        gateway.dateErrorMillis = clockError.toMillis();
        pass(Duration.ofSeconds(10));
        return gateway;
    }

    void pass(Duration time) {
        exchange.runFor(time.toMillis() * World.MILLISECOND);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    <T extends ApiMessage> T await(CompletableFuture<ApiMessage> answer) {
        exchange.runUntil(answer::isDone);
        return (T) answer.join();
    }

    /** Makes a call of the library in that process. */
    static <T> CompletableFuture<T> begin(SimulatedGateway process, Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, process.clientThread).thenCompose(begun -> begun);
    }

    <T> T in(SimulatedGateway process, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = begin(process, call);
        exchange.runUntil(result::isDone);
        return result.join();
    }

    static CompletableFuture<ApiMessage> ask(SimulatedGateway gateway, ApiMessage request, int version) {
        return new KafkaLink(gateway).ask(request, version, 60 * World.SECOND);
    }

    void createTopic(SimulatedGateway gateway, int partitions, Duration retention) {
        assertThat(create(gateway, TOPIC, partitions, Map.of("retention.ms", Long.toString(retention.toMillis()))))
                .isEqualTo(Errors.NONE);
    }

    Errors create(SimulatedGateway gateway, String name, int partitions, Map<String, String> settings) {
        var topic = new CreatableTopic().setName(name).setNumPartitions(partitions);
        settings.forEach((key, value) ->
                topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
        var request = new CreateTopicsRequestData();
        request.topics().add(topic);
        CreateTopicsResponseData answer = await(ask(gateway, request, 7));
        return Errors.forCode(answer.topics().find(name).errorCode());
    }

    void grow(SimulatedGateway gateway, int partitions) {
        var request = new CreatePartitionsRequestData().setTimeoutMs(30_000);
        request.topics()
                .add(new CreatePartitionsTopic()
                        .setName(TOPIC)
                        .setCount(partitions)
                        .setAssignments(null));
        CreatePartitionsResponseData answer = await(ask(gateway, request, 3));
        assertThat(answer.results().getFirst().errorCode()).isZero();
    }

    void publishTo(SimulatedGateway gateway, int partition) {
        var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[1]));
        assertThat(produce(gateway, SimulatedProducer.requestFor(TOPIC, partition, records)))
                .isEqualTo(Errors.NONE);
    }

    static CompletableFuture<ApiMessage> askAboutTheTopic(SimulatedGateway gateway) {
        return ask(
                gateway, new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC))), 12);
    }

    long newProducer(SimulatedGateway gateway) {
        InitProducerIdResponseData answer =
                await(ask(gateway, new InitProducerIdRequestData().setTransactionalId(null), 4));
        return answer.producerId();
    }

    static ProduceRequestData batch(long producer, int epoch, int sequence, String value) {
        return SimulatedProducer.requestFor(
                TOPIC,
                0,
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producer, (short) epoch, sequence, new SimpleRecord(1, Utils.utf8(value))));
    }

    static ProduceRequestData plainBatch(String value) {
        return SimulatedProducer.requestFor(
                TOPIC, 0, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, Utils.utf8(value))));
    }

    /** Like librdkafka, it tries again for as long as it is told to. It gives up after 40 tries. */
    Errors produce(SimulatedGateway gateway, ProduceRequestData batch) {
        return produce(gateway, ClientSoftware.LIBRDKAFKA, batch);
    }

    Errors produce(SimulatedGateway gateway, ClientSoftware software, ProduceRequestData batch) {
        for (int tries = 1; ; tries++) {
            Errors error = errorIn(new KafkaLink(gateway, software).ask(batch, 9, 60 * World.SECOND));
            if (tries == 40 || !(error.exception() instanceof RetriableException)) {
                return error;
            }
            pass(Duration.ofMillis(200));
        }
    }

    Errors errorIn(CompletableFuture<ApiMessage> answerToABatch) {
        ProduceResponseData answer = await(answerToABatch);
        return Errors.forCode(answer.responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .errorCode());
    }

    List<String> log() {
        return simulation.logOf(0);
    }

    @Override
    public void close() {
        simulation.clients.close();
    }

    void issueNewKeys() {
        var keys = PrivateKeys.generate(simulation.world.dice());
        Roster roster = simulation.profile.roster();
        var credential = Credential.issue(
                roster.exchange(), exchange.context().founders().authority(0), new AppId(0, "desk", keys.publicKeys()));
        simulation.profile = new ClientProfile(roster, keys, credential, 0);
    }
}
