package org.tallystick.node.local;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * A child process that cannot outlive this one. A small shell beside it reads signal names from a pipe, and kills the
 * child when the pipe closes. That works even if this process dies by kill -9 while the child is paused.
 *
 * <p>Nothing here uses {@link Process#onExit}. It completes on the common pool, whose threads may all be waiting for the caller.
 */
public final class ChildProcess implements Launched {
    /** Holds the child back until its keeper is running. {@code exec} keeps the process ID. */
    private static final String GATE = "read go && exec \"$@\"";

    private static final String KEEPER =
            "trap '' INT TERM HUP PIPE; while read signal; do kill -s \"$signal\" \"$1\"; echo; done; kill -s KILL \"$1\"";

    private final Process process;
    private final Process keeper;
    private final CompletableFuture<Void> bothEnded = new CompletableFuture<>();

    private ChildProcess(Process process, Process keeper) {
        this.process = process;
        this.keeper = keeper;
    }

    /** Both of the child's outputs are appended to {@code log}. */
    public static ChildProcess start(List<String> command, Path log) throws IOException {
        var gated = new ArrayList<>(List.of("/bin/sh", "-c", GATE, "gate"));
        gated.addAll(command);
        Process process = new ProcessBuilder(gated)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
        try {
            Process keeper = new ProcessBuilder("/bin/sh", "-c", KEEPER, "keeper", Long.toString(process.pid()))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            var child = new ChildProcess(process, keeper);
            Thread.ofPlatform().daemon().name("keeper-of-" + process.pid()).start(child::endKeeperWithChild);
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            return child;
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
    }

    /** Once the child has ended, its ID may be given to another process, which the keeper must not kill. */
    private void endKeeperWithChild() {
        try {
            process.waitFor();
            keeper.toHandle().destroyForcibly();
            keeper.waitFor();
            bothEnded.complete(null);
        } catch (InterruptedException e) {
            bothEnded.completeExceptionally(e);
        }
    }

    @Override
    public Process process() {
        return process;
    }

    @Override
    public OptionalInt exitCode() {
        return process.isAlive() ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
    }

    @Override
    public void pause() {
        signal("STOP");
    }

    @Override
    public void resume() {
        signal("CONT");
    }

    @Override
    public void kill() {
        process.destroyForcibly();
        bothEnded.join();
    }

    @Override
    public void askToStop() {
        process.toHandle().destroy();
        resume();
    }

    @Override
    public int awaitExit(Duration patience) {
        try {
            process.waitFor(patience);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        kill();
        return process.exitValue();
    }

    private synchronized void signal(String name) {
        if (!process.isAlive()) {
            return;
        }
        try {
            BufferedWriter commands = keeper.outputWriter();
            commands.write(name + "\n");
            commands.flush();
            BufferedReader confirmations = keeper.inputReader();
            confirmations.readLine();
        } catch (IOException e) {
            if (process.isAlive()) {
                throw new UncheckedIOException("Cannot send SIG" + name + " to process " + process.pid(), e);
            }
        }
    }
}
