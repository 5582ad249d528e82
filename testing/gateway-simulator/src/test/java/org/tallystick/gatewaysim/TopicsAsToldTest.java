package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.tallystick.client.Register;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.roster.Address;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/** What the gateways of a cluster tell clients about topics. */
class TopicsAsToldTest extends GatewayStory {
    @Test
    void clientsThatAskAStandbyTogetherJustAfterAGrowthAllGetTheNewCount() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        assertThat(told(askAboutTheTopic(standby)).partitions()).hasSize(2);

        grow(holder, 4);

        assertThat(List.of(askAboutTheTopic(standby), askAboutTheTopic(standby)))
                .allSatisfy(answer -> assertThat(told(answer).partitions()).hasSize(4));
    }

    @Test
    void inAnOutageTheHolderGivesTheCountOfAGrowthThatNobodyHasAskedItAbout() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        assertThat(told(askAboutTheTopic(holder)).partitions()).hasSize(2);
        grow(standby, 4);
        pass(Duration.ofSeconds(9));

        exchange.cutPowerEverywhere();

        assertThat(told(askAboutTheTopic(holder)).partitions()).hasSize(4);
    }

    @Test
    void soDoesTheStandby() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        pass(Duration.ofSeconds(9));
        exchange.machines().stream().skip(1).forEach(SimulatedMachine::cutPower);
        pass(Duration.ofSeconds(9));

        assertThat(told(askAboutTheTopic(standby)).partitions()).hasSize(2);
    }

    @Test
    void aStandbyThatIsCutOffGivesNoCountAndSoonNamesTheHolder() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        standby.cutOff();

        CompletableFuture<ApiMessage> answer = askAboutTheTopic(standby);
        pass(Duration.ofSeconds(2));

        assertThat(answer).isCompleted();
        assertThat(told(answer).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        MetadataResponseData cluster = await(answer);
        assertThat(cluster.brokers().find(cluster.controllerId()).host()).isEqualTo(holder.toString());
    }

    @Test
    void theListOfAllTopicsLeavesOutTheRegisters() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));

        MetadataResponseData all = await(askForAllTopics(gateway));

        assertThat(all.topics()).map(MetadataResponseTopic::name).containsExactly(TOPIC);
    }

    @Test
    void aGatewayThatReachesNoMemberDoesNotSayThatThereAreNoTopics() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        gateway.cutOff();

        CompletableFuture<ApiMessage> answer = askForAllTopics(gateway);
        pass(Duration.ofSeconds(45));

        assertThat(answer).as("its connection is closed").isCompletedExceptionally();
    }

    @Test
    void itGivesThoseThatItHasSeen() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 2, Duration.ofDays(1));
        pass(Duration.ofSeconds(9));
        gateway.cutOff();

        assertThat(told(askForAllTopics(gateway)).partitions()).hasSize(2);
        assertThat(told(askAboutTheTopic(gateway)).partitions()).hasSize(2);
    }

    @Test
    void aClientWithoutANameLosesItsConnectionToAGatewayThatDoesNotRunItsGroup() {
        startGateway(0);
        var link = new KafkaLink(startGateway(1), ClientSoftware.UNNAMED);

        HeartbeatResponseData answer =
                await(link.ask(new HeartbeatRequestData().setGroupId("billing"), 1, 60 * World.SECOND));
        pass(Duration.ofSeconds(1));
        assertThat(answer.errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
        assertThat(link.isClosed())
                .as("kafkajs now asks on it for the coordinator")
                .isFalse();

        var _ = link.ask(new HeartbeatRequestData().setGroupId("billing"), 1, 60 * World.SECOND);
        pass(Duration.ofSeconds(1));

        assertThat(link.isClosed()).isTrue();
    }

    @Test
    void kafkajsCanAskForTheLeaderOnTheConnectionOnWhichAStandbyHasRefusedItsBatch() {
        SimulatedGateway holder = startGateway(0);
        createTopic(holder, 1, Duration.ofDays(1));
        var link = new KafkaLink(startGateway(1), ClientSoftware.UNNAMED);
        var records = MemoryRecords.withRecords(Compression.NONE, 0, new SimpleRecord(1, new byte[1]));
        var _ = await(link.ask(SimulatedProducer.requestFor(TOPIC, 0, records), 7, 60 * World.SECOND));

        assertThat(brokersIn(link.ask(new MetadataRequestData(), 6, 60 * World.SECOND)))
                .containsExactly(holder.toString());

        pass(Duration.ofSeconds(1));
        assertThat(link.isClosed()).isTrue();
        assertThat(log()).isEmpty();
    }

    private static CompletableFuture<ApiMessage> askForAllTopics(SimulatedGateway gateway) {
        return ask(gateway, new MetadataRequestData().setTopics(null), 12);
    }

    private MetadataResponseTopic told(CompletableFuture<ApiMessage> answer) {
        return this.<MetadataResponseData>await(answer).topics().find(TOPIC);
    }

    @Test
    void pythonsClientsAreToldOfTheStandbyAndKafkajsIsNot() {
        SimulatedGateway holder = startGateway(0);
        startGateway(1);

        assertThat(List.of(1, 6, 7))
                .map(version -> this.<MetadataResponseData>await(new KafkaLink(holder, ClientSoftware.UNNAMED)
                                .ask(new MetadataRequestData(), version, 60 * World.SECOND))
                        .brokers()
                        .size())
                .containsExactly(2, 1, 2);
    }

    @Test
    void noClientChoosesTheTermsOfItsMembersRegisters() {
        String registers = Register.briefTopicOf(simulation.profile.roster().memberName(0));

        assertThat(create(startGateway(0), registers, 1, Map.of())).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    }

    @Test
    void aHolderThatHasMissedAGrowthLeavesTheCountToTheStandbyThatHasSeenIt() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        assertThat(told(askAboutTheTopic(holder)).partitions()).hasSize(2);
        holder.cutOff();
        grow(standby, 4);
        assertThat(told(askAboutTheTopic(standby)).partitions()).hasSize(4);
        exchange.cutPowerEverywhere();

        assertThat(told(askAboutTheTopic(holder)).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        assertThat(told(askAboutTheTopic(standby)).partitions()).hasSize(4);
        standby.kill();
        assertThat(told(askAboutTheTopic(holder)).partitions()).isEmpty();
    }

    @Test
    void mirrorMakersConnectorsAreForTheAppThatRunsThemAlone() {
        String name = "mm2-configs.customs.internal";

        assertThat(create(startGateway(0), name, 1, Map.of())).isEqualTo(Errors.NONE);

        AppSet itself = AppSet.of(simulation.profile.roster().memberName(0) + "/desk");
        assertThat(exchange.context().checker().placedTopic(name).orElseThrow().access())
                .isEqualTo(new Access(itself, itself));
    }

    @Test
    void aStandbyThatHasLongBeenFrozenIsListedForProducersAndNotForAdminClients() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 1, Duration.ofDays(1));
        standby.isFrozen = true;
        pass(Duration.ofSeconds(20));

        assertThat(brokersIn(askAboutTheTopic(holder))).contains(standby.toString());
        assertThat(brokersIn(ask(holder, new MetadataRequestData(), 12))).containsExactly(holder.toString());
    }

    /** Its producer asks for all topics, and then turns only to the brokers of that answer. */
    @Test
    void aiokafkaIsToldOfItToo() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        standby.isFrozen = true;
        pass(Duration.ofSeconds(20));

        var link = new KafkaLink(holder, ClientSoftware.UNNAMED);

        assertThat(brokersIn(link.ask(new MetadataRequestData().setTopics(null), 1, 60 * World.SECOND)))
                .contains(standby.toString());
    }

    /** It then checks the version of one of them, and does not start if that fails. */
    @Test
    void butItsFirstAnswerHasJustThoseThatRunAtThatMoment() {
        SimulatedGateway holder = startGateway(0);
        assertThat(brokersIn(askAsAiokafkaDoesFirst(holder))).containsExactly(holder.toString());

        simulation.startGateway(simulation.addresses.get(1));

        assertThat(brokersIn(askAsAiokafkaDoesFirst(holder))).hasSize(2);
    }

    /** That one fails every handshake. */
    @Test
    void andNotAStandbyThatHasReachedNoMember() {
        SimulatedGateway holder = startGateway(0);
        Address address = simulation.addresses.get(1);
        simulation.startGateway(address);
        SimulatedGateway standby = Objects.requireNonNull(simulation.gatewayAt(address));
        standby.cutOff();
        pass(Duration.ofSeconds(30));

        assertThat(brokersIn(askAsAiokafkaDoesFirst(holder))).containsExactly(holder.toString());
        assertThat(brokersIn(askForAllTopics(holder))).containsExactly(holder.toString());

        standby.isCutOff = false;
        pass(Duration.ofSeconds(45));

        assertThat(brokersIn(askAsAiokafkaDoesFirst(holder))).hasSize(2);
    }

    /** It then asks again before it sends or fetches, and hears of all gateways. */
    @Test
    void aFirstAnswerThatLeavesAGatewayOutNamesNoLeader() {
        SimulatedGateway holder = startGateway(0);
        createTopic(holder, 2, Duration.ofDays(1));
        assertThat(told(askAsAiokafkaDoesFirst(holder)).partitions())
                .map(MetadataResponsePartition::leaderId)
                .containsExactly(-1, -1);

        IntStream.range(1, simulation.addresses.size()).forEach(this::startGateway);

        MetadataResponseData whole = await(askAsAiokafkaDoesFirst(holder));
        assertThat(whole.topics().find(TOPIC).partitions())
                .map(partition -> whole.brokers().find(partition.leaderId()))
                .map(leader -> leader.host())
                .containsExactly(holder.toString(), holder.toString());
    }

    /** Its producer does not ask again before its first send, and by then the holder may have died. */
    void startAiokafkaWhileTheStandbyIsDown() {
        SimulatedGateway holder = startGateway(0);
        createTopic(holder, 1, Duration.ofDays(1));

        MetadataResponseData first = await(askAsAiokafkaDoesFirst(holder));

        assertThat(first.brokers()).as("it learns of the standby").hasSizeGreaterThan(1);
    }

    private static CompletableFuture<ApiMessage> askAsAiokafkaDoesFirst(SimulatedGateway gateway) {
        return new KafkaLink(gateway, ClientSoftware.UNNAMED).ask(new MetadataRequestData(), 0, 60 * World.SECOND);
    }

    private List<String> brokersIn(CompletableFuture<ApiMessage> answer) {
        return this.<MetadataResponseData>await(answer).brokers().stream()
                .map(MetadataResponseBroker::host)
                .toList();
    }

    @Test
    void aClientThatGotAnOldCountLosesItsConnectionOnceTheGatewayLearnsOfTheGrowth() {
        SimulatedGateway gateway = startAGatewayThatMissesAGrowth();
        var link = new KafkaLink(gateway);
        assertThat(told(link.ask(new MetadataRequestData().setTopics(null), 12, 60 * World.SECOND))
                        .partitions())
                .hasSize(2);

        gateway.isCutOff = false;
        pass(Duration.ofSeconds(45));

        assertThat(link.isClosed()).isTrue();
    }

    /** GW-203. P5 has its consumers read on, and none does without a count. A producer asks the same question. */
    @Test
    void aGatewayGivesAnOldCountOfPartitionsOnlyWhileMoreThanFMembersAreOutOfItsReach() {
        SimulatedGateway gateway = startAGatewayThatMissesAGrowth();
        assertThat(told(askAboutTheTopic(gateway)).partitions()).hasSize(2);

        exchange.machines().stream().limit((exchange.machines().size() - 1) / 3).forEach(SimulatedMachine::cutPower);
        gateway.isCutOff = false;
        pass(Duration.ofSeconds(45));

        assertThat(told(askAboutTheTopic(gateway)).partitions()).hasSize(4);
    }

    private SimulatedGateway startAGatewayThatMissesAGrowth() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 2, Duration.ofDays(1));
        pass(Duration.ofSeconds(9));
        standby.cutOff();
        standby.isBehindAFirewall = true;
        grow(holder, 4);
        return standby;
    }

    @Test
    void aStandbyWhoseProbesHaveNotGotThroughDoesNotSendAClientBackToAFrozenHolder() {
        SimulatedGateway holder = startGateway(0);
        createTopic(holder, 1, Duration.ofDays(1));
        holder.isBehindAFirewall = true;
        SimulatedGateway standby = startGateway(1);
        assertThat(leaderNamedBy(standby)).isEqualTo(holder.toString());
        pass(Duration.ofSeconds(3));

        holder.isFrozen = true;
        pass(Duration.ofSeconds(8));

        assertThat(leaderNamedBy(standby)).isEqualTo(standby.toString());
    }

    private String leaderNamedBy(SimulatedGateway gateway) {
        MetadataResponseData cluster = await(askAboutTheTopic(gateway));
        return cluster.brokers().find(cluster.controllerId()).host();
    }
}
