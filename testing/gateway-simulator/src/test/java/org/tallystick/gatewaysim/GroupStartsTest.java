package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.gatewaysim.ScriptedMember.END;
import static org.tallystick.gatewaysim.ScriptedMember.NO_OFFSET;
import static org.tallystick.gatewaysim.ScriptedMember.START;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.LagMeter;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.simulator.world.World;

/** Where a group without a commit goes on. Its partition has two records at first. */
@SuppressWarnings("NullAway.Init")
class GroupStartsTest extends GatewayStory {
    private SimulatedGateway gateway;

    private void start() {
        gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        publish();
        publish();
    }

    private void publish() {
        assertThat(produce(gateway, plainBatch("order"))).isEqualTo(Errors.NONE);
    }

    private ScriptedMember toldOfNone(String group) {
        var member = new ScriptedMember(this, group, gateway);
        assertThat(member.resume()).isEqualTo(NO_OFFSET);
        return member;
    }

    private void restartAndPublish(ScriptedMember... returning) {
        gateway.kill();
        gateway = startGateway(0);
        publish();
        for (ScriptedMember member : returning) {
            member.connectTo(gateway);
        }
    }

    @Test
    void aGroupGoesOnWhereItBeganThoughAnotherOfItsHostAndClientIdNeverFetches() {
        start();
        ScriptedMember paused = toldOfNone("paused");
        ScriptedMember billing = toldOfNone("billing");
        billing.beginAt(END);

        restartAndPublish(paused, billing);

        assertThat(billing.resume()).isEqualTo(2);
        assertThat(paused.resume()).isEqualTo(NO_OFFSET);
    }

    @Test
    void aStrangerThatReadsFromTheStartSetsNoGroupBack() {
        start();
        ScriptedMember billing = toldOfNone("billing");
        var stranger = new ScriptedMember(this, "none", gateway);

        stranger.beginAt(START);
        billing.beginAt(END);
        stranger.beginAt(START);
        publish();

        assertThat(billing.resume()).isEqualTo(2);
    }

    @Test
    void aStrangerThatBeginsAtTheEndIsNotTakenForAGroupThatHasYetToBegin() {
        start();
        ScriptedMember audit = toldOfNone("audit");

        new ScriptedMember(this, "none", gateway).beginAt(END);

        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    @Test
    void aGroupThatHasMeasuredItsLagStillBeginsAtTheStart() {
        start();
        ScriptedMember audit = toldOfNone("audit");
        audit.lookUp(END);

        restartAndPublish(audit);

        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        audit.lookUp(END);
        assertThat(audit.beginAt(START)).isEqualTo(Errors.NONE);
        assertThat(audit.beginAt(END)).as("once it has caught up").isEqualTo(Errors.NONE);
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    @Test
    void aGroupThatHadOnlyLookedUpTheEndIsSentBackThereBeforeItIsServed() {
        start();
        ScriptedMember billing = toldOfNone("billing");
        billing.lookUp(END);

        restartAndPublish(billing);

        assertThatItIsSentBack(billing);
    }

    @Test
    void aSuccessorThatBeginsAtTheEndIsSentBackToWhereItsGroupBegan() {
        start();
        toldOfNone("billing").beginAt(END);

        restartAndPublish();

        assertThatItIsSentBack(new ScriptedMember(this, "billing", gateway));
    }

    private void assertThatItIsSentBack(ScriptedMember member) {
        assertThat(member.resume()).isEqualTo(NO_OFFSET);
        assertThat(member.beginAt(END)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(member.fetch(3)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(member.heartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(member.resume()).isEqualTo(2);
        assertThat(member.fetch(2)).isEqualTo(Errors.NONE);
    }

    @Test
    void aSuccessorThatDropsItsIdWhenItIsSentBackIsSentBackOnlyOnce() {
        start();
        toldOfNone("billing").beginAt(END);
        restartAndPublish();

        assertThat(toldOfNone("billing").beginAt(END)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

        assertThat(new ScriptedMember(this, "billing", gateway).resume()).isEqualTo(2);
    }

    @Test
    void aSuccessorCannotCommitTheLaterEndBeforeItsFirstFetch() {
        start();
        toldOfNone("billing").beginAt(END);
        restartAndPublish();
        ScriptedMember successor = toldOfNone("billing");

        assertThat(successor.commit(successor.lookUp(END))).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(successor.resume()).isEqualTo(2);
    }

    @Test
    void aSuccessorThatBeginsAtTheStartGetsItsBacklogAtEveryRebalance() {
        start();
        toldOfNone("billing").beginAt(END);
        restartAndPublish();

        ScriptedMember successor = toldOfNone("billing");

        assertThat(successor.beginAt(START)).isEqualTo(Errors.NONE);
        assertThat(successor.resume()).isEqualTo(NO_OFFSET);
    }

    @Test
    void aMemberThatHasNamedItsGroupOnlyWhereItBootstrappedGoesOnWhereItBegan() {
        start();
        ScriptedMember billing = toldOfNoneAfterABootstrap("billing");
        billing.beginAt(END);
        publish();

        assertThat(billing.resume()).isEqualTo(2);
    }

    @Test
    void strangersSendAMemberThatSetsItsOwnOffsetsToItsCoordinatorOnlyThreeTimes() {
        start();
        ScriptedMember audit = toldOfNoneAfterABootstrap("audit");
        var stranger = new ScriptedMember(this, "none", gateway);
        var outcomes = new ArrayList<Errors>();

        for (int round = 0; round < 5; round++) {
            stranger.bootstrapElsewhere();
            CompletableFuture<ApiMessage> end = stranger.askToLookUp(END);
            pass(Duration.ofSeconds(1));
            outcomes.add(audit.heartbeat());
            pass(Duration.ofSeconds(3));
            assertThat(end).isCompleted();
        }

        assertThat(outcomes)
                .containsExactly(
                        Errors.NOT_COORDINATOR,
                        Errors.NOT_COORDINATOR,
                        Errors.NOT_COORDINATOR,
                        Errors.NONE,
                        Errors.NONE);
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    private ScriptedMember toldOfNoneAfterABootstrap(String group) {
        var member = new ScriptedMember(this, group, gateway);
        member.bootstrapElsewhere();
        assertThat(member.resume()).isEqualTo(NO_OFFSET);
        return member;
    }

    @Test
    void aStaticMemberThatRestartsWithoutARebalanceGoesOnWhereItBegan() {
        start();
        ScriptedMember first = staticMember("first");
        first.joinOnly();
        var _ = staticMember("second").askToJoin();
        pass(Duration.ofSeconds(1));
        assertThat(first.resume()).isEqualTo(NO_OFFSET);
        first.beginAt(END);
        publish();

        assertThat(staticMember("first").resume()).isEqualTo(2);
    }

    @Test
    void aMemberThatBeginsAtTheEndGoesOnThereThoughItsForerunnerBeganAtTheStart() {
        start();
        ScriptedMember first = staticMember("first");
        first.joinOnly();
        var _ = staticMember("second").askToJoin();
        pass(Duration.ofSeconds(1));
        assertThat(first.resume()).isEqualTo(NO_OFFSET);
        first.beginAt(START);
        ScriptedMember successor = staticMember("first");
        assertThat(successor.resume()).isEqualTo(NO_OFFSET);
        successor.beginAt(END);
        publish();

        assertThat(staticMember("first").resume()).isEqualTo(2);
    }

    private ScriptedMember staticMember(String instanceId) {
        var member = new ScriptedMember(this, "billing", gateway);
        member.instanceId = instanceId;
        return member;
    }

    @Test
    void aGroupThatBeganInAnEmptyPartitionGoesOnAtItsStartOnceThatHasMoved() {
        gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofSeconds(10));
        var billing = new ScriptedMember(this, "billing", gateway);
        billing.sessionMillis = (int) Duration.ofMinutes(30).toMillis();
        assertThat(billing.resume()).isEqualTo(NO_OFFSET);
        billing.beginAt(END);
        publish();
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(10));
        assertThat(billing.heartbeat()).isEqualTo(Errors.NONE);
        publish();

        assertThat(billing.resume()).isEqualTo(1);
    }

    @Test
    void aStandbyHangsUpAfterTheQuestionForACoordinatorOnlyWhileTheHolderServes() {
        start();
        SimulatedGateway standby = startGateway(1);
        assertThat(isHungUpOnBy(standby)).isTrue();

        gateway.kill();

        assertThat(isHungUpOnBy(standby)).isFalse();
    }

    private boolean isHungUpOnBy(SimulatedGateway standby) {
        var link = new KafkaLink(standby);
        await(link.ask(new FindCoordinatorRequestData().setKey("billing"), 2, 60 * World.SECOND));
        pass(Duration.ofSeconds(2));
        return link.isClosed();
    }

    @Test
    void kafkajsGoesOnWhereItBeganThoughItFetchesOnAConnectionOfItsOwn() {
        start();
        ScriptedMember billing = kafkajsToldOfNone();
        billing.beginAt(END);
        publish();

        assertThat(billing.resume()).isEqualTo(2);
    }

    @Test
    void kafkajsThatHadOnlyLookedUpTheEndIsSentBackThere() {
        start();
        ScriptedMember billing = kafkajsToldOfNone();
        billing.lookUp(END);
        publish();

        assertThatItIsSentBack(billing);
    }

    private ScriptedMember kafkajsToldOfNone() {
        var member = new ScriptedMember(this, "billing", gateway);
        member.shareAConnection();
        member.fetchElsewhere();
        assertThat(member.resume()).isEqualTo(NO_OFFSET);
        return member;
    }

    /** sarama looks up the end first, whatever its setting. */
    @Test
    void aGatewayThatDiesBetweenTheLookUpsOfBothEndsHasStoredNoBeginning() {
        start();
        var audit = new ScriptedMember(this, "audit", gateway);
        audit.shareAConnection();
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        audit.lookUp(END);

        restartAndPublish(audit);

        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    /** GW-301. */
    @Test
    void aFetchAtTheEndOfOnePartitionDoesNotPassOverTheBacklogOfAPausedOne() {
        ScriptedMember audit = pausedBesideAPartitionAtItsEnd();
        audit.in(0).lookUp(END);

        assertThat(audit.in(0).resume()).isEqualTo(NO_OFFSET);
    }

    /** It has looked up the start of the first partition, and has had all that the second has. */
    private ScriptedMember pausedBesideAPartitionAtItsEnd() {
        start();
        grow(gateway, 2);
        publishTo(gateway, 1);
        var audit = new ScriptedMember(this, "audit", gateway);
        audit.assignment = List.of(0, 1);
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        assertThat(audit.in(1).offset()).isEqualTo(NO_OFFSET);
        audit.in(0).lookUp(START);
        audit.in(1).beginAt(END);
        return audit;
    }

    @Test
    void aStrangerThatNamesTheGroupAndReadsAtTheEndIsNotTakenForAMemberThatHasPaused() {
        start();
        ScriptedMember audit = toldOfNone("audit");
        audit.lookUp(START);
        var stranger = new ScriptedMember(this, "audit", gateway);
        stranger.findTheCoordinator();

        stranger.beginAt(END);

        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    @Test
    void aMemberThatGoesBackFromTheEndIsGivenTheLowestOffsetThatItHasRead() {
        start();
        ScriptedMember audit = toldOfNone("audit");
        audit.beginAt(END);
        audit.fetch(1);

        assertThat(audit.resume()).isEqualTo(1);
    }

    @Test
    void aMemberThatHasCaughtUpFromAnOffsetOfItsOwnHasNotBegunAtTheEnd() {
        start();
        ScriptedMember audit = toldOfNone("audit");
        audit.fetch(1);
        audit.beginAt(END);

        assertThat(audit.resume()).isEqualTo(1);
    }

    /** GW-303. */
    @Test
    void aMonitorsLookUpDoesNotHideTheBacklogOfAPausedPartition() {
        start();
        grow(gateway, 2);
        var audit = new ScriptedMember(this, "audit", gateway);
        audit.assignment = List.of(0, 1);
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        assertThat(audit.in(1).offset()).isEqualTo(NO_OFFSET);
        audit.in(1).beginAt(START);
        var monitor = new ScriptedMember(this, "audit", gateway);
        monitor.findTheCoordinator();

        monitor.in(0).lookUp(END);

        assertThat(GroupLag.total(in(gateway, () -> lagsOf("audit")))).hasValue(2);
    }

    private CompletableFuture<List<GroupLag>> lagsOf(String group) {
        TallyClient client = gateway.connect(gateway.profile());
        var positions = ClientForPositions.of(client);
        var meter = new LagMeter(positions, name -> client.topic(name).thenApply(Optional::of));
        return PositionStore.ofKafkaGroups(positions, GroupTable.indexOf(group))
                .readPositions()
                .thenCompose(table -> meter.ofCommits("desk", group, table));
    }

    @Test
    void aMonitorsLookUpDoesNotHideTheBacklogOfAGroupThatHasPausedEverywhere() {
        start();
        grow(gateway, 2);
        var audit = new ScriptedMember(this, "audit", gateway);
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        audit.lookUp(START);
        assertThat(audit.in(1).commit(0)).isEqualTo(Errors.NONE);

        monitorLooksUpBothEnds("audit");

        assertThat(GroupLag.total(in(gateway, () -> lagsOf("audit")))).hasValue(2);
    }

    @Test
    void aMonitorThatLooksUpBothEndsDoesNotCostAGroupItsPlace() {
        start();
        ScriptedMember billing = toldOfNone("billing");
        monitorLooksUpBothEnds("billing");
        billing.beginAt(END);
        publish();

        assertThat(billing.resume()).isEqualTo(2);
    }

    private void monitorLooksUpBothEnds(String group) {
        var monitor = new ScriptedMember(this, group, gateway);
        monitor.findTheCoordinator();
        monitor.lookUp(START);
        monitor.lookUp(END);
    }

    /** GW-302. */
    @Test
    void aTrialRunBeforeAGrowthDoesNotSendALaterRunThroughTheHistory() {
        start();
        toldOfNone("billing").leave();
        grow(gateway, 2);
        publishTo(gateway, 1);
        var billing = new ScriptedMember(this, "billing", gateway);
        billing.assignment = List.of(0, 1);
        assertThat(billing.resume()).isEqualTo(NO_OFFSET);
        assertThat(billing.in(1).offset()).isEqualTo(NO_OFFSET);
        billing.in(1).beginAt(END);
        billing.in(0).commit(2);

        assertThat(billing.in(1).resume()).isEqualTo(1);
        billing.leave();
        assertThat(billing.in(1).resume()).as("in its next run").isEqualTo(NO_OFFSET);
    }

    /** GW-304. A member with a cooperative assignor keeps its partition, and does not ask again. */
    @Test
    void aRebalanceDuringALookUpDoesNotLoseTheEndAtWhichTheGroupBegan() {
        start();
        ScriptedMember billing = toldOfNoneAfterABootstrap("billing");
        assertThat(billing.fetch(billing.lookUpTheEndUnseen())).isEqualTo(Errors.NONE);
        publish();

        assertThatItIsSentBack(billing);
    }

    @Test
    void aLaterEndIsRefusedToAMemberThatWouldBeginThereUnseen() {
        start();
        ScriptedMember billing = toldOfNoneAfterABootstrap("billing");
        billing.lookUpTheEndUnseen();
        publish();
        assertThat(billing.resume()).isEqualTo(NO_OFFSET);

        assertThat(billing.lookUpTheEndUnseen()).isNegative();
    }

    /** SPEC-301 and SPEC-303. */
    @Test
    void kafkaGoAndSaramaAreToldOfNoOffsetAtOnce() {
        start();
        ScriptedMember kafkaGo = new ScriptedMember(this, "kafka-go", gateway).unnamed(1, null);
        ScriptedMember sarama = new ScriptedMember(this, "sarama", gateway).unnamed(0, null);

        assertThat(List.of(kafkaGo, sarama)).allSatisfy(member -> {
            assertThat(member.resume()).isEqualTo(NO_OFFSET);
            assertThat(member.refusals).isZero();
        });
    }

    @Test
    void aPythonClientThatAsksAboutEachPartitionApartIsRefusedOnlyOnce() {
        start();
        grow(gateway, 2);
        ScriptedMember billing = new ScriptedMember(this, "billing", gateway).unnamed(0, ByteBuffer.allocate(0));
        billing.assignment = List.of(0, 1);

        assertThat(billing.resume()).isEqualTo(NO_OFFSET);
        assertThat(billing.in(1).offset()).isEqualTo(NO_OFFSET);

        assertThat(billing.refusals).isOne();
        billing.beginAt(END);
        publishTo(gateway, 1);
        assertThat(billing.resume()).isZero();
    }

    @Test
    void aGroupWhoseMembersLeaveAtEachRefusalIsSoonSpared() {
        start();
        var outcomes = new ArrayList<Errors>();

        for (int turn = 0; turn < 5; turn++) {
            ScriptedMember member = new ScriptedMember(this, "billing", gateway).unnamed(0, ByteBuffer.allocate(0));
            member.join();
            outcomes.add(Errors.forCode(
                    Objects.requireNonNull(member.askForItsOffset()).errorCode()));
            member.leave();
        }

        assertThat(outcomes).endsWith(Errors.NONE, Errors.NONE);
        pass(Duration.ofMinutes(2));
        ScriptedMember later = new ScriptedMember(this, "billing", gateway).unnamed(1, ByteBuffer.allocate(0));
        later.resume();
        assertThat(later.refusals).as("once that has passed").isOne();
    }

    @Test
    void aClientThatLooksUpBothEndsWhereItHasJoinedBeginsWhereItFetchesThere() {
        start();
        var audit = new ScriptedMember(this, "audit", gateway);
        audit.shareAConnection();
        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
        audit.lookUp(END);
        audit.beginAt(START);

        assertThat(audit.resume()).isEqualTo(NO_OFFSET);
    }

    /** librdkafka and kafkajs drop their IDs when their sessions run out, and then ask just as a new member does. */
    @Test
    void aGroupOfWhichARecoveryHasLeftNoTraceIsTakenForNew() {
        start();
        pass(Duration.ofSeconds(1));
        var backups = simulation.backUp();
        assertThat(toldOfNone("billing").commit(1)).isEqualTo(Errors.NONE);

        gateway.kill();
        simulation.recoverFrom(backups);
        restartAndPublish();

        ScriptedMember returned = toldOfNone("billing");
        assertThat(returned.commit(1)).isEqualTo(Errors.NONE);
        assertThat(returned.resume()).isEqualTo(1);
    }

    @Test
    void afterARecoveryOnlyAGroupThatHasRunThroughItIsGivenTheStart() {
        start();
        pass(Duration.ofSeconds(1));
        var backups = simulation.backUp();
        ScriptedMember running = toldOfNone("running");
        running.beginAt(END);
        assertThat(running.commit(2)).isEqualTo(Errors.NONE);

        simulation.recoverFrom(backups);
        restartAndPublish(running);

        assertThat(running.resume()).isZero();
        ScriptedMember fresh = toldOfNone("fresh");
        restartAndPublish(fresh);
        assertThat(fresh.resume()).isEqualTo(NO_OFFSET);
    }
}
