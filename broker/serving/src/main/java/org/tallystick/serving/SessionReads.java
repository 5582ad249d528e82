package org.tallystick.serving;

import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.QueryError;

/**
 * One connection's two ways to the disk. Live traffic waits on questions and on the last few seconds' batches, so those are read
 * promptly. Old history has its own queue and readers, and can never get in front of them.
 */
final class SessionReads {
    private static final int MAX_PROMPT_BYTES = 128 * Limits.KIB;
    private static final int MAX_BACKLOG_BYTES = 512 * Limits.KIB;

    private final Session session;
    private final Shard shard;
    private final DiskReads.Queue prompt;
    private final DiskReads.Queue backlog;

    SessionReads(Session session) {
        this.session = session;
        this.shard = session.shard;
        this.prompt = shard.promptReads.newQueue(session);
        this.backlog = shard.backlogReads.newQueue(session);
    }

    /**
     * Asks the log a question, once it holds all that has been announced. The work is given that height.
     *
     * <p>A standing marks the answers that follow it. One found while the node was cut off must not go out behind
     * "catching up" or "current" (P7), so a change of standing starts the question again.
     */
    <T> void lookUp(
            int partition, BiFunction<LogReader, Long, T> work, Consumer<T> onResult, Consumer<QueryError> onFailure) {
        QueryError error = session.errorFor(partition);
        if (error != null) {
            onFailure.accept(error);
            return;
        }
        long height = shard.heightOwed(partition);
        int standingChanges = shard.standingChanges;
        prompt.add(
                partition,
                height,
                log -> work.apply(log, height),
                result -> {
                    if (standingChanges == shard.standingChanges) {
                        onResult.accept(result);
                    } else {
                        lookUp(partition, work, onResult, onFailure);
                    }
                },
                onFailure);
    }

    /** Reads on from a height below the announced one. The work is given the limit that it must keep to. */
    void readRange(
            int partition,
            long afterHeight,
            int wantedBytes,
            BiFunction<LogReader, Integer, ReadResult> work,
            Consumer<ReadResult> onResult,
            Consumer<QueryError> onFailure) {
        shard.readClock();
        // A client can do nothing until it has the governance log.
        boolean isPrompt =
                shard.recentHeights.isRecentAfter(partition, afterHeight) || partition == Catalog.GOVERNANCE_PARTITION;
        int limitBytes = Math.min(wantedBytes, isPrompt ? MAX_PROMPT_BYTES : MAX_BACKLOG_BYTES);
        (isPrompt ? prompt : backlog)
                .add(partition, afterHeight + 1, log -> work.apply(log, limitBytes), onResult, onFailure);
    }

    void resume() {
        prompt.resume();
        backlog.resume();
    }

    void close() {
        prompt.close();
        backlog.close();
    }
}
