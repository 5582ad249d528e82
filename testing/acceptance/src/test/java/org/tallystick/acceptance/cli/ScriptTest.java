package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;

/** What {@code ./tally} does before, or without, an exchange. */
@Tag("quick")
class ScriptTest {
    @TempDir
    Path folder;

    private Result tally(String arguments) {
        return TallyProcess.launcher(folder, Map.of(), arguments).finish();
    }

    private Path oldJdk() throws IOException {
        Path jdk = folder.resolve("jdk-17");
        Path javac =
                Files.createFile(Files.createDirectories(jdk.resolve("bin")).resolve("javac"));
        assertThat(javac.toFile().setExecutable(true)).isTrue();
        Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"17.0.12\"\n");
        return jdk;
    }

    @Test
    void withoutAJdk25BothScriptsSayHowToGetOne() throws IOException {
        Map<String, String> onlyOld = Map.of("TALLY_JAVA_HOME", oldJdk().toString());
        for (String script : List.of("tally", "check")) {
            TallyProcess.start(
                            folder,
                            onlyOld,
                            List.of(TallyProcess.ROOT.resolve(script).toString()))
                    .finish()
                    .failedSaying("needs a JDK 25", "apt install", "adoptium.net");
        }
    }

    @Test
    void anOlderDefaultJavaIsPassedOver() throws IOException {
        Path sdkman = folder.resolve("sdkman");
        Path link = Files.createSymbolicLink(
                Files.createDirectories(sdkman.resolve("candidates/java")).resolve("25"),
                Path.of(System.getProperty("java.home")));
        var environment = Map.of("JAVA_HOME", oldJdk().toString(), "SDKMAN_DIR", sdkman.toString());

        assertThat(TallyProcess.launcher(folder, environment, "--help")
                        .finish()
                        .succeeded()
                        .out())
                .contains("demo", "publish", "bench");
        Files.delete(link);
    }

    @Test
    void theVersionIsThatOfTheBuild() throws IOException {
        String version = tally("--version").succeeded().out().strip();

        assertThat(version).startsWith("Tallystick ");
        assertThat(Files.readString(TallyProcess.ROOT.resolve("pom.xml")))
                .contains("<version>" + version.substring("Tallystick ".length()) + "</version>");
    }

    @Test
    void noTestCodeIsOnTheShippedClasspath() throws IOException {
        tally("--help").succeeded();

        assertThat(Files.readString(TallyProcess.ROOT.resolve("cli/target/runtime.classpath")))
                .contains("tallystick-node")
                .doesNotContain("tallystick-faults", "tallystick-simulator", "tallystick-bench", "-tests.jar");
    }

    @Test
    void missingAndBrokenFilesAreNamed() throws IOException {
        Files.writeString(folder.resolve("broken.json"), "{\"roster\": ");

        tally("publish cargo").failedSaying("--profile", "TALLY_PROFILE", "./tally dev");
        tally("status --profile absent.profile").failedSaying("absent.profile");
        tally("topic list --profile broken.json").failedSaying("broken.json");
        tally("verify some.receipt --roster broken.json").failedSaying("broken.json");
        tally("node broken.json").failedSaying("broken.json");
        tally("dev --dir broken.json").failedSaying("broken.json is in the way");
    }

    @Test
    void misuseShowsTheWay() {
        assertThat(tally("publsh").failedSaying("publish").exitCode()).isEqualTo(2);
        tally("publish cargo --timeout soon").failedSaying("not a number of seconds");
        tally("dev --dir exchange --members 3").failedSaying("4 to 31");
    }
}
