package org.tallystick.bench.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.MemberUse;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RowFile;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.Recorder;

/** Where all clients of a load process write down what happens to them. Thread-safe. */
final class Observations implements AutoCloseable {
    private static final int MAX_ERRORS_KEPT = 10;
    private static final int ONE_TIMED_IN = 64;

    final Recorder history;
    /** Rows of publisher, partition, offset, intended time and latency. */
    final RowFile acknowledgements;
    /** Rows of subscriber, partition, publisher, intended time and latency. */
    final RowFile deliveries;

    final Map<Integer, String> threadsOfSubscribers = new ConcurrentHashMap<>();
    final Drain drain = new Drain();
    final LongAdder acknowledged = new LongAdder();
    final LongAdder recordingNanos = new LongAdder();
    final LongAdder owed = new LongAdder();
    final LongAdder received = new LongAdder();
    final LongAdder dropped = new LongAdder();
    final LongAdder droppedUnoffered = new LongAdder();
    final LongAdder heldForMemory = new LongAdder();
    final LongAdder expired = new LongAdder();
    final LongAdder resent = new LongAdder();
    final LongAdder resendsAcknowledged = new LongAdder();

    private final AtomicLongArray ends;
    private final List<LoadResult.Gap> gaps = new ArrayList<>();
    private final List<String> firstErrors = new ArrayList<>();
    private final Queue<Runnable> beforeClosing = new ConcurrentLinkedQueue<>();
    private long errors;

    Observations(RunFolder folder, int process, int partitions) throws IOException {
        history = Recorder.create(folder.results(), "load-" + process);
        acknowledgements = new RowFile(folder.acknowledgementsFile(process));
        deliveries = new RowFile(folder.deliveriesFile(process));
        ends = new AtomicLongArray(partitions);
    }

    static long fingerprint(Payload payload) {
        byte[] key = payload.key();
        return Fingerprint.of(payload.value()) ^ (key == null ? 0 : Fingerprint.of(key));
    }

    static long fingerprint(byte @Nullable [] chainHash) {
        return chainHash == null ? 0 : Fingerprint.of(chainHash);
    }

    /** Call before writing to the history, so that the read-back covers all that the history holds. */
    void sawOffset(int partition, long offset) {
        if (ends.get(partition) <= offset) {
            ends.accumulateAndGet(partition, offset + 1, Math::max);
        }
    }

    /** Runs what records an answer. Every so many are timed, to estimate what the generator itself costs on the library's threads. */
    void timed(Runnable recording) {
        if (ThreadLocalRandom.current().nextInt(ONE_TIMED_IN) != 0) {
            recording.run();
            return;
        }
        long began = System.nanoTime();
        recording.run();
        recordingNanos.add(ONE_TIMED_IN * (System.nanoTime() - began));
    }

    /** For whoever holds back some of what it has seen. */
    void beforeClosing(Runnable handOn) {
        beforeClosing.add(handOn);
    }

    synchronized void gap(LoadResult.Gap gap) {
        gaps.add(gap);
    }

    synchronized void error(String client, Throwable cause) {
        if (errors++ < MAX_ERRORS_KEPT) {
            firstErrors.add(client + ": " + cause);
            System.err.println(firstErrors.getLast());
        }
    }

    synchronized LoadResult result(
            RunClock clock,
            List<String> lateness,
            List<LoadResult.Second> seconds,
            Map<String, ThreadUse> threads,
            List<MemberUse> uses) {
        long offsetMicros = clock.micros() - System.nanoTime() / 1000;
        return new LoadResult(
                clock.cutMicros(),
                clock.endMicros(),
                new LoadResult.Counts(
                        dropped.sum(),
                        droppedUnoffered.sum(),
                        heldForMemory.sum(),
                        errors,
                        expired.sum(),
                        resent.sum(),
                        resendsAcknowledged.sum()),
                lateness,
                seconds,
                threads,
                Map.copyOf(threadsOfSubscribers),
                IntStream.range(0, ends.length()).mapToLong(ends::get).toArray(),
                List.copyOf(gaps),
                drain.result(),
                uses.stream().map(use -> use.laterBy(offsetMicros)).toList(),
                List.copyOf(firstErrors));
    }

    @Override
    public void close() throws IOException {
        try (history;
                acknowledgements;
                deliveries) {
            for (Runnable handOn; (handOn = beforeClosing.poll()) != null; ) {
                handOn.run();
            }
            history.ended(System.currentTimeMillis());
        }
    }
}
