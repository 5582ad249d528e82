package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.tallystick.acceptance.cli.TallyProcess;

/** Runs librdkafka's own tests, each in a process of its own. They have time limits, so there are no faults. */
final class LibrdkafkaRun {
    private static final int AT_ONCE = 8;

    /** One test needs a port on which nobody listens. */
    private static final InetSocketAddress DEAF = new InetSocketAddress("127.0.0.1", 65531);

    private record Outcome(String test, boolean hasPassed, boolean cannotPass) {}

    private LibrdkafkaRun() {}

    static void run(ProgramStage stage) throws IOException {
        String home = stage.rig.fetch("librdkafka", "");
        stage.write("test.conf", "bootstrap.servers=" + stage.gateways + "\n");
        List<Outcome> outcomes;
        try (var held = new Socket()) {
            held.bind(DEAF);
            outcomes =
                    Files.readAllLines(TallyProcess.ROOT.resolve("testing/kafka-programs/librdkafka-tests.txt"))
                            .stream()
                            .filter(line -> !line.startsWith("#"))
                            .map(line -> line.split(" ", 2))
                            .gather(Gatherers.mapConcurrent(
                                    AT_ONCE,
                                    words -> new Outcome(words[0], passes(stage, home, words[0]), words.length > 1)))
                            .toList();
        }
        List<Outcome> failed =
                outcomes.stream().filter(outcome -> !outcome.hasPassed).toList();
        System.out.printf(
                "Passed %d of librdkafka's %d tests, and not %s%n",
                outcomes.size() - failed.size(),
                outcomes.size(),
                failed.stream().map(Outcome::test).toList());
        assertThat(failed).allMatch(Outcome::cannotPass);
    }

    private static boolean passes(ProgramStage stage, String home, String test) {
        try (var runner = TallyProcess.start(
                stage.rig.folder,
                Map.of("TESTS", test, "LD_LIBRARY_PATH", home + "/src:" + home + "/src-cpp"),
                List.of(home + "/tests/test-runner", "-Q", "-L", "-p1"))) {
            runner.finish();
            boolean hasPassed = runner.hasSaid("Test " + test + " PASSED") && runner.hasSaid("ALL TESTS PASSED");
            if (!hasPassed) {
                System.out.println(runner.errorOutput());
            }
            return hasPassed;
        }
    }
}
