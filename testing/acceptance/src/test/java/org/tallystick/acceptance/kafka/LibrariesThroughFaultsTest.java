package org.tallystick.acceptance.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.acceptance.client.NarrowLink;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.gateway.wire.Users;

/** P8: a producer and a group's consumer of each Kafka library go on unaided, whatever befalls a gateway. */
@SuppressWarnings("NullAway.Init")
@Tag("split")
class LibrariesThroughFaultsTest {
    /** Twice what the slowest step usually takes. A slower client's log is printed. */
    private static final long SUSPICIOUS_MILLIS = 120_000;

    private enum Fault {
        KILLED,
        FROZEN,
        CUT_OFF
    }

    private final Map<String, TallyProcess> scripts = new LinkedHashMap<>();
    private GatewayRig rig;
    private Site holder;
    private Site standby;
    private @Nullable JavaEcho java;
    private boolean hasLogins;

    /** A gateway with its own line to the members. */
    private final class Site implements AutoCloseable {
        final int port = GatewayRig.freePort();
        final NarrowLink line = new NarrowLink(1 << 30);
        final Path profile = rig.folder.resolve(port + ".profile");
        TallyProcess gateway;

        Site(ClientProfile app) throws IOException {
            ClientProfile far = line.behind(app);
            Path roster = rig.folder.resolve(port + ".json");
            RosterFile.write(roster, far.roster());
            far.write(profile, roster);
            new Users(rig.folder.resolve(port + ".users")).set("ana", "secret", profile);
        }

        void start() {
            String whom = hasLogins
                    ? "--certificate cert.pem --key key.pem --users " + port + ".users"
                    : "--profile " + profile;
            gateway = rig.tally("gateway --advertise localhost --port " + port + " --cluster " + servers() + " " + whom)
                    .awaitOutput("ready:");
        }

        void suffer(Fault fault) {
            switch (fault) {
                case KILLED -> gateway.close();
                case FROZEN -> gateway.signal("STOP");
                case CUT_OFF -> line.cut();
            }
        }

        void recoverFrom(Fault fault) {
            switch (fault) {
                case KILLED -> start();
                case FROZEN -> gateway.signal("CONT");
                case CUT_OFF -> line.mend();
            }
        }

        @Override
        public void close() throws IOException {
            gateway.close();
            line.close();
        }
    }

    @BeforeEach
    void startExchange(@TempDir Path folder) throws IOException {
        rig = GatewayRig.withNodesInThisJvm(folder);
        rig.makeCertificate("cert.pem", "key.pem");
        ClientProfile app = ClientProfile.read(rig.newProfile(0, "echo"));
        holder = new Site(app);
        standby = new Site(app);
    }

    @AfterEach
    void stop() throws IOException {
        try (var _ = rig;
                var _ = holder;
                var _ = standby;
                var _ = java) {
            scripts.values().forEach(TallyProcess::close);
        }
    }

    @Test
    void whenGatewaysAreKilled() throws Exception {
        startAll(false);
        strikeEach(Fault.KILLED);
    }

    @Test
    void whenGatewaysWithLoginsAreKilled() throws Exception {
        startAll(true);
        strikeEach(Fault.KILLED);
    }

    @Test
    void whenGatewaysFreeze() throws Exception {
        startAll(false);
        strikeBoth(Fault.FROZEN);
        strikeTheStandby(Fault.FROZEN);
    }

    @Test
    void whenGatewaysWithLoginsFreeze() throws Exception {
        startAll(true);
        strikeBoth(Fault.FROZEN);
        strikeTheStandby(Fault.FROZEN);
    }

    @Test
    void whenGatewaysAreCutOff() throws Exception {
        startAll(false);
        strikeBoth(Fault.CUT_OFF);
        strikeEach(Fault.CUT_OFF);
    }

    @Test
    void whenGatewaysWithLoginsAreCutOff() throws Exception {
        startAll(true);
        strikeBoth(Fault.CUT_OFF);
        strikeEach(Fault.CUT_OFF);
    }

    private String servers() {
        return "localhost:" + holder.port + ",localhost:" + standby.port;
    }

    private void startAll(boolean withLogins) throws IOException {
        hasLogins = withLogins;
        holder.start();
        java = new JavaEcho(
                rig,
                rig.topic(1),
                hasLogins
                        ? rig.loginAs("ana", holder.port, "bootstrap.servers=" + servers())
                        : new String[] {"bootstrap.servers=" + servers()});
        goOn("with one gateway");
        standby.start();
        String python = rig.fetch("python-clients", "");
        String script = TallyProcess.ROOT
                .resolve("testing/acceptance/src/test/resources/kafka/echo.py")
                .toString();
        for (String library : List.of("librdkafka", "kafka-python", "aiokafka")) {
            scripts.put(
                    library,
                    TallyProcess.start(
                            rig.folder,
                            Map.of(),
                            Stream.concat(Stream.of(python, script, library), arguments())
                                    .toList()));
        }
        scripts.put("kafkajs", rig.kafkajs("echo.js", arguments().toArray(String[]::new)));
        goOn("with two gateways");
    }

    private Stream<String> arguments() {
        return Stream.of(servers(), rig.topic(1), "ana").limit(hasLogins ? 3 : 2);
    }

    /** It outlasts the claim's validity, and the sessions of Python's consumers. The holder returns first, and so stays that. */
    private void strikeBoth(Fault fault) throws Exception {
        standby.suffer(fault);
        holder.suffer(fault);
        Thread.sleep(Duration.ofSeconds(12));
        holder.recoverFrom(fault);
        goOn("after both were " + fault);
        standby.recoverFrom(fault);
    }

    private void strikeTheStandby(Fault fault) throws Exception {
        standby.suffer(fault);
        Thread.sleep(Duration.ofSeconds(12));
        goOn("while the standby is " + fault);
        standby.recoverFrom(fault);
    }

    /** kafkajs and Java's producer can stay with a frozen holder, so that fault has the marked tests of GW-402 and KC-18. */
    private void strikeEach(Fault fault) throws Exception {
        strikeTheStandby(fault);
        holder.suffer(fault);
        goOn("while the holder is " + fault);
        standby.gateway.awaitOutput("This gateway serves");
    }

    private void goOn(String step) throws IOException {
        long beganAtMillis = System.currentTimeMillis();
        Files.writeString(rig.folder.resolve("step"), step);
        Objects.requireNonNull(java).await(step);
        System.out.printf("%s: Java went on within %d ms%n", step, System.currentTimeMillis() - beganAtMillis);
        scripts.forEach((library, script) -> {
            script.awaitOutput("read " + step);
            long millis = System.currentTimeMillis() - beganAtMillis;
            System.out.printf("%s: %s went on within %d ms%n", step, library, millis);
            if (millis > SUSPICIOUS_MILLIS) {
                System.out.println(script.errorOutput());
            }
        });
    }
}
