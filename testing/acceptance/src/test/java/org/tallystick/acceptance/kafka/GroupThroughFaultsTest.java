package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Start;
import org.tallystick.node.local.LocalNode;

/** What a consumer group keeps through an outage, and through a restart of its gateway. */
@SuppressWarnings("NullAway.Init")
class GroupThroughFaultsTest {
    private static final Duration SESSION = Duration.ofSeconds(25);

    private GatewayRig rig;
    private TopicPartition partition;

    @BeforeEach
    void start(@TempDir Path folder) {
        rig = GatewayRig.withNodesInThisJvm(folder);
        partition = new TopicPartition(rig.topic(1), 0);
        rig.produce(partition.topic(), 0, 1);
        rig.client.briefRegister("any").group().join();
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aBusyConsumerKeepsItsPartitionThroughAnOutageThatOutlastsItsSession() throws InterruptedException {
        try (var busy = memberThatHasRead("session.timeout.ms=" + SESSION.toMillis(), "heartbeat.interval.ms=1000")) {
            List<LocalNode> three = rig.exchange.local().nodes().subList(4, 7);
            three.forEach(LocalNode::kill);
            Thread.sleep(SESSION.plusSeconds(12));
            three.forEach(LocalNode::start);

            busy.commitSync(Map.of(partition, new OffsetAndMetadata(1)), GatewayRig.PATIENCE);

            assertThat(busy.committed(Set.of(partition), GatewayRig.PATIENCE))
                    .containsEntry(partition, new OffsetAndMetadata(1));
        }
    }

    @Test
    void itsGenerationGoesOnRising() {
        try (var member = memberThatHasRead()) {
            for (int restart = 0; restart < 2; restart++) {
                int before = member.groupMetadata().generationId();
                rig.killAndRestartGateway();

                // It has committed nothing, so it gets the record again once it has joined.
                GatewayRig.poll(member, 1);

                assertThat(member.groupMetadata().generationId()).isGreaterThan(before);
            }
        }
    }

    /** A static member does not leave as it closes, so it stands for one that has yet to find the new gateway. */
    @Test
    void aConsumerThatIsAwaitedKeepsANativeReaderOut() {
        restartWhileAConsumerIsAway();

        assertThatThrownBy(() -> resumeANativeReaderOf(partition.topic())).hasMessageContaining("Kafka's consumers");
    }

    @Test
    void aConsumerThatIsAwaitedKeepsNoReaderOutOfAnotherTopic() {
        String other = rig.topic(1);
        try (var earlier = rig.consumer("group.id=desk")) {
            earlier.commitSync(Map.of(partition, new OffsetAndMetadata(0)), GatewayRig.PATIENCE);
        }
        restartWhileAConsumerIsAway();

        for (int start = 0; start < 3; start++) {
            assertThatCode(() -> resumeANativeReaderOf(other)).doesNotThrowAnyException();
        }
    }

    private void restartWhileAConsumerIsAway() {
        memberThatHasRead("group.instance.id=one", "session.timeout.ms=290000").close();
        rig.killAndRestartGateway();
        try (var tool = rig.consumer("group.id=desk")) {
            tool.committed(Set.of(partition), GatewayRig.PATIENCE);
        }
    }

    @Test
    void aLaterRebalanceKeepsNoReaderOutOfAnotherTopic() {
        String[] settings = {"session.timeout.ms=290000", "max.poll.interval.ms=600000"};
        try (var member = memberThatHasRead(settings);
                var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + rig.port));
                var joining = rig.consumer("group.id=desk", "enable.auto.commit=false")) {
            rig.killAndRestartGateway();
            GatewayRig.poll(member, 1);
            member.commitSync(GatewayRig.PATIENCE);
            // The first no longer polls, so this rebalance lasts.
            joining.subscribe(List.of(partition.topic()));
            GatewayRig.until(
                    "the group was rebalancing",
                    () -> joining.poll(Duration.ofMillis(100)).isEmpty()
                            && admin.describeConsumerGroups(List.of("desk"))
                                    .all()
                                    .toCompletionStage()
                                    .handle((all, error) -> error == null
                                            && all.values().stream()
                                                    .allMatch(group ->
                                                            group.groupState() == GroupState.PREPARING_REBALANCE))
                                    .toCompletableFuture()
                                    .join());

            resumeANativeReaderOf(rig.topic(1));
            assertThatThrownBy(() -> resumeANativeReaderOf(partition.topic()))
                    .hasMessageContaining("Kafka's consumers");
            member.close();
        }
    }

    private KafkaConsumer<String, String> memberThatHasRead(String... settings) {
        var member = rig.consumer(Stream.concat(
                        Stream.of("group.id=desk", "enable.auto.commit=false", "auto.offset.reset=earliest"),
                        Stream.of(settings))
                .toArray(String[]::new));
        member.subscribe(List.of(partition.topic()));
        GatewayRig.poll(member, 1);
        return member;
    }

    private void resumeANativeReaderOf(String topic) {
        try (var lone = rig.client.newSubscriber();
                var saved = rig.client.savedPositions("desk")) {
            saved.resume(lone, rig.client.topic(topic).join(), Start.earliest()).join();
        }
    }
}
