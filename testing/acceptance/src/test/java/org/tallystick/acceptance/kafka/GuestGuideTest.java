package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.gateway.wire.Users;

/** Types the blocks of docs/guides/guests.md in turn, and tries between them what the guest must not reach. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class GuestGuideTest {
    private static final String SIGNED = " --authority authority.key --roster roster.json";
    private static final String AS_GUEST = " --profile forwarder.profile";

    private Path folder;
    private GatewayRig rig;
    private List<String> blocks;

    @BeforeAll
    void found(@TempDir Path temporary) throws IOException {
        folder = temporary;
        blocks = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(TallyProcess.ROOT.resolve("docs/guides/guests.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        rig = GatewayRig.withNodesInThisJvm(folder);
        Files.copy(rig.exchange.folder().rosterFile(), folder.resolve("roster.json"));
        Files.copy(folder.resolve("exchange/customs/authority.key"), folder.resolve("authority.key"));
        Files.copy(folder.resolve("exchange/north-port/authority.key"), folder.resolve("north-port.key"));
        rig.announceKey();
        tally("topic create customs.payments --partitions 1 --readers * --publishers *")
                .succeeded();
        tally("topic create customs.secrets --partitions 1 --encrypted").succeeded();
        tally("topic create north-port.berths --partitions 1 --readers customs --profile "
                        + rig.newProfile(1, "harbour"))
                .succeeded();
    }

    @AfterAll
    void stop() {
        rig.close();
    }

    @Test
    @Order(1)
    void aGuestUsesWhatItIsGranted() {
        type(0);
        assertThat(type(1).out())
                .contains("customs.bookings", "Container 4711 is cleared", "VALID", "customs/forwarder, a guest until")
                .doesNotContain("payments", "secrets", "berths", "customs.registers");
        shell("echo second | tally publish customs.advices --partition 0").succeeded();
        assertThat(tally("subscribe customs.advices --group desk --max 1" + AS_GUEST)
                        .succeeded()
                        .lines())
                .containsExactly("second");
        assertThat(tally("find customs.advices --contains 4711" + AS_GUEST)
                        .succeeded()
                        .lines())
                .hasSize(1);
        Stream.of("roster update roster.json", "audit", "status")
                .forEach(command -> tally(command + AS_GUEST).succeeded());
        tally("export customs.advices --since 1h --out period" + AS_GUEST).succeeded();
        assertThat(tally("verify period --roster roster.json").succeeded().out())
                .contains("WHOLE");
    }

    @Test
    @Order(2)
    void itReachesNothingElse() {
        for (String topic : List.of("customs.payments", "customs.secrets", "customs.registers", "customs.none")) {
            tally("subscribe " + topic + " --from-beginning" + AS_GUEST)
                    .failedSaying("no topic '" + topic + "' that the guest");
        }
        shell("echo pay | tally publish customs.payments" + AS_GUEST).failedSaying("no topic", "tally grant");
        shell("echo forged | tally publish customs.advices" + AS_GUEST)
                .failedSaying("may not publish to", "tally grant");
        tally("subscribe customs.bookings --from-beginning" + AS_GUEST).failedSaying("may not read");
        tally("topic create customs.mine --partitions 1" + AS_GUEST).failedSaying("a guest makes no topics");
        tally("proposal list" + AS_GUEST).failedSaying("closed to guests");
        tally("anchor receipts" + AS_GUEST).failedSaying("closed to guests");
        shell(
                        "grep -v guestUntil forwarder.profile >full.profile; chmod 600 full.profile; tally topic list --profile full.profile")
                .failedSaying("was not issued by customs");
        assertThat(rig.log("customs.advices")).hasSize(2);

        tally("grant customs/forwarder --read customs.secrets" + SIGNED).failedSaying("encrypted");
        tally("grant customs/forwarder --read north-port.berths" + SIGNED).failedSaying("has not allowed");
        tally("grant north-port/forwarder --read north-port.berths" + SIGNED).failedSaying("only north-port");
        tally("credential issue other --guest" + SIGNED).failedSaying("--valid-for");
    }

    @Test
    @Order(2)
    void aRenewalThatForgetsToSayGuestIssuesNothing() {
        tally("credential issue forwarder --out forgot.profile" + SIGNED).failedSaying("as a guest", "--guest");
        assertThat(folder.resolve("forgot.profile")).doesNotExist();
    }

    @Test
    @Order(2)
    void aRefusalToReadGivesAdviceThatFitsAGuest() {
        tally("find customs.bookings --contains 4712" + AS_GUEST).failedSaying("may not read", "tally grant");
        tally("receipt customs.bookings --offset 0 --out none" + AS_GUEST).failedSaying("may not read", "tally grant");
    }

    /** With several groups, its {@code tally status} asks that. */
    @Test
    @Order(2)
    void itFindsNoGroupBehindThatHasEveryDecision() {
        try (var guest = TallyClient.connect(folder.resolve("forwarder.profile"), ClientOptions.DEFAULT)) {
            assertThat(guest.governance()
                            .groupsBehind(Duration.ofSeconds(30))
                            .join()
                            .value())
                    .isEmpty();
        }
    }

    /** A consumer of a pattern would take them for its data. */
    @Test
    @Order(2)
    void aFullAppsGatewayDoesNotListItsRegisters() throws Exception {
        try (var admin = Admin.create(rig.settings())) {
            assertThat(admin.listTopics().names().get())
                    .contains("customs.advices")
                    .noneMatch(name -> name.contains("registers"));
        }
    }

    @Test
    @Order(2)
    void aGrantTakesNoEndThatItWouldNotKeep() {
        tally("grant customs/forwarder --read customs.advices --valid-for 1h" + SIGNED)
                .failedSaying("no end of its own");
    }

    @Test
    @Order(2)
    void aGrantToAnUnknownNameIsWarnedOf() {
        assertThat(tally("grant customs/forwader --read customs.advices --out slip.vote" + SIGNED)
                        .succeeded()
                        .err())
                .contains("no credential of customs/forwader");
    }

    @Test
    @Order(3)
    void aGatewaysUserWithoutAGrantLeavesItReady() throws Exception {
        tally("credential issue haulier --guest --valid-for 1d" + SIGNED).succeeded();
        new Users(folder.resolve("users")).set("haulier", "secret", folder.resolve("haulier.profile"));
        int port = GatewayRig.freePort();
        String http = "127.0.0.1:" + GatewayRig.freePort();
        var ready =
                HttpRequest.newBuilder(URI.create("http://" + http + "/ready")).build();
        try (var _ = rig.startGatewayWithPasswords(port, "--http " + http);
                var admin = Admin.create(rig.settings(rig.loginAs("haulier", port)));
                var probe = HttpClient.newHttpClient()) {
            assertThat(admin.listTopics().names().get()).isEmpty();
            GatewayRig.until(
                    "it was ready",
                    () -> probe.sendAsync(ready, BodyHandlers.discarding())
                                    .join()
                                    .statusCode()
                            == 200);
        }
    }

    @Test
    @Order(4)
    void aGatewayStopsDescribingATopicWithTheLastRightInIt() throws Exception {
        int port = GatewayRig.freePort();
        try (var _ = rig.startGatewayWithPasswords(port);
                var admin = Admin.create(rig.settings(rig.loginAs("haulier", port)))) {
            tally("grant customs/haulier --read customs.advices" + SIGNED).succeeded();
            assertThat(admin.describeTopics(List.of("customs.advices"))
                            .allTopicNames()
                            .get())
                    .hasSize(1);
            tally("grant customs/haulier --read customs.advices --take-back" + SIGNED)
                    .succeeded();
            assertThatThrownBy(() -> admin.describeTopics(List.of("customs.advices"))
                            .allTopicNames()
                            .get())
                    .hasMessageContaining("TopicAuthorization");
            tally("grant customs/haulier --read customs.advices" + SIGNED).succeeded();
            assertThat(admin.describeTopics(List.of("customs.advices"))
                            .allTopicNames()
                            .get())
                    .hasSize(1);
        }
    }

    @Test
    @Order(4)
    void aGatewayShowsAnExpiredGuestNoTopic() throws Exception {
        int port = GatewayRig.freePort();
        var users = new Users(folder.resolve("users"));
        users.set("visitor", "secret", folder.resolve("forwarder.profile"));
        try (var _ = rig.startGatewayWithPasswords(port)) {
            tally("credential issue forwarder --guest --valid-for 15s --out visit.profile" + SIGNED)
                    .succeeded();
            users.set("visitor", "secret", folder.resolve("visit.profile"));
            try (var admin = Admin.create(rig.settings(rig.loginAs("visitor", port)))) {
                BooleanSupplier isRefused = () -> admin.describeTopics(List.of("customs.advices"))
                        .allTopicNames()
                        .toCompletionStage()
                        .handle((_, error) -> String.valueOf(error).contains("TopicAuthorization"))
                        .toCompletableFuture()
                        .join();
                // This gives the gateway its copy, unless the machine is so slow that the time is already up.
                var _ = isRefused.getAsBoolean();
                tally("subscribe customs.advices --profile visit.profile").failedSaying("expired at");

                GatewayRig.until("it refused to describe the topic", isRefused);
                assertThat(admin.listTopics().names().get()).isEmpty();
            }
        }
    }

    @Test
    @Order(3)
    void aGatewayServesItItsOwnTopicsAndKeepsItsGroups() throws Exception {
        int port = GatewayRig.freePort();
        String server = "bootstrap.servers=127.0.0.1:" + port;
        try (var _ = rig.startGateway(port, folder.resolve("forwarder.profile")).awaitOutput("ready:");
                var admin = Admin.create(rig.settings(server));
                var producer = rig.producer(server)) {
            assertThat(admin.listTopics(new ListTopicsOptions().listInternal(true))
                            .names()
                            .get())
                    .containsExactlyInAnyOrder("customs.advices");
            assertThatThrownBy(() -> admin.describeTopics(List.of("customs.payments"))
                            .allTopicNames()
                            .get())
                    .hasMessageContaining("UnknownTopicOrPartition");
            assertThatThrownBy(() -> admin.createTopics(List.of(new NewTopic("customs.mine", 1, (short) 1)))
                            .all()
                            .get())
                    .hasMessageContaining("guest");
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("customs.advices", "forged"))
                            .get())
                    .hasMessageContaining("TopicAuthorization");
            producer.send(new ProducerRecord<>("customs.bookings", "through Kafka"))
                    .get();
            for (List<String> expected : List.of(List.of("Container 4711 is cleared", "second"), List.of("third"))) {
                try (var consumer = rig.consumer(server, "group.id=kafka", "auto.offset.reset=earliest")) {
                    consumer.subscribe(List.of("customs.advices"));
                    assertThat(GatewayRig.poll(consumer, expected.size()))
                            .map(ConsumerRecord::value)
                            .containsExactlyInAnyOrderElementsOf(expected);
                    consumer.commitSync();
                }
                shell("echo third | tally publish customs.advices --partition 0")
                        .succeeded();
            }
        }
        assertThat(rig.log("customs.bookings"))
                .hasSize(2)
                .allMatch(message -> message.publisher().app().isGuest());
    }

    @Test
    @Order(4)
    void expiryEndsTheReadingOfAnIdlePartitionAndARenewalHasTheSameGrants() throws Exception {
        tally("credential issue forwarder --guest --valid-for 12s --out brief.profile" + SIGNED)
                .succeeded();
        // On a slow machine it may have expired before it has begun, which ends the same way.
        tally("subscribe customs.advices --profile brief.profile").failedSaying("expired at");
        shell("echo late | tally publish customs.bookings --profile brief.profile")
                .failedSaying("expired at");
        assertThat(rig.log("customs.bookings")).hasSize(2);
        assertThat(tally("credential list" + SIGNED).succeeded().out()).contains("expired");

        tally("credential issue forwarder --guest --valid-for 1d --out renewed.profile" + SIGNED)
                .succeeded();
        assertThat(tally("subscribe customs.advices --group desk --max 1 --profile renewed.profile")
                        .succeeded()
                        .lines())
                .containsExactly("third");
    }

    @Test
    @Order(5)
    void aRightOnAnothersTopicEndsWhenItIsTakenBackAndReceiptsOutlastTheGuest() throws Exception {
        assertThat(type(2).out()).contains("guests are allowed", "customs/forwarder");
        shell("echo berth 7 | tally publish north-port.berths --profile harbour.profile")
                .succeeded();
        try (var reader = rig.tally("subscribe north-port.berths --from-beginning" + AS_GUEST)
                .awaitOutput("berth 7")) {
            assertThat(type(3).out()).contains("customs.bookings");
            assertThat(reader.finish().exitCode()).isNotZero();
        }
        tally("topic list" + AS_GUEST).failedSaying("revoked");
        tally("anchor receipts").succeeded();
        tally("verify receipts --roster roster.json").succeeded();
        try (Stream<Path> receipts = Files.list(folder.resolve("receipts"))) {
            assertThat(SecondVerifier.check(
                                    folder,
                                    "roster.json",
                                    receipts.map(Path::toString).toList())
                            .succeeded()
                            .out())
                    .contains("guestUntilMillis");
        }
    }

    private Result type(int block) {
        assertThat(blocks).hasSize(4);
        return shell("set -e\n" + blocks.get(block)).succeeded();
    }

    private Result tally(String arguments) {
        return TallyProcess.tally(folder, environment(), arguments).finish();
    }

    private Result shell(String script) {
        String path = "export PATH=\"" + TallyProcess.ROOT + ":$PATH\"; ";
        return TallyProcess.start(folder, environment(), List.of("bash", "-c", path + script))
                .finish();
    }

    private Map<String, String> environment() {
        return Map.of("TALLY_PROFILE", rig.profile.toString());
    }
}
