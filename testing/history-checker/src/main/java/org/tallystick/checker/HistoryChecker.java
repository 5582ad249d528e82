package org.tallystick.checker;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.tallystick.checker.history.RecordedHistory;
import org.tallystick.checker.receipt.ReceiptVerifier;

/**
 * Merges the history files of a run and checks every message against P1 to P6.
 *
 * <p>Every promise speaks of one partition, so the history is judged a few shards at a time. Memory grows with the
 * messages in those shards, and not with the number of readers or the size of the whole run.
 */
public final class HistoryChecker {
    private static final int MAX_THREADS = 16;

    private HistoryChecker() {}

    /** Judges all history files in or below the directory. Throws if they are missing or incomplete. */
    public static HistoryVerdict judge(Path directory, CheckRules rules) throws IOException {
        Path roster = rules.roster();
        ReceiptVerifier verifier = roster == null ? null : new ReceiptVerifier(roster);
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        try (var history = RecordedHistory.open(directory);
                var pool = Executors.newFixedThreadPool(threads)) {
            var timeline = new Timeline(rules);
            history.replayRun(timeline);
            var shards = new ArrayList<Callable<VerdictBuilder>>();
            for (int i = 0; i < RecordedHistory.SHARDS; i++) {
                int shard = i;
                shards.add(() -> new ShardChecker(rules, timeline, verifier).judge(history, shard));
            }
            var all = new VerdictBuilder();
            for (var result : pool.invokeAll(shards)) {
                all.add(result.get());
            }
            return all.verdict();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The checker was interrupted.");
        } catch (ExecutionException e) {
            throw new IOException("Could not judge " + directory + ": " + e.getCause(), e);
        }
    }
}
