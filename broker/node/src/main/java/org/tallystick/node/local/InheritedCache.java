package org.tallystick.node.local;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.util.List;
import java.util.stream.Stream;

/** Hands this JVM's start cache on to the nodes that it starts. The launcher has checked that the cache belongs to the jars. */
public final class InheritedCache {
    private static final List<String> OPTIONS = List.of(
            "-XX:AOTCache=",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTReplayTraining",
            "-Xlog:aot",
            "-Djava.library.path=",
            "-Dcom.amazon.corretto.");

    private InheritedCache() {}

    /** None if a build has replaced a jar since that check. */
    public static List<String> optionsFor(String classpath) {
        RuntimeMXBean jvm = ManagementFactory.getRuntimeMXBean();
        boolean isSameCode = classpath.equals(jvm.getClassPath())
                && Stream.of(classpath.split(":")).allMatch(jar -> new File(jar).lastModified() < jvm.getStartTime());
        return jvm.getInputArguments().stream()
                .filter(option -> isSameCode && OPTIONS.stream().anyMatch(option::startsWith))
                .toList();
    }
}
