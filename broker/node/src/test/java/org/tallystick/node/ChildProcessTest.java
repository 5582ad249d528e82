package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.ChildProcess;

/** A child and its keeper end even while every thread of the common pool is blocked. */
class ChildProcessTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final int BLOCKERS = 2 * ForkJoinPool.getCommonPoolParallelism() + 8;

    @TempDir
    Path folder;

    private final Semaphore gate = new Semaphore(0);

    @BeforeEach
    void fillTheCommonPool() throws InterruptedException {
        var blocked = new Semaphore(0);
        for (int i = 0; i < BLOCKERS; i++) {
            ForkJoinPool.commonPool().execute(() -> {
                blocked.release();
                gate.acquireUninterruptibly();
            });
        }
        blocked.acquire(ForkJoinPool.getCommonPoolParallelism());
    }

    @AfterEach
    void freeTheCommonPool() {
        gate.release(BLOCKERS);
    }

    @Test
    void killingReturnsAndLeavesNoKeeper() throws IOException {
        ChildProcess child = sleeper();
        ProcessHandle keeper = keeperOf(child);

        assertThat(CompletableFuture.runAsync(child::kill, Thread.ofPlatform().daemon()::start))
                .succeedsWithin(PATIENCE);

        assertThat(keeper.isAlive()).isFalse();
    }

    @Test
    void waitingForAChildThatDoesNotEndKillsIt() throws IOException {
        ChildProcess child = sleeper();

        assertThat(CompletableFuture.supplyAsync(
                        () -> child.awaitExit(Duration.ofMillis(10)),
                        Thread.ofPlatform().daemon()::start))
                .succeedsWithin(PATIENCE)
                .isEqualTo(128 + 9);
    }

    /** A keeper that stayed would one day kill whichever process had been given the child's ID. */
    @Test
    void theKeeperEndsWithAChildThatNobodyWaitsFor() throws IOException, InterruptedException {
        ChildProcess child = sleeper();
        ProcessHandle keeper = keeperOf(child);

        child.process().toHandle().destroyForcibly();

        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (keeper.isAlive() && System.nanoTime() - deadline < 0) {
            TimeUnit.MILLISECONDS.sleep(10);
        }
        assertThat(keeper.isAlive()).isFalse();
    }

    private ChildProcess sleeper() throws IOException {
        return ChildProcess.start(List.of("sleep", "600"), folder.resolve("log"));
    }

    /** A process's arguments show a moment after it has been started. */
    private static ProcessHandle keeperOf(ChildProcess child) {
        child.resume();
        String arguments = "keeper " + child.process().pid();
        return ProcessHandle.current()
                .children()
                .filter(process -> process.info().commandLine().orElse("").endsWith(arguments))
                .findAny()
                .orElseThrow();
    }
}
