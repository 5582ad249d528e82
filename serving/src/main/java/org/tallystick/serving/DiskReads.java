package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.wire.Problem;

/**
 * Runs a shard's reads on the host's readers, a few at a time, with the connections taking turns. The stored log trails
 * the announcements, so each read names the height that it needs, and is tried again until the log has it.
 */
final class DiskReads {
    static final int MAX_RUNNING = 16;
    static final int MAX_RUNNING_PER_CONNECTION = 4;
    static final int MAX_WAITING_PER_CONNECTION = 16_384;
    static final int MAX_WAITING = 262_144;

    private static final long FIRST_RETRY_MICROS = 1_000;
    private static final long MAX_RETRY_MICROS = 64_000;
    /** About ten seconds. A node whose disk is that far behind is better left. */
    private static final int MAX_RETRIES = 160;

    /** @param work runs on a reader, and returns what to do with its result on the shard's thread */
    private record Read(
            int partition, long height, Function<LogReader, Runnable> work, Consumer<Problem> onFailure, int retries) {}

    private final LogReader log;
    private final ServingHost host;
    private final ShardThread thread;
    private final Counters counters;
    private final Runnable afterResult;
    private final ArrayDeque<Queue> turns = new ArrayDeque<>();
    private int running;
    private int unfinished;

    DiskReads(History history, ServingHost host, ShardThread thread, Counters counters, Runnable afterResult) {
        this.log = new LogReader(history);
        this.host = host;
        this.thread = thread;
        this.counters = counters;
        this.afterResult = afterResult;
    }

    Queue newQueue() {
        return new Queue();
    }

    /** One connection's reads. */
    final class Queue {
        private final ArrayDeque<Read> waiting = new ArrayDeque<>(1);
        private int ownRunning;
        private int ownUnfinished;
        private boolean hasTurn;
        private boolean isClosed;

        /** Calls one of the two consumers, on the shard's thread, unless the queue is closed first. */
        <T> void add(
                int partition,
                long height,
                Function<LogReader, T> work,
                Consumer<T> onResult,
                Consumer<Problem> onFailure) {
            // A connection's first few reads are always taken, so that others cannot shut it out by filling the shard.
            if (ownUnfinished >= MAX_WAITING_PER_CONNECTION
                    || (unfinished >= MAX_WAITING && ownUnfinished >= 2 * MAX_RUNNING_PER_CONNECTION)) {
                onFailure.accept(Problem.BUSY);
                return;
            }
            count(1);
            Function<LogReader, Runnable> bound = reader -> {
                T result = work.apply(reader);
                return () -> onResult.accept(result);
            };
            enqueue(new Read(partition, height, bound, onFailure, 0));
        }

        void close() {
            isClosed = true;
            count(-waiting.size());
            waiting.clear();
        }

        private void enqueue(Read read) {
            if (isClosed) {
                count(-1);
                return;
            }
            waiting.add(read);
            askForTurn();
            startReads();
        }

        private void askForTurn() {
            if (!hasTurn && !waiting.isEmpty() && ownRunning < MAX_RUNNING_PER_CONNECTION) {
                hasTurn = true;
                turns.add(this);
            }
        }

        private void count(int reads) {
            ownUnfinished += reads;
            unfinished += reads;
        }
    }

    private void startReads() {
        while (running < MAX_RUNNING && !turns.isEmpty()) {
            Queue queue = turns.remove();
            queue.hasTurn = false;
            Read read = queue.waiting.poll();
            if (read != null) {
                running++;
                queue.ownRunning++;
                queue.askForTurn();
                host.read(() -> runOnReader(queue, read));
            }
        }
    }

    private void runOnReader(Queue queue, Read read) {
        Runnable outcome = () -> read.onFailure().accept(Problem.UNAVAILABLE);
        try {
            if (log.height(read.partition()) >= read.height()) {
                counters.diskReads.increment();
                outcome = read.work().apply(log);
            } else if (read.retries() < MAX_RETRIES) {
                outcome = () -> retryLater(queue, read);
            }
        } catch (DamagedHistoryException damage) {
            outcome = () -> {
                counters.damagedReads.increment();
                host.onDamage(read.partition(), damage);
                read.onFailure().accept(Problem.DAMAGED);
            };
        } finally {
            // Also after an unforeseen exception, which goes on to the host: the read's place must not be lost.
            Runnable decided = outcome;
            thread.execute(() -> finish(queue, decided));
        }
    }

    private void finish(Queue queue, Runnable outcome) {
        running--;
        queue.ownRunning--;
        queue.count(-1);
        if (!queue.isClosed) {
            outcome.run();
            queue.askForTurn();
        }
        startReads();
        afterResult.run();
    }

    private void retryLater(Queue queue, Read read) {
        queue.count(1);
        long delayMicros = Math.min(FIRST_RETRY_MICROS << Math.min(read.retries(), 16), MAX_RETRY_MICROS);
        var again = new Read(read.partition(), read.height(), read.work(), read.onFailure(), read.retries() + 1);
        thread.schedule(delayMicros, () -> queue.enqueue(again));
    }
}
