package org.tallystick.acceptance.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** On a release, whose jars a test may change. */
class StartCacheTest {
    private static final String TALLY = "tallystick/bin/tally ";
    private static final String VERSION = TALLY + "--version";

    @Test
    void itIsUsedWhereItFitsAndElsePassedOverInSilence(@TempDir Path folder) throws IOException {
        var machine = ScratchCheckout.with(Files.createDirectory(folder.resolve("a folder")));
        machine.run("'" + TallyProcess.ROOT + "/tools/release' . && tar -xzf tallystick-*.tar.gz")
                .succeeded();
        String version = machine.run(VERSION).succeeded().out();
        assertThat(isUsed(machine)).isFalse();

        machine.run(TALLY + "cache").succeeded();
        assertThat(isUsed(machine)).isTrue();

        for (String option : List.of(
                "-Xmx64m",
                "-Xshare:off",
                "-XX:-UseCompressedOops",
                "-XX:-UseCompactObjectHeaders",
                "-XX:-UseSerialGC -XX:+UseZGC",
                "--add-opens=java.base/java.lang=ALL-UNNAMED")) {
            saysOnly(version, machine.run("TALLY_JAVA_OPTS='" + option + "' " + VERSION));
        }
        String cache = "tallystick/lib/start-cache/*/classes.aot";
        machine.run("cp %s whole && chmod u+w %<s && head -c 1000000 whole | tee %<s >/dev/null".formatted(cache))
                .succeeded();
        saysOnly(version, machine.run(VERSION));
        machine.run("cp whole " + cache).succeeded();
        assertThat(isUsed(machine)).isTrue();

        renameTheProgram(machine);
        saysOnly(version.replace("Tallystick ", "Tallystock "), machine.run(VERSION));
    }

    @Test
    void whoeverAsksForItDoesNotWaitBehindAllElseOnTheMachine(@TempDir Path folder) throws IOException {
        var machine = ScratchCheckout.with(folder, "tools/setup/start-cache.sh", "tools/setup/toolchain.sh");
        machine.writeScript("jdk/bin/java", "nice");

        machine.run("""
                        . tools/setup/toolchain.sh && . tools/setup/start-cache.sh
                        JAVA_HOME=jdk classpath=none cache=caches/one cache_command cache
                        """).succeeded();

        assertThat(folder.resolve("caches/one/log"))
                .hasContent(machine.run("nice").out());
    }

    private static boolean isUsed(ScratchCheckout machine) {
        return machine.run("TALLY_JAVA_OPTS=-Xlog:class+load " + VERSION)
                .succeeded()
                .out()
                .contains("org.tallystick.cli.Tally source: shared objects file");
    }

    private static void saysOnly(String text, TallyProcess.Result result) {
        assertThat(result.succeeded().out() + result.err()).isEqualTo(text);
    }

    private static void renameTheProgram(ScratchCheckout machine) throws IOException {
        String jar = machine.run("ls tallystick/lib/tallystick-cli-*.jar").out().strip();
        try (var zip = FileSystems.newFileSystem(machine.root().resolve(jar))) {
            Path type = zip.getPath("org/tallystick/cli/Tally$Version.class");
            String bytes = Files.readString(type, StandardCharsets.ISO_8859_1);
            Files.writeString(type, bytes.replace("Tallystick ", "Tallystock "), StandardCharsets.ISO_8859_1);
        }
    }
}
