package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Static members, and deleting a group. */
@SuppressWarnings("NullAway.Init")
class GroupUpkeepTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    private final String topic = rig.topic(2);
    private final String group = rig.name("billing");

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    private KafkaConsumer<String, String> member(String instance, String... topics) {
        var consumer = rig.consumer(
                "group.id=" + group,
                "group.instance.id=" + instance,
                "enable.auto.commit=false",
                "heartbeat.interval.ms=200",
                "session.timeout.ms=300000");
        consumer.subscribe(List.of(topics));
        return consumer;
    }

    private static void awaitShares(int partitions, List<KafkaConsumer<String, String>> consumers) {
        GatewayRig.until("all had their partitions", () -> {
            consumers.forEach(consumer -> consumer.poll(Duration.ofMillis(20)));
            return consumers.stream()
                            .noneMatch(consumer -> consumer.assignment().isEmpty())
                    && consumers.stream()
                                    .mapToInt(consumer -> consumer.assignment().size())
                                    .sum()
                            == partitions;
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"leader", "follower"})
    void aStaticMemberReturnsWithoutARebalanceAndFencesItsEarlierSelf(String returning) {
        try (var leader = member("leader", topic);
                var follower = member("follower", topic);
                var again = member(returning, topic)) {
            awaitShares(2, List.of(leader));
            awaitShares(2, List.of(leader, follower));
            var earlier = returning.equals("leader") ? leader : follower;
            var other = returning.equals("leader") ? follower : leader;
            int generation = other.groupMetadata().generationId();
            Set<TopicPartition> share = earlier.assignment();
            var offsets = Map.of(share.iterator().next(), new OffsetAndMetadata(0));

            awaitShares(2, List.of(again, other));

            assertThat(again.assignment()).isEqualTo(share);
            assertThat(again.groupMetadata().generationId()).isEqualTo(generation);
            again.commitSync(offsets);
            assertThatThrownBy(() -> GatewayRig.until(
                            "it was fenced",
                            () -> !earlier.poll(Duration.ofMillis(20)).isEmpty()))
                    .isInstanceOf(FencedInstanceIdException.class);
            assertThatThrownBy(() -> earlier.commitSync(offsets)).isInstanceOf(KafkaException.class);
        }
    }

    @Test
    void oneThatReturnsForOtherTopicsGetsThem() {
        try (var first = member("one", topic)) {
            awaitShares(2, List.of(first));
        }
        String further = rig.topic(1);
        try (var again = member("one", topic, further)) {
            GatewayRig.until(
                    "it had joined",
                    () -> again.poll(Duration.ofMillis(20)).isEmpty()
                            && !again.assignment().isEmpty());

            assertThat(again.assignment()).hasSize(3).contains(new TopicPartition(further, 0));
        }
    }

    @Test
    void aGroupCanBeDeletedOnceItHasNoMembersAndStaysDeleted() throws Exception {
        try (Admin admin = Admin.create(rig.settings())) {
            try (var consumer = rig.consumer("group.id=" + group, "enable.auto.commit=false")) {
                consumer.subscribe(List.of(topic));
                awaitShares(2, List.of(consumer));
                // Until then it may be looking for its coordinator, and would close without leaving.
                consumer.position(new TopicPartition(topic, 0), GatewayRig.PATIENCE);
                consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)));

                assertThatThrownBy(() ->
                                admin.deleteConsumerGroups(List.of(group)).all().get())
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
            }
            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .contains(group);
            assertThat(admin.describeConsumerGroups(
                                    List.of(group),
                                    new DescribeConsumerGroupsOptions().includeAuthorizedOperations(true))
                            .describedGroups()
                            .values()
                            .iterator()
                            .next()
                            .get()
                            .authorizedOperations())
                    .contains(AclOperation.DELETE);

            admin.deleteConsumerGroups(List.of(group)).all().get();

            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .doesNotContain(group);
            assertThat(rig.client.savedPositions(group).load().join().byPartition())
                    .isEmpty();
            assertThatThrownBy(() ->
                            admin.deleteConsumerGroups(List.of(group)).all().get())
                    .hasCauseInstanceOf(GroupIdNotFoundException.class);
        }
    }
}
