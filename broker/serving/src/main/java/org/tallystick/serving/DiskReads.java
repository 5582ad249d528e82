package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.ledger.wire.QueryError;

/**
 * Runs a shard's reads on the host's readers, a few at a time, with the connections taking turns. The stored log trails
 * the announcements, so each read names the height that it needs, and is tried again until the log has it.
 */
final class DiskReads {
    static final int MAX_RUNNING_PER_CONNECTION = 4;
    static final int MAX_WAITING_PER_CONNECTION = 16_384;
    static final int MAX_WAITING = 262_144;

    /** The wait between two tries starts at one turn of the replica, and doubles this many times. */
    private static final int MAX_DOUBLINGS = 6;

    private static final long MAX_RETRIES = NodeDurations.GIVE_UP_MICROS / (NodeDurations.TURN_MICROS << MAX_DOUBLINGS);

    /** @param work runs on a reader, and returns what to do with its result on the shard's thread */
    private record Read(
            int partition,
            long height,
            Function<LogReader, Runnable> work,
            Consumer<QueryError> onFailure,
            int retries) {}

    private final Shard shard;
    private final Consumer<Runnable> readers;
    private final int maxRunning;
    private final IntConsumer gauge;
    private final SequencedSet<Queue> turns = new LinkedHashSet<>();
    private int running;
    private int unfinished;

    /** @param gauge is told of each change in the number of unfinished reads */
    DiskReads(Shard shard, Consumer<Runnable> readers, int maxRunning, IntConsumer gauge) {
        this.gauge = gauge;
        this.shard = shard;
        this.readers = readers;
        this.maxRunning = maxRunning;
    }

    /** @param cold takes over the reads that need cold history. Null for that queue itself */
    Queue newQueue(Session session, @Nullable Queue cold) {
        return new Queue(session, cold);
    }

    /** One connection's reads. */
    final class Queue {
        private final Session session;
        private final @Nullable Queue cold;
        private final ArrayDeque<Read> waiting = new ArrayDeque<>(1);
        private int ownRunning;
        private int ownUnfinished;
        private boolean isClosed;

        private Queue(Session session, @Nullable Queue cold) {
            this.cold = cold;
            this.session = session;
        }

        /** Calls one of the two consumers, on the shard's thread, unless the queue is closed first. */
        <T> void add(
                int partition,
                long height,
                Function<LogReader, T> work,
                Consumer<T> onResult,
                Consumer<QueryError> onFailure) {
            if (takePlace(onFailure)) {
                enqueue(new Read(partition, height, bind(work, onResult), onFailure, 0));
            }
        }

        /** The same, but it also waits a while for what the replica {@linkplain OwedHeights owes}. The work is given that height. */
        <T> void addAfterOwed(
                int partition,
                long height,
                BiFunction<LogReader, Long, T> work,
                Consumer<T> onResult,
                Consumer<QueryError> onFailure) {
            if (takePlace(onFailure)) {
                shard.owedHeights.ask(partition, owed -> {
                    long needed = Math.max(height, Math.min(owed, shard.heights.of(partition)));
                    enqueue(new Read(partition, needed, bind(log -> work.apply(log, owed), onResult), onFailure, 0));
                });
            }
        }

        private void handOver(Read read) {
            if (cold == null) {
                read.onFailure().accept(QueryError.UNAVAILABLE);
            } else if (cold.takePlace(read.onFailure())) {
                cold.enqueue(read);
            }
        }

        private boolean takePlace(Consumer<QueryError> onFailure) {
            // A connection's first few reads are always taken, so that others cannot shut it out by filling the shard.
            if (ownUnfinished >= MAX_WAITING_PER_CONNECTION
                    || (unfinished >= MAX_WAITING && ownUnfinished >= 2 * MAX_RUNNING_PER_CONNECTION)) {
                onFailure.accept(QueryError.BUSY);
                return false;
            }
            count(1);
            return true;
        }

        private static <T> Function<LogReader, Runnable> bind(Function<LogReader, T> work, Consumer<T> onResult) {
            return reader -> {
                T result = work.apply(reader);
                return () -> onResult.accept(result);
            };
        }

        void close() {
            isClosed = true;
            count(-waiting.size());
            waiting.clear();
            // No turn comes while an object store hangs.
            turns.remove(this);
        }

        private void enqueue(Read read) {
            if (isClosed) {
                count(-1);
                return;
            }
            waiting.add(read);
            resume();
        }

        /** Goes on after the connection's link has drained. */
        void resume() {
            askForTurn();
            startReads();
        }

        private void askForTurn() {
            if (mayStart()) {
                turns.add(this);
            }
        }

        /** What is read stays in memory until the client takes it, so nothing is read for one that has stopped. */
        private boolean mayStart() {
            int allowed = shard.unread.isCrowded() ? 1 : MAX_RUNNING_PER_CONNECTION;
            return !waiting.isEmpty() && ownRunning < allowed && session.isWritable();
        }

        private void count(int reads) {
            ownUnfinished += reads;
            unfinished += reads;
            gauge.accept(reads);
        }
    }

    private void startReads() {
        while (running < maxRunning && !turns.isEmpty()) {
            Queue queue = turns.removeFirst();
            if (queue.mayStart()) {
                Read read = queue.waiting.remove();
                running++;
                queue.ownRunning++;
                queue.askForTurn();
                readers.accept(() -> runOnReader(queue, read));
            }
        }
    }

    private void runOnReader(Queue queue, Read read) {
        var log = new LogReader(shard.history, shard.inspector::roster, shard.heededHeight);
        Runnable outcome = () -> read.onFailure().accept(QueryError.UNAVAILABLE);
        try {
            if (log.height(read.partition()) >= read.height()) {
                shard.servingCounters.diskReads.increment();
                outcome = read.work().apply(log);
            } else if (read.retries() < MAX_RETRIES) {
                outcome = () -> retryLater(queue, read);
            }
        } catch (ColdReadException notOnThisThread) {
            outcome = () -> queue.handOver(read);
        } catch (DamagedHistoryException damage) {
            outcome = () -> {
                shard.servingCounters.damagedReads.add(damage.isOutage() ? 0 : 1);
                shard.host.onDamage(read.partition(), damage);
                read.onFailure().accept(damage.isOutage() ? QueryError.UNAVAILABLE : QueryError.DAMAGED);
            };
        } finally {
            // Also after an unforeseen exception, which goes on to the host: the read's place must not be lost.
            Runnable decided = outcome;
            shard.thread.execute(() -> finish(queue, decided));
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
        shard.settle();
    }

    private void retryLater(Queue queue, Read read) {
        queue.count(1);
        long delayMicros = NodeDurations.TURN_MICROS << Math.min(read.retries(), MAX_DOUBLINGS);
        var again = new Read(read.partition(), read.height(), read.work(), read.onFailure(), read.retries() + 1);
        shard.thread.schedule(delayMicros, () -> queue.enqueue(again));
    }
}
