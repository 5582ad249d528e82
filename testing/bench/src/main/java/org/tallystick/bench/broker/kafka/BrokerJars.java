package org.tallystick.bench.broker.kafka;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Finds the broker's jars, which Maven downloads once and keeps, unless they have been copied to this machine. */
final class BrokerJars {
    private BrokerJars() {}

    /** Kafka's own jars and {@link BrokerMain}: none of the runner's libraries, whose versions differ. */
    static String classpath(Path scratch) throws IOException, InterruptedException {
        String copied = System.getenv("TALLY_KAFKA_JARS");
        if (copied != null) {
            return Path.of(copied, "*") + File.pathSeparator + locationOf(BrokerMain.class);
        }

        Path pom = scratch.resolve("broker-jars.xml");
        Path classpath = scratch.resolve("broker-jars.txt").toAbsolutePath();
        try (InputStream in = Objects.requireNonNull(BrokerJars.class.getResourceAsStream("broker-jars.xml"))) {
            Files.copy(in, pom, StandardCopyOption.REPLACE_EXISTING);
        }
        Process maven = new ProcessBuilder(
                        maven(),
                        "-q",
                        "-B",
                        "-f",
                        pom.toString(),
                        "dependency:build-classpath",
                        "-Dmdep.outputFile=" + classpath)
                .redirectErrorStream(true)
                .start();
        String output = new String(maven.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (maven.waitFor() != 0) {
            throw new IOException("Maven could not fetch the Kafka broker, so nothing was started. The first use of a"
                    + " Kafka target needs to reach Maven Central. Maven said:\n" + output);
        }
        return Files.readString(classpath).strip() + File.pathSeparator + locationOf(BrokerMain.class);
    }

    private static String maven() {
        String home = System.getenv("MAVEN_HOME");
        return home == null ? "mvn" : Path.of(home, "bin", "mvn").toString();
    }

    private static Path locationOf(Class<?> type) throws IOException {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException e) {
            throw new IOException("Cannot tell where " + type.getName() + " was loaded from", e);
        }
    }
}
