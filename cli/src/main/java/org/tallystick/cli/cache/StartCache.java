package org.tallystick.cli.cache;

import java.io.IOException;
import java.nio.channels.FileChannel;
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

    /**
     * Takes an empty folder, and whether to make "large-heap.aot" there beside "classes.aot". The file "classpath" appears last, and lists
     * the jars for which they hold.
     */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        var jars = new ArrayList<String>();
        String shipped = System.getProperty("java.class.path");
        for (String jar : shipped.split(":")) {
            LibraryCopies.unpackNative(Path.of(jar), folder);
            LibraryCopies.cacheable(Path.of(jar), folder).ifPresent(copy -> jars.add(copy.toString()));
        }
        // The originals stay behind their copies, since `tally dev` may start a node after this folder has been
        // deleted.
        jars.add(shipped);
        String classpath = String.join(":", jars);
        make(folder, "classes.aot", "-XX:+UseCompressedOops", classpath);
        if (Boolean.parseBoolean(args[1])) {
            make(folder, "large-heap.aot", "-XX:-UseCompressedOops", classpath);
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

    private static void make(Path folder, String name, String pointers, String classpath) throws IOException {
        Path scratch = Files.createTempDirectory("tallystick-rehearsal-");
        try {
            var both = List.of("-XX:AOTConfiguration=" + scratch.resolve("recording"), pointers, "-cp", classpath);
            java(folder, both, "-XX:AOTMode=record", Rehearsal.class.getName(), scratch.toString());
            java(folder, both, "-XX:AOTMode=create", "-XX:AOTCache=" + folder.resolve(name));
        } finally {
            Folders.delete(scratch);
        }
    }

    private static void java(Path folder, List<String> options, String... arguments) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(LaunchOptions.defaultJvmOptions());
        command.addAll(List.of("-Xms256m", "-Xmn128m", "-Xmx1g", "-XX:TieredStopAtLevel=1"));
        // That machine code would tie the cache to this kind of processor.
        command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
        command.addAll(
                List.of("-Djava.library.path=" + folder, "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true"));
        command.addAll(options);
        command.addAll(List.of(arguments));
        int exitCode = ChildProcess.start(command, folder.resolve("log")).awaitExit(PATIENCE);
        if (exitCode != 0) {
            throw new IOException("Java ended with code " + exitCode + ".");
        }
    }
}
