package org.tallystick.acceptance.promises;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.cli.Tally;
import org.tallystick.faults.NextReleaseBuild;
import org.tallystick.node.local.LaunchOptions;

/** The nodes and commands of the {@link NextReleaseBuild}. */
final class NextRelease {
    private final String classpath;

    NextRelease(Path folder) throws IOException {
        classpath = NextReleaseBuild.compile(TallyProcess.ROOT, folder)
                + File.pathSeparator
                + System.getProperty("java.class.path");
    }

    LaunchOptions node() {
        return new LaunchOptions(
                LaunchOptions.standard().mainClass(), classpath, RecordedExchange.NODE_OPTIONS, List.of());
    }

    /** Starts its {@code tally} in the folder, as the app whose profile lies there. */
    TallyProcess tally(Path folder, String arguments) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                classpath,
                Tally.class.getName()));
        command.addAll(List.of(arguments.split(" ")));
        return TallyProcess.start(folder, Map.of("TALLY_PROFILE", "client.profile"), command);
    }
}
