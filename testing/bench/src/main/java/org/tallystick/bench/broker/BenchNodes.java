package org.tallystick.bench.broker;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import org.tallystick.bench.workload.FaultSpec;

/** The node processes that run on this machine. With several groups, "member" 7g + m is member m's node in group g. Thread-safe: faults and samples come from different threads. */
public interface BenchNodes extends AutoCloseable {
    /** Waits until all of them serve clients, which may need the other machines' nodes too. */
    void awaitReady() throws IOException, InterruptedException;

    /** Starts a fault on this machine's nodes. Called on every machine, listed or not. Faults may overlap. */
    void begin(FaultSpec fault) throws IOException, InterruptedException;

    /** Whether a fault that has begun is fully in force on this machine. */
    default boolean hasTakenHold(FaultSpec fault) {
        return true;
    }

    void end(FaultSpec fault) throws IOException, InterruptedException;

    /** How often the fault really took effect on this machine. Asked once, some time after its end. */
    long fired(FaultSpec fault) throws IOException, InterruptedException;

    /** The member's process, or empty while it is down or if another group stands for it. The runner reads its CPU time and memory from the system. */
    OptionalLong pid(int member);

    Path dataFolder(int member);

    /** Where the member says how long slices spend in each stage, if it does. */
    default Optional<URI> stages(int member) {
        return Optional.empty();
    }

    /** The member's latest counters, which never fall, not even on a restart. Must not wait for a frozen node. */
    Counters counters(int member);

    /**
     * Who leads each partition now, as far as this machine's nodes know. Must not wait long for a frozen node.
     *
     * @return members, for the partitions numbered topic by topic; -1 where unknown
     */
    int[] leaders(List<TopicSpec> topics) throws InterruptedException;

    /** Says which node ended although no fault told it to, and why. Empty if all is well. */
    Optional<String> unexpectedExit();

    /** Ends every process, frozen ones included. */
    @Override
    void close();

    record Counters(long bytesSent, long leaderChanges, long signatureChecks, long signings, long bytesAllocated) {
        public static final Counters NONE = new Counters(0, 0, 0, 0, 0);

        /** Applies the operation to each counter of this and the other. */
        public Counters combine(Counters other, LongBinaryOperator operation) {
            return new Counters(
                    operation.applyAsLong(bytesSent, other.bytesSent),
                    operation.applyAsLong(leaderChanges, other.leaderChanges),
                    operation.applyAsLong(signatureChecks, other.signatureChecks),
                    operation.applyAsLong(signings, other.signings),
                    operation.applyAsLong(bytesAllocated, other.bytesAllocated));
        }
    }
}
