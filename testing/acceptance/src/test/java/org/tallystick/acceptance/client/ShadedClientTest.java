package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.Transport;

/** The shaded client neither needs an app's Netty or Jackson, nor brings a class that could take the place of theirs. */
class ShadedClientTest {
    private static final Path BUILT = TallyProcess.ROOT.resolve("clients/java-shaded/target");

    @TempDir
    Path folder;

    @Test
    void allItsClassesHaveNamesOfTheirOwn() throws IOException {
        try (var jar = new ZipFile(jar().toFile())) {
            assertThat(jar.stream().map(ZipEntry::getName).filter(name -> name.endsWith(".class")))
                    .contains("org/tallystick/client/TallyClient.class")
                    .allMatch(name -> name.startsWith("org/tallystick/"));
        }
    }

    @Test
    void itPublishesAndReadsOnItsNativeLibrariesWithOnlyTheDependenciesThatItDeclares() throws IOException {
        Files.writeString(folder.resolve("App.java"), """
                import java.nio.file.Path;
                import java.time.Duration;
                import org.tallystick.client.*;
                import org.tallystick.client.model.*;

                public class App {
                    public static void main(String[] args) throws Exception {
                        try (var client = TallyClient.connect(Path.of(args[0]), ClientOptions.DEFAULT);
                                var transport = new org.tallystick.transport.Transport("probe", 1)) {
                            client.createTopic("releases", 1).join();
                            client.newPublisher(PublisherOptions.DEFAULT)
                                    .send(OutgoingMessage.ofText("releases", transport.describe())).join();
                            Subscriber subscriber = client.newSubscriber();
                            subscriber.subscribe("releases", Start.beginning()).join();
                            System.out.println(subscriber.poll(Duration.ofMinutes(1)).get(0).text());
                        }
                    }
                }
                """);
        String declared = Files.readString(BUILT.resolve("reduced-pom.xml"));
        String classpath = Stream.of(
                        Files.readString(BUILT.resolve("runtime.classpath")).split(":"))
                .filter(file -> declared.contains(
                        "<artifactId>" + Path.of(file, "..", "..").normalize().getFileName() + "</artifactId>"))
                .collect(Collectors.joining(":", jar() + ":", ""));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        assertThat(classpath).doesNotContain("netty", "jackson");

        try (var _ = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
                var unshaded = new Transport("probe", 1)) {
            var command = List.of(java, "-cp", classpath, "--source", "17", "App.java", "exchange/client.profile");

            assertThat(TallyProcess.start(folder, Map.of(), command)
                            .finish()
                            .succeeded()
                            .lines())
                    .containsExactly(unshaded.describe());
        }
    }

    private static Path jar() throws IOException {
        try (var jars = Files.newDirectoryStream(BUILT, "tallystick-client-shaded-*.jar")) {
            return jars.iterator().next();
        }
    }
}
