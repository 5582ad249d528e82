package org.tallystick.node.peers;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.cold.ColdHistory;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.work.Worker;
import org.tallystick.transport.RemoteIdentity;

/**
 * Makes a candidate's answers. One from the disk is in the making at a time, and a rest as long follows it, so a candidate gets a fixed
 * share of a thread (P9). One more may wait for cold history, on the threads that a stop does not wait for. Thread-safe.
 */
final class CandidateReads {
    private record Job(
            RemoteIdentity candidate,
            Supplier<Optional<CandidateAnswer>> read,
            Consumer<Optional<CandidateAnswer>> reply) {}

    private final Platform platform;
    private final Worker worker;
    private final Set<RemoteIdentity> busyOnDisk = ConcurrentHashMap.newKeySet();
    private final Set<RemoteIdentity> busyInCold = ConcurrentHashMap.newKeySet();

    CandidateReads(Platform platform) {
        this.platform = platform;
        worker = platform.worker(Platform.Job.PEER_READS);
    }

    /** @param reply gets nothing if there is no answer, or if the candidate has asked too soon */
    void answer(
            RemoteIdentity candidate,
            Supplier<Optional<CandidateAnswer>> read,
            Consumer<Optional<CandidateAnswer>> reply) {
        if (busyOnDisk.add(candidate)) {
            worker.execute(() -> ColdHistory.withoutWaiting(() -> run(new Job(candidate, read, reply), busyOnDisk)));
        } else {
            reply.accept(Optional.empty());
        }
    }

    private void run(Job job, Set<RemoteIdentity> busy) {
        long startMicros = platform.processorMicros();
        Runnable next = () -> job.reply.accept(Optional.empty());
        try {
            Optional<CandidateAnswer> answer = job.read.get();
            next = () -> job.reply.accept(answer);
        } catch (ColdReadException notOnThisThread) {
            next = () -> runInCold(job);
        } finally {
            Runnable afterTheRest = next;
            worker.after(platform.processorMicros() - startMicros, () -> {
                busy.remove(job.candidate);
                afterTheRest.run();
            });
        }
    }

    /** While an earlier answer waits for the store, the candidate gets no batches, and asks the others. */
    private void runInCold(Job job) {
        if (busyInCold.add(job.candidate)) {
            Objects.requireNonNull(platform.cold()).reads().execute(() -> run(job, busyInCold));
        } else {
            job.reply.accept(Optional.of(new CandidateAnswer.Batches(List.of())));
        }
    }
}
