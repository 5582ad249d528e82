package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.RetirePublishers;

/** Each register holds a named publisher ID. The exchange here has so many partitions that new ones get the least budget. */
@SuppressWarnings("NullAway.Init")
class RegisterBudgetsTest {
    @TempDir
    static Path folder;

    private static Rig rig;
    private static String topic;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        rig = new Rig(folder);
        topic = rig.topic(512);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void moreOfAMembersAppsCanHaveAGatewayThanOnePartitionHasIdsFor() {
        for (int n = 0; n <= PublisherRules.LEAST_USUAL_BUDGET; n++) {
            try (var app = TallyClient.connect(
                            rig.newProfile(1, "app-" + n), ClientOptions.DEFAULT.withRequestTimeout(Rig.PATIENCE));
                    Register claim = app.register("gateway")) {
                claim.write(new byte[] {1}).join();
                assertThat(claim.read().join()).hasValue(new byte[] {1});
            }
        }
    }

    @Test
    void throwawayGroupsUseUpTheirAppsIdsAndRetiringOneMakesRoom() throws Exception {
        String member = rig.exchange.roster().memberName(2);
        Path job = rig.newProfile(2, "job");
        int port = Rig.freePort();
        try (var gateway = rig.startGateway(port, job).awaitOutput("ready:");
                var client = TallyClient.connect(job, ClientOptions.DEFAULT.withRequestTimeout(Rig.PATIENCE));
                Admin admin = Admin.create(rig.settings("bootstrap.servers=127.0.0.1:" + port))) {
            commit(admin, "billing");
            int runs = 0;
            Throwable refusal = null;
            while (refusal == null) {
                String group = "run-" + ++runs;
                assertThat(runs).isLessThanOrEqualTo(8 * PublisherRules.LEAST_USUAL_BUDGET / 2);
                refusal = catchThrowable(() -> commit(admin, group));
            }

            assertThat(refusal).hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThat(gateway.errorOutput()).contains("run-" + runs, "retire-publishers");
            commit(admin, "billing");

            var oneInEachPartition = new HashMap<Integer, Change>();
            for (Message write : Rig.log(client, Register.topicOf(member))) {
                if (new String(write.key(), StandardCharsets.UTF_8).startsWith("group/run-")) {
                    long instance = write.publisher().instance();
                    oneInEachPartition.putIfAbsent(
                            write.partition(), new RetirePublishers(member, "job", instance, instance));
                }
            }
            client.governance()
                    .propose(
                            rig.exchange.authority(2),
                            "done",
                            oneInEachPartition.values().toArray(Change[]::new))
                    .join();
            String refused = "run-" + runs;
            Rig.until("there was room again", () -> catchThrowable(() -> commit(admin, refused)) == null);
            commit(admin, "billing");
        }
    }

    private static void commit(Admin admin, String group) throws ExecutionException, InterruptedException {
        admin.alterConsumerGroupOffsets(group, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)))
                .all()
                .get();
    }
}
