package org.tallystick.bench.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tallystick.bench.workload.Workload;

/** A kind of broker. */
public interface BenchTarget {
    /**
     * Writes into {@code folder} all that nodes and clients need: keys, addresses and configuration. Starts nothing.
     *
     * @param hosts where each member will run, once or group by group; when empty, all run on this machine, on free ports
     * @throws IllegalArgumentException if the workload asks for a fault that this target cannot perform
     */
    void prepare(Path folder, Workload workload, int groups, List<String> hosts) throws IOException;

    /**
     * Starts the nodes of some members on this machine. They must end when this process does, however it ends.
     *
     * @param data where to keep the nodes' data; the runner deletes it afterwards
     * @param logs where to write the nodes' logs, which are kept
     */
    BenchNodes startNodes(Path folder, Workload workload, List<Integer> members, Path data, Path logs)
            throws IOException, InterruptedException;

    /** Opens this process's factory of clients. */
    BenchClients openClients(Path folder, BenchClients.Options options) throws IOException;

    /** Whether its publishers can send a message again under the old sequence number. If not, {@code resend} is ignored. */
    default boolean canResend() {
        return true;
    }

    /** How many open files one client may need, which decides how many fit into a process. */
    default int filesPerClient() {
        return 4;
    }

    /** How many messages a second one thread can hand to publishers without falling behind, even on a busy machine. */
    default int offersPerThreadSecond() {
        return 50_000;
    }

    /** The members from each of which the whole log is read at the end. */
    default List<Integer> membersToReadBack(Workload workload) {
        return workload.honestMembers();
    }

    /** The roster against which the checker verifies receipts, if the target gives any. */
    default Optional<Path> rosterFile(Path folder) {
        return Optional.empty();
    }

    /** Jars that a process needs, besides the runner's own, before it may call {@link #openClients}. */
    default List<Path> clientClasspath(Path folder) throws IOException {
        return List.of();
    }
}
