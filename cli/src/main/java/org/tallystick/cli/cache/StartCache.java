package org.tallystick.cli.cache;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.config.Folders;
import org.tallystick.node.local.ChildProcess;
import org.tallystick.node.local.LaunchOptions;

/** Has the JVM record a {@link Rehearsal}, and make its ahead-of-time cache from that. tools/setup/start-cache.sh runs it. */
public final class StartCache {
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    private StartCache() {}

    /** Takes an empty folder. The file "classpath" appears in it last, and lists the jars for which "classes.aot" holds. */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        var jars = new ArrayList<String>();
        for (String jar : System.getProperty("java.class.path").split(":")) {
            jars.add(jar.matches(".*/bc\\w+-jdk[^/]*") ? unsignedCopy(Path.of(jar), folder) : jar);
        }
        String classpath = String.join(":", jars);
        Path scratch = Files.createTempDirectory("tallystick-rehearsal-");
        Path cache = folder.resolve("classes.aot");
        try {
            String recording = "-XX:AOTConfiguration=" + scratch.resolve("recording");
            java(
                    folder,
                    recording,
                    "-XX:AOTMode=record",
                    "-cp",
                    classpath,
                    Rehearsal.class.getName(),
                    scratch.toString());
            java(folder, recording, "-XX:AOTMode=create", "-XX:AOTCache=" + cache, "-cp", classpath);
        } finally {
            Folders.delete(scratch);
        }
        // The JVM does not check the cache's contents, so a power cut must not leave a part of it in use.
        Path list = Files.writeString(folder.resolve("classpath.partial"), classpath + "\n");
        try (var files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                try (var channel = FileChannel.open(file)) {
                    channel.force(true);
                }
            }
        }
        Files.move(list, folder.resolve("classpath"));
    }

    /** The cache holds no class of a signed jar. Only a security provider needs its signature, and Bouncy Castle is not used as one. */
    private static String unsignedCopy(Path jar, Path folder) throws IOException {
        Path copy = Files.write(folder.resolve(jar.toFile().getName()), Files.readAllBytes(jar));
        try (var zip = FileSystems.newFileSystem(copy);
                var signatures = Files.newDirectoryStream(zip.getPath("META-INF"), "*.{SF,DSA,RSA,EC}")) {
            for (Path signature : signatures) {
                Files.delete(signature);
            }
            // After its first paragraph, the manifest has only a digest of each class.
            Path manifest = zip.getPath("META-INF/MANIFEST.MF");
            Files.write(
                    manifest,
                    Files.readAllLines(manifest).stream()
                            .takeWhile(line -> !line.isEmpty())
                            .toList());
        }
        return copy.toString();
    }

    private static void java(Path folder, String... arguments) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(LaunchOptions.defaultJvmOptions());
        command.addAll(List.of("-Xms256m", "-Xmn128m", "-Xmx1g", "-XX:TieredStopAtLevel=1"));
        // That machine code would tie the cache to this kind of processor.
        command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
        command.addAll(List.of(arguments));
        int exitCode = ChildProcess.start(command, folder.resolve("log")).awaitExit(PATIENCE);
        if (exitCode != 0) {
            throw new IOException("Java ended with code " + exitCode + ".");
        }
    }
}
