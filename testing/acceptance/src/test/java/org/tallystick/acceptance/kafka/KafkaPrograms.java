package org.tallystick.acceptance.kafka;

import java.nio.file.Path;
import java.util.List;

/** Runs programs from Kafka's world against real nodes, each as an app with two gateways. {@code tools/kafka-programs} starts it. */
public final class KafkaPrograms {
    private KafkaPrograms() {}

    /** Takes a folder that holds the programs' class paths, and their names. */
    public static void main(String[] args) throws Exception {
        boolean hasFailed = false;
        try (var rig = new GatewayRig(Path.of(args[0]))) {
            rig.announceKey();
            for (String name : List.of(args).subList(1, args.length)) {
                long startMillis = System.currentTimeMillis();
                try (var stage =
                        new ProgramStage(rig, name, name.equals("librdkafka") ? "--auto-create-topics 4" : "")) {
                    switch (name) {
                        case "connect" -> new ConnectRun(stage).run();
                        case "mirror" -> new MirrorRun(stage).run();
                        case "streams" -> new StreamsRun(stage).run();
                        case "librdkafka" -> LibrdkafkaRun.run(stage);
                        default -> SpringRun.run(stage);
                    }
                    System.out.printf("Passed: %s, in %d s%n", name, (System.currentTimeMillis() - startMillis) / 1000);
                } catch (Exception | AssertionError e) {
                    hasFailed = true;
                    System.out.println("FAILED: " + name);
                    e.printStackTrace(System.out);
                }
            }
        }
        System.exit(hasFailed ? 1 : 0);
    }
}
