package org.tallystick.node;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.governance.UnknownLevelException;
import org.tallystick.node.logs.LogLimiter;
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
        if (args.length == 0) {
            halt(EXIT_MISCONFIGURED, "Give the node's configuration file.", null);
        }
        run(Stream.of(args).map(Path::of).toList(), _ -> Interceptors.DIRECT);
    }

    public static void run(Path configFile, Function<NodeConfig, Interceptors> interceptors) {
        run(List.of(configFile), interceptors);
    }

    /**
     * Makes this process a node, with the groups that the files list. It never returns: SIGTERM ends it gracefully, and a failure or the
     * loss of its last group ends it at once.
     */
    public static void run(List<Path> configFiles, Function<NodeConfig, Interceptors> interceptors) {
        Thread.setDefaultUncaughtExceptionHandler(NodeMain::onFailure);
        // Alongside recovery, so that a restart is over sooner.
        Thread.ofPlatform().name("preload").daemon().start(Transport::preload);
        try {
            var groups = new HostedGroups(configFiles, interceptors, NodeMain::onFailure);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(groups), "shutdown"));
            throw groups.run();
        } catch (ConfigException e) {
            halt(EXIT_MISCONFIGURED, e.getMessage(), null);
        } catch (RuntimeException | InterruptedException e) {
            onFailure(Thread.currentThread(), e);
        }
    }

    private static void stop(HostedGroups groups) {
        LOG.info("Stopping.");
        try {
            groups.stop();
            LOG.info("Stopped cleanly.");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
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
