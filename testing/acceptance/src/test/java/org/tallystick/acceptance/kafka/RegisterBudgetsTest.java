package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Governance;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.RetirePublishers;
import org.tallystick.ledger.governance.SetPublisherBudget;

/** Each register holds a named publisher ID. The exchange here has so many partitions that new ones get the least budget. */
@SuppressWarnings("NullAway.Init")
class RegisterBudgetsTest {
    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;
    private static String topic;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
        topic = gatewayRig.topic(512);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void moreOfAMembersAppsCanHaveAGatewayThanOnePartitionHasIdsFor() {
        for (int n = 0; n <= PublisherRules.LEAST_USUAL_BUDGET; n++) {
            try (var app = TallyClient.connect(
                            gatewayRig.newProfile(1, "app-" + n),
                            ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                    Register claim = app.register("gateway")) {
                claim.write(new byte[] {1}).join();
                assertThat(claim.read().join()).hasValue(new byte[] {1});
            }
        }
    }

    /** Each write stays for 30 days, and all of a member's registers share one allowance. */
    @Test
    @KnownBug("STRESS-205")
    void aReaderThatSavesAfterEveryPollLeavesAtMostAWriteASecond() {
        var partition = new org.tallystick.client.model.TopicPartition(topic, 0);
        long startNanos = System.nanoTime();
        try (var app = TallyClient.connect(
                        gatewayRig.newProfile(6, "reader"),
                        ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                var positions = app.savedPositions("billing")) {
            for (long offset = 0; offset < 200; offset++) {
                positions
                        .save(Map.of(partition, new Bookmarks.Bookmark(offset, null, "")))
                        .join();
            }
            long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();

            long writes = GatewayRig.log(
                            app, Register.topicOf(gatewayRig.exchange.roster().memberName(6)))
                    .size();
            assertThat(writes).isLessThanOrEqualTo(seconds + 1);
        }
    }

    @Test
    void anAppCommitsUnderMoreGroupNamesThanItsMemberHasIdsAndAllOutliveTheGateway() throws Exception {
        int count = 10 * PublisherRules.LEAST_USUAL_BUDGET;
        Path job = gatewayRig.newProfile(2, "job");
        int port = GatewayRig.freePort();
        String bootstrap = "bootstrap.servers=127.0.0.1:" + port;
        try (var _ = gatewayRig.startGateway(port, job).awaitOutput("ready:");
                Admin admin = Admin.create(gatewayRig.settings(bootstrap))) {
            for (int run = 0; run < count; run++) {
                admin.alterConsumerGroupOffsets("run-" + run, offset(run)).all().get();
            }
        }

        try (var _ = gatewayRig.startGateway(port, job).awaitOutput("ready:");
                var client = TallyClient.connect(job, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                Admin admin = Admin.create(gatewayRig.settings(bootstrap));
                var consumer = gatewayRig.consumer(bootstrap, "group.id=billing", "enable.auto.commit=false")) {
            assertThat(admin.listGroups().all().get()).hasSize(count);
            for (int run = 0; run < count; run++) {
                assertThat(admin.listConsumerGroupOffsets("run-" + run)
                                .partitionsToOffsetAndMetadata()
                                .get())
                        .isEqualTo(offset(run));
            }
            consumer.commitSync(offset(7));
            assertThat(consumer.committed(offset(7).keySet())).isEqualTo(offset(7));
            assertThat(GatewayRig.log(
                                    client,
                                    Register.topicOf(
                                            gatewayRig.exchange.roster().memberName(2)))
                            .stream()
                            .map(Message::publisher)
                            .distinct())
                    .as("the claim and the tables")
                    .hasSize(9);
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> offset(long offset) {
        return Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    }

    /** A member may have kept the batch that the others refuse, so no answer may say that it is not in the log. */
    @Test
    void aBatchBeyondTheBudgetHasAnUnknownOutcomeAndIsLoggedOnceWhenThereIsRoom() throws Exception {
        String full = gatewayRig.topic(1);
        int budget = PublisherRules.LEAST_USUAL_BUDGET / 2 - 1;
        fixBudget(full, budget);
        for (int instance = 0; instance < budget; instance++) {
            try (var publisher = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT.withInstance(instance))) {
                publisher.send(OutgoingMessage.of(full, new byte[0])).join();
            }
        }
        try (var impatient = gatewayRig.producer("enable.idempotence=false", "retries=0");
                var patient = gatewayRig.producer()) {
            assertThatThrownBy(() ->
                            impatient.send(new ProducerRecord<>(full, "once")).get())
                    .hasCauseInstanceOf(TimeoutException.class)
                    .hasMessageContaining("budget");
            Future<RecordMetadata> sent = patient.send(new ProducerRecord<>(full, "retried"));
            GatewayRig.until(
                    "it was refused",
                    () -> sent.isDone()
                            || patient.metrics().entrySet().stream()
                                    .anyMatch(metric -> metric.getKey().name().equals("record-retry-total")
                                            && (double) metric.getValue().metricValue() > 0));

            var retirement =
                    new RetirePublishers(gatewayRig.exchange.roster().memberName(0), "kafka-app", 0, budget - 1);
            gatewayRig
                    .client
                    .governance()
                    .propose(gatewayRig.exchange.authority(0), "done", retirement)
                    .join();

            long offset = sent.get().offset();
            assertThat(gatewayRig.log(full))
                    .filteredOn(message -> "retried".equals(message.text()))
                    .map(Message::offset)
                    .containsExactly(offset);
        }
    }

    @Test
    @KnownBug("KC-25")
    void aGatewayThatKeepsRestartingUsesUpNoBudget() {
        String tight = gatewayRig.topic(1);
        fixBudget(tight, 2);

        for (int start = 0; start < 3; start++) {
            gatewayRig.killAndRestartGateway();
            try (var producer = gatewayRig.producer("retries=3")) {
                assertThat(producer.send(new ProducerRecord<>(tight, "again"))).succeedsWithin(GatewayRig.PATIENCE);
            }
        }
    }

    private static void fixBudget(String full, int budget) {
        // The gateway would otherwise assign further rows.
        Governance governance = gatewayRig.client.governance();
        Decision lowering = governance
                .propose(gatewayRig.exchange.authority(0), "less", new SetPublisherBudget(full, 2 * budget))
                .join();
        for (int member = 1; lowering.state() == Decision.State.OPEN; member++) {
            lowering = governance
                    .vote(
                            gatewayRig.exchange.authority(member),
                            lowering.motion().digest(),
                            true)
                    .join();
        }
    }
}
