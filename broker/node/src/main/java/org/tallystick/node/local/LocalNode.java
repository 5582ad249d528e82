package org.tallystick.node.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.Folders;
import org.tallystick.config.KeyFile;
import org.tallystick.node.FirstStart;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.RollbackMark;

/** One member's node on this machine, through all its restarts. Thread-safe. */
public final class LocalNode {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(40);
    private static final int LOG_TAIL_LINES = 15;

    private final ExchangeFolder folder;
    private final int member;
    private final int group;
    private final List<Integer> groups;
    private final List<String> unexpectedExits = new ArrayList<>();
    private NodeLauncher launch;
    private @Nullable Launched running;
    private @Nullable Launched asked;

    LocalNode(ExchangeFolder folder, int member, List<Integer> groups, NodeLauncher launch) {
        this.groups = List.copyOf(groups);
        group = groups.getFirst();
        this.folder = folder;
        this.member = member;
        this.launch = launch;
    }

    public String name() {
        return folder.roster().memberName(member)
                + (groups.size() > 1 ? " in groups " + groups : group == 0 ? "" : " in group " + group);
    }

    public int member() {
        return member;
    }

    /** The first of its groups, in whose folder it logs. */
    public int group() {
        return group;
    }

    public List<Integer> groups() {
        return groups;
    }

    /** Starts it as it was last started. Returns without waiting for it to be ready. */
    public synchronized void start() {
        start(launch);
    }

    public synchronized void start(NodeLauncher how) {
        if (isRunning()) {
            throw new IllegalStateException("The node of " + name() + " is already running.");
        }
        launch = how;
        try {
            for (int each : groups) {
                KeyFile.makePrivate(folder.keyFile(member, each));
                permitUpgrade(each);
            }
            running = how.launch(folder, member, groups);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start the node of " + name(), e);
        }
    }

    /** A whole exchange in one folder is copied with its marks, so a copy of level 1 is as good as one of a later level. */
    private void permitUpgrade(int group) throws IOException {
        if (FirstStart.isOfLevelOne(folder.dataFolder(member, group))) {
            var _ = FirstStart.permit(folder.keyFile(member, group));
        }
    }

    /** SIGTERM, without waiting. */
    public synchronized void askToStop() {
        if (running != null) {
            asked = running;
            running.askToStop();
        }
    }

    /** SIGTERM, and waits. Returns the exit code, or nothing if it was not running. */
    public synchronized OptionalInt stop() {
        Launched stopping = release();
        if (stopping == null) {
            return OptionalInt.empty();
        }
        stopping.askToStop();
        return OptionalInt.of(stopping.awaitExit(STOP_PATIENCE));
    }

    /** kill -9, and waits. */
    public synchronized void kill() {
        Launched dying = release();
        if (dying != null) {
            dying.kill();
        }
    }

    /** Kills it and deletes all that its disk held, so that only its peers know of its votes. Its keys and configuration stay. */
    public synchronized void wipe() {
        kill();
        try {
            for (int each : groups) {
                NodeConfig config = NodeConfig.read(folder.configFile(member, each));
                Files.deleteIfExists(RollbackMark.fileOf(config));
                for (Path copy : config.rosterCopies()) {
                    Files.deleteIfExists(copy);
                }
                Folders.delete(folder.dataFolder(member, each));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete the data of " + name(), e);
        }
    }

    /** Freezes it with its connections open. */
    public synchronized void pause() {
        if (running != null) {
            running.pause();
        }
    }

    public synchronized void resume() {
        if (running != null) {
            running.resume();
        }
    }

    /** True also while it is paused. */
    public synchronized boolean isRunning() {
        OptionalInt exitCode = running == null ? OptionalInt.empty() : running.exitCode();
        if (exitCode.isPresent()) {
            if (exitCode.getAsInt() != Launched.EXIT_ON_SIGTERM || !Objects.equals(running, asked)) {
                unexpectedExits.add("The node of " + name() + " ended with code " + exitCode.getAsInt()
                        + ". The end of " + folder.logFile(member, group) + ":\n" + logTail());
            }
            running = null;
        }
        return running != null;
    }

    public synchronized Optional<Process> process() {
        return isRunning() ? Optional.ofNullable(running).map(Launched::process) : Optional.empty();
    }

    /** Describes each time that it ended without being stopped or killed from here. */
    public synchronized List<String> unexpectedExits() {
        isRunning();
        return List.copyOf(unexpectedExits);
    }

    /** All that its processes have printed. */
    public String log() {
        try {
            return new String(Files.readAllBytes(folder.logFile(member, group)), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "(no log: " + e + ")";
        }
    }

    private String logTail() {
        List<String> lines = log().lines().toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    }

    private @Nullable Launched release() {
        Launched released = isRunning() ? running : null;
        running = null;
        return released;
    }
}
