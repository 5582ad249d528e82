package org.tallystick.faults;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.node.Interceptors;
import org.tallystick.node.Node;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Launched;

/**
 * A real node, with its sockets, TLS and disk, on threads of this JVM. It is for tests of clients, gateways and commands, and costs a
 * fraction of a process. Give {@code NodeInThisJvm::new} to a {@code LocalExchange}. It logs to this JVM's error output.
 *
 * <p>A test of what a node survives needs a process. This cannot be paused and does not change its keys, and {@link #kill} closes
 * its store in good order.
 */
public final class NodeInThisJvm implements Launched {
    private static final int EXIT_ON_SIGKILL = 137;
    private static final Duration CLOSE_PATIENCE = Duration.ofMinutes(2);

    private final CompletableFuture<Integer> askedToExit = new CompletableFuture<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile boolean hasFailed;

    public NodeInThisJvm(ExchangeFolder folder, int member, int group) {
        // As in a process, an exception on any of its threads ends the node.
        var threads = new ThreadGroup("node-" + folder.nodeNumber(member, group)) {
            @Override
            public void uncaughtException(Thread thread, Throwable failure) {
                fail(thread, failure);
            }
        };
        Thread.ofPlatform().group(threads).name(threads.getName()).daemon().start(() -> {
            try {
                run(NodeConfig.read(folder.configFile(member, group)));
            } catch (InterruptedException | RuntimeException | Error e) {
                fail(Thread.currentThread(), e);
            } finally {
                closed.complete(null);
            }
        });
    }

    private void run(NodeConfig config) throws InterruptedException {
        try (Node node = Node.start(config, Interceptors.DIRECT, this::fail)) {
            if (askedToExit.join() == EXIT_ON_SIGTERM) {
                node.leave(config.handOverLimit());
            }
        }
    }

    private void fail(Thread thread, Throwable failure) {
        hasFailed = true;
        askedToExit.complete(NodeMain.EXIT_FAILED);
        new IllegalStateException("A node has failed on " + thread, failure).printStackTrace();
    }

    @Override
    public OptionalInt exitCode() {
        return closed.isDone() ? OptionalInt.of(awaitExit(Duration.ZERO)) : OptionalInt.empty();
    }

    /** Hands nothing over, so that to the others it is as sudden as a kill. */
    @Override
    public void kill() {
        askedToExit.complete(EXIT_ON_SIGKILL);
        awaitExit(CLOSE_PATIENCE);
    }

    @Override
    public void askToStop() {
        askedToExit.complete(EXIT_ON_SIGTERM);
    }

    /** Threads cannot be killed, so this throws if the time runs out. */
    @Override
    public int awaitExit(Duration patience) {
        closed.copy().orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).join();
        return hasFailed ? NodeMain.EXIT_FAILED : askedToExit.join();
    }

    @Override
    public Process process() {
        throw needsAProcess();
    }

    @Override
    public void pause() {
        throw needsAProcess();
    }

    @Override
    public void resume() {
        throw needsAProcess();
    }

    private static UnsupportedOperationException needsAProcess() {
        return new UnsupportedOperationException(
                "This node runs in the test's JVM. Start it with LaunchOptions instead.");
    }
}
