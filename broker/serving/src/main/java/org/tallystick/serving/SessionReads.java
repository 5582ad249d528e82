package org.tallystick.serving;

import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.QueryError;

/**
 * One connection's two ways to the disk. Live traffic waits on questions and on the last few seconds' batches, so those are read
 * promptly. Old history has its own queue and readers, and can never get in front of them. A read of either kind that turns out to need
 * cold history moves to a third, so an object store that hangs holds up neither.
 */
final class SessionReads {
    private static final int MAX_PROMPT_BYTES = 128 * Limits.KIB;
    private static final int MAX_BACKLOG_BYTES = 512 * Limits.KIB;

    private final Session session;
    private final Shard shard;
    private final DiskReads.Queue prompt;
    private final DiskReads.Queue backlog;
    private final DiskReads.Queue cold;

    SessionReads(Session session) {
        this.session = session;
        this.shard = session.shard;
        this.cold = shard.coldReads.newQueue(session, null);
        this.prompt = shard.promptReads.newQueue(session, cold);
        this.backlog = shard.backlogReads.newQueue(session, cold);
    }

    /**
     * How far an answer reaches.
     *
     * @param height the stored log holds this much, which is at least all that had been announced
     * @param possiblyStale true unless that is known to include all that this node has attested
     */
    record Reach(long height, boolean possiblyStale) {}

    /**
     * Asks the log a question, once it holds all that has been announced.
     *
     * <p>A standing marks the answers that follow it. One found while the node was cut off must not go out behind
     * "catching up" or "current" (P7), so a change of standing starts the question again.
     *
     * @param isForAQuorum whether a client may conclude from a quorum of such answers that the log holds nothing newer
     */
    <T> void lookUp(
            int partition,
            boolean isForAQuorum,
            BiFunction<LogReader, Reach, T> work,
            Consumer<T> onResult,
            Consumer<QueryError> onFailure) {
        QueryError error = session.errorFor(partition);
        if (error != null) {
            onFailure.accept(error);
            return;
        }
        long announced = shard.heights.of(partition);
        int standingChanges = shard.standingChanges;
        Consumer<T> unlessOutdated = result -> {
            if (standingChanges == shard.standingChanges) {
                onResult.accept(result);
            } else {
                lookUp(partition, isForAQuorum, work, onResult, onFailure);
            }
        };
        if (!isForAQuorum) {
            prompt.add(
                    partition,
                    announced,
                    log -> work.apply(log, new Reach(announced, true)),
                    unlessOutdated,
                    onFailure);
            return;
        }
        prompt.addAfterOwed(
                partition,
                announced,
                (log, owed) -> {
                    long stored = log.height(partition);
                    return work.apply(log, new Reach(Math.max(announced, Math.min(owed, stored)), stored < owed));
                },
                unlessOutdated,
                onFailure);
    }

    /** For an answer that claims nothing about what the log lacks. */
    <T> void lookUp(
            int partition, BiFunction<LogReader, Reach, T> work, Consumer<T> onResult, Consumer<QueryError> onFailure) {
        lookUp(partition, false, work, onResult, onFailure);
    }

    /** Reads on from a height below the announced one. The work is given the limit that it must keep to. */
    void readRange(
            int partition,
            long afterHeight,
            int wantedBytes,
            BiFunction<LogReader, Integer, ReadResult> work,
            Consumer<ReadResult> onResult,
            Consumer<QueryError> onFailure) {
        if (shard.lostPartitions.contains(partition)) {
            onFailure.accept(QueryError.UNAVAILABLE);
            return;
        }
        shard.readClock();
        // A client can do nothing until it has the governance log.
        boolean isPrompt =
                shard.recentHeights.isRecentAfter(partition, afterHeight) || partition == Catalog.GOVERNANCE_PARTITION;
        int limitBytes = Math.min(wantedBytes, isPrompt ? MAX_PROMPT_BYTES : MAX_BACKLOG_BYTES);
        Consumer<ReadResult> counted = result -> {
            if (!isPrompt && result instanceof ReadResult.Range range) {
                shard.servingCounters.backlogBytes.add(range.delivery().sizeBytes());
            }
            onResult.accept(result);
        };
        (isPrompt ? prompt : backlog)
                .add(partition, afterHeight + 1, log -> work.apply(log, limitBytes), counted, onFailure);
    }

    void resume() {
        prompt.resume();
        backlog.resume();
        cold.resume();
    }

    void close() {
        prompt.close();
        backlog.close();
        cold.close();
    }
}
