package org.tallystick.bench.thin;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.node.Preflight;
import picocli.CommandLine.Option;

/** The shape of a run. The usual traffic is that of {@code workloads/peak.yaml}, with as many connections at each node. */
final class ThinOptions {
    /** The members among which the peak's clients are shared out. */
    static final int PEAK_MEMBERS = 7;

    @Option(names = "dir", required = true, hidden = true)
    Path dir = Path.of("");

    @Option(names = "name", description = "What the output calls the run.")
    String name = "run";

    @Option(names = "rates", split = ",", defaultValue = "100,250", description = "Thousands of messages a second.")
    List<Integer> rates = List.of();

    @Option(names = "seconds", description = "How long each rate is measured.")
    int seconds = 8;

    @Option(names = "warmup", description = "The seconds in which the first rate is reached.")
    int warmup = 18;

    @Option(names = "runs", description = "How often it all runs, on fresh exchanges. The medians follow.")
    int runs = 1;

    @Option(
            names = "checkout",
            split = ",",
            description = "Built checkouts whose nodes run, in turn. Default: this one.")
    List<Path> checkouts = List.of(Path.of(System.getProperty("tallystick.root", ".")));

    @Option(
            names = "odd",
            description = "A built checkout that the odd members run. Both halves' threads are then printed, and"
                    + " compare well on a noisy machine.")
    @Nullable
    Path oddCheckout;

    @Option(names = "detail", arity = "1", description = "Also prints every stage's p50 and p99.")
    boolean showsStages;

    @Option(names = "members", description = "The size of the exchange.")
    int members = 4;

    @Option(names = "groups", description = "Default: as many as a founding proposes for such machines.")
    @Nullable
    Integer groups;

    @Option(names = "apart", arity = "1", description = "Gives each group a process, as earlier releases need.")
    boolean isApart;

    @Option(names = "cores", description = "Each member's cores.")
    int cores = 6;

    @Option(names = "firstCore", description = "Where the members' cores begin.")
    int firstCore;

    @Option(
            names = "alone",
            description =
                    "Measures only the first member, on so many cores, with the clients that one member of seven has."
                            + " The others take the remaining publishers, and have no subscribers.")
    int aloneCores;

    @Option(names = "heap", description = "Each process's heap.")
    String heap = "3g";

    @Option(names = "clients", description = "A node's threads for clients. Default: its own choice.")
    @Nullable
    Integer clientThreads;

    @Option(names = "peers", description = "A node's threads for proposals. Default: its own choice.")
    @Nullable
    Integer peerThreads;

    @Option(names = "disk", description = "A member's diskMibPerSecond. So little makes it write each batch once.")
    int diskMibPerSecond = 150;

    @Option(names = "pace", description = "A node's paceMicros. Default: its own choice.")
    @Nullable
    Integer paceMicros;

    @Option(names = "jvm", split = ",", description = "More options for the nodes' JVMs.")
    List<String> jvmOptions = List.of();

    @Option(names = "jvm0", description = "One more for the first process alone, such as a profiler.")
    List<String> firstJvmOptions = List.of();

    @Option(names = "topics", description = "How many there are.")
    int topics = 400;

    @Option(names = "partitions", description = "Each topic's.")
    int partitions = 15;

    @Option(names = "publishers", description = "Each topic's. Default: 38 for seven members.")
    @Nullable
    Integer publishers;

    @Option(names = "fanOut", description = "How often each message is delivered. Default: 4 for seven members.")
    @Nullable
    Integer fanOut;

    @Option(names = "skew", description = "The exponent of the topics' popularity.")
    double skew = 1;

    @Option(names = "size", description = "Each message's bytes, from 8 to 60,000. Default: the peak's mixture.")
    int sizeBytes;

    @Option(names = "retention", description = "The topics', in seconds.")
    long retentionSeconds = 30 * 86_400;

    @Option(names = "threads", description = "The clients' threads. Default: one for each of their cores.")
    int threads = Runtime.getRuntime().availableProcessors();

    boolean isAlone() {
        return aloneCores > 0;
    }

    int groups() {
        return groups == null ? Preflight.groupsFor(isAlone() ? aloneCores : cores, Long.MAX_VALUE) : groups;
    }

    int publishers() {
        return publishers != null ? publishers : isAlone() ? 38 : Math.max(1, 38 * members / PEAK_MEMBERS);
    }

    int fanOut() {
        return fanOut != null ? fanOut : isAlone() ? 4 : Math.round(4f * members / PEAK_MEMBERS);
    }

    /** That member's cores, as {@code taskset} takes them. */
    String coresOf(int member) {
        int first = isAlone() ? aloneCores : cores;
        int from = firstCore + (member == 0 ? 0 : first + (member - 1) * cores);
        return from + "-" + (from + (member == 0 ? first : cores) - 1);
    }

    /** The part of all publishes that come in through that member. */
    double shareOf(int member) {
        double first = 1.0 / (isAlone() ? PEAK_MEMBERS : members);
        return member == 0 ? first : (1 - first) / (members - 1);
    }
}
