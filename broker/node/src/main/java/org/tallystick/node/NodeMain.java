package org.tallystick.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.governance.UnknownLevelException;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.logs.LogLines;
import org.tallystick.storage.device.StorageException;
import org.tallystick.transport.Transport;

/** Runs one node until it is told to stop, or can no longer keep its promises. */
public final class NodeMain {
    /** The node had to stop: its disk failed or is full, or it has a bug. */
    public static final int EXIT_FAILED = 1;

    /** The node did not start, because of its configuration, its release, its ports, or too little heap or too few files. */
    public static final int EXIT_MISCONFIGURED = 2;

    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    private NodeMain() {}

    public static void main(String[] args) {
        if (args.length != 1) {
            halt(EXIT_MISCONFIGURED, "Give one argument: the node's configuration file.", null);
        }
        run(Path.of(args[0]), _ -> Interceptors.DIRECT);
    }

    /** Makes this process a node. It never returns: SIGTERM ends it gracefully, and a failure or the loss of its seat ends it at once. */
    public static void run(Path configFile, Function<NodeConfig, Interceptors> interceptors) {
        Thread.setDefaultUncaughtExceptionHandler(NodeMain::onFailure);
        // Alongside recovery, so that a restart is over sooner.
        Thread.ofPlatform().name("preload").daemon().start(Transport::preload);
        try {
            while (true) {
                // Once the roster has changed the node's keys or addresses, this finds the next ones or says why it
                // cannot go on.
                NodeConfig config = NodeConfig.read(configFile);
                LogLines.nameNode(config.seat());
                Preflight.requireResources(config);
                Preflight.awaitAddresses(config);
                Node node = Node.start(config, interceptors.apply(config), NodeMain::onFailure);
                runUntilReplaced(node, config);
            }
        } catch (ConfigException e) {
            halt(EXIT_MISCONFIGURED, e.getMessage(), null);
        } catch (RuntimeException | InterruptedException e) {
            onFailure(Thread.currentThread(), e);
        }
    }

    private static void runUntilReplaced(Node node, NodeConfig config) throws InterruptedException {
        var hook = new Thread(() -> stop(node, config.handOverLimit()), "shutdown");
        Runtime.getRuntime().addShutdownHook(hook);
        node.awaitReplacement();
        node.close();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException alreadyStopping) {
            Thread.currentThread().join();
        }
    }

    private static void stop(Node node, Duration handOverLimit) {
        LOG.info("Stopping.");
        try {
            if (!node.leave(handOverLimit) && handOverLimit.isPositive()) {
                LOG.warn(
                        "Handing over took more than {} s. Nothing is lost, but some messages will be late.",
                        handOverLimit.toSeconds());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        node.close();
        LOG.info("Stopped cleanly.");
        LogLimiter.awaitWritten();
    }

    private static void onFailure(Thread thread, Throwable failure) {
        if (failure instanceof StorageException) {
            halt(EXIT_FAILED, failure.getMessage(), null);
        }
        if (failure instanceof UnknownLevelException) {
            halt(EXIT_MISCONFIGURED, failure.getMessage(), null);
        }
        halt(
                EXIT_FAILED,
                "This node has stopped after an internal error on its thread \"" + thread.getName()
                        + "\". Nothing acknowledged is lost. Start it again, and report the trace below."
                        + " Do not delete the data folder: it holds the votes this node has already cast.",
                failure);
    }

    /** Skips the clean stop, which would write to a disk or from a state that can no longer be trusted. */
    private static void halt(int exitCode, @Nullable String message, @Nullable Throwable trace) {
        try {
            LOG.error(message, trace);
            LogLimiter.awaitWritten();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }
}
