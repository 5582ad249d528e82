package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** What one of the {@link KafkaPrograms} runs on: an app of its own, a cluster of two gateways, and the faults. Closing it kills its processes. */
final class ProgramStage implements AutoCloseable {
    final GatewayRig rig;
    final Path profile;
    final String gateways;

    private final int firstPort;
    private final String options;
    private final List<TallyProcess> processes = new ArrayList<>();
    private @Nullable ActiveFault tampering;

    ProgramStage(GatewayRig rig, String app, String options) {
        this.rig = rig;
        this.profile = rig.newProfile(0, app);
        int[] ports = {GatewayRig.freePort(), GatewayRig.freePort()};
        this.gateways = "127.0.0.1:" + ports[0] + ",127.0.0.1:" + ports[1];
        this.firstPort = ports[0];
        this.options = options;
        for (int port : ports) {
            startGateway(port);
        }
    }

    private void startGateway(int port) {
        processes.add(rig.tally(
                ("gateway --profile " + profile + " --port " + port + " --cluster " + gateways + " " + options)
                        .strip()));
        processes.getLast().awaitOutput("ready:");
    }

    /** Gives out the numbers 20 ms apart. The gateways' own member tampers from now on, and halfway the serving gateway is killed. */
    void feedThroughFaults(int from, int to, IntConsumer feed) throws InterruptedException {
        tampering = rig.exchange.begin(Fault.TAMPER, 0);
        for (int n = from; n < to; n++) {
            feed.accept(n);
            Thread.sleep(20);
            if (n == (from + to) / 2) {
                assertThat(processes.get(1).hasSaid("This gateway serves")).isFalse();
                processes.getFirst().close();
            }
        }
        processes.get(1).awaitOutput("This gateway serves");
        await(
                "the member had tampered with what the program read",
                () -> Objects.requireNonNull(tampering).fired() > 0);
    }

    /** Follows {@link #feedThroughFaults}. After a quarter of the numbers the other gateway is killed too, and none runs for 25 s. */
    void feedThroughAnOutage(int from, int to, IntConsumer feed) throws InterruptedException {
        for (int n = from; n < to; n++) {
            feed.accept(n);
            Thread.sleep(20);
            if (n == from + (to - from) / 4) {
                processes.get(1).close();
            } else if (n == (from + to) / 2) {
                Thread.sleep(25_000);
                startGateway(firstPort);
            }
        }
    }

    /** @param jars names a file with their paths, which {@code tools/kafka-programs} has written */
    TallyProcess startJava(String jars, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                Files.readString(rig.folder.resolve(jars + ".classpath")).strip()));
        command.addAll(List.of(arguments));
        processes.add(TallyProcess.start(rig.folder, Map.of(), command));
        return processes.getLast();
    }

    /** Returns the file's path. */
    String write(String file, String text) throws IOException {
        return Files.writeString(rig.folder.resolve(file), text).toString();
    }

    /** What the topic holds once it has so many records, as the native client verifies it. */
    List<Message> awaitLog(String topic, int count) {
        await(
                topic + " had " + count + " records",
                () -> rig.client
                                .topic(topic)
                                .handle((_, error) -> error == null)
                                .join()
                        && rig.log(topic).size() >= count);
        return rig.log(topic);
    }

    static void await(String what, Callable<Boolean> condition) {
        GatewayRig.until(what, () -> {
            try {
                Thread.sleep(300);
                return condition.call();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
    }

    @Override
    public void close() {
        processes.reversed().forEach(TallyProcess::close);
        if (tampering != null) {
            tampering.end();
        }
    }
}
