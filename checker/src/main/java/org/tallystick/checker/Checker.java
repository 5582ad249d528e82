package org.tallystick.checker;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.tallystick.checker.history.History;
import org.tallystick.checker.receipt.ReceiptVerifier;

/**
 * Merges the history files of a run and checks every message against P1 to P6.
 *
 * <p>Every promise speaks of one partition, so the history is judged a few shards at a time. Memory grows with the
 * messages in those shards, and not with the number of readers or the size of the whole run.
 */
public final class Checker {
    private static final int MAX_THREADS = 16;

    private Checker() {}

    /** Judges all history files in or below the directory. Throws if they are missing or incomplete. */
    public static Verdict judge(Path directory, Rules rules) throws IOException {
        Path roster = rules.roster();
        ReceiptVerifier verifier = roster == null ? null : new ReceiptVerifier(roster);
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        try (var history = History.open(directory);
                var pool = Executors.newFixedThreadPool(threads)) {
            var timeline = new Timeline(rules);
            history.replayRun(timeline);
            var shards = new ArrayList<Callable<Findings>>();
            for (int i = 0; i < History.SHARDS; i++) {
                int shard = i;
                shards.add(() -> new ShardJudge(rules, timeline, verifier).judge(history, shard));
            }
            var all = new Findings();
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
