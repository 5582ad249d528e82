package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;

/** While a kafkajs producer with {@code acks=0} is quiet, its gateway is restarted and stands by. */
class UnansweredSendsTest {
    private static final int COUNT = 20;

    private final int one = GatewayRig.freePort();
    private final int other = GatewayRig.freePort();
    private final String servers = "localhost:" + one + ",localhost:" + other;

    @Test
    void theStandbyPassesAllOfItsRecordsOnInOrder(@TempDir Path folder) throws IOException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = rig.newProfile(0, "app");
            IntFunction<TallyProcess> start =
                    port -> rig.startGateway(port, app, "--advertise localhost --cluster " + servers)
                            .awaitOutput("ready:");

            assertThat(loggedAfterARestart(rig, start, List.of()))
                    .startsWith(IntStream.range(0, COUNT).boxed().toArray(Integer[]::new));
        }
    }

    @Test
    void withLoginsItIsMadeToLookForTheHolder(@TempDir Path folder) throws IOException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            rig.addUser("ana");
            IntFunction<TallyProcess> start =
                    port -> rig.startGatewayWithPasswords(port, "--common-topics * --cluster " + servers);

            assertThat(loggedAfterARestart(rig, start, List.of("ana"))).isSorted();
        }
    }

    private List<Integer> loggedAfterARestart(GatewayRig rig, IntFunction<TallyProcess> start, List<String> user)
            throws IOException {
        String topic = rig.topic(1);
        String[] arguments =
                Stream.concat(Stream.of(servers, topic), user.stream()).toArray(String[]::new);
        try (var holder = start.apply(one);
                var _ = rig.kafkajs("unanswered.js", arguments).awaitOutput("waiting");
                var standby = start.apply(other)) {
            holder.signal("KILL");
            // With logins, only a client brings the app there.
            String[] settings = user.isEmpty()
                    ? new String[] {"bootstrap.servers=localhost:" + other}
                    : rig.loginAs(user.getFirst(), other);
            try (var producer = rig.producer(settings)) {
                assertThat(producer.send(new ProducerRecord<>(topic, "second"))).succeedsWithin(GatewayRig.PATIENCE);
            }
            standby.awaitOutput("This gateway serves");
            try (var _ = start.apply(one)) {
                Files.createFile(rig.folder.resolve("go"));
                GatewayRig.until(
                        "its records are logged", () -> numbersIn(rig, topic).size() >= COUNT);
                return numbersIn(rig, topic);
            }
        }
    }

    private static List<Integer> numbersIn(GatewayRig rig, String topic) {
        return rig.log(topic).stream()
                .map(Message::text)
                .filter(text -> text.matches("\\d+"))
                .map(Integer::valueOf)
                .toList();
    }
}
