package org.tallystick.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.node.logs.LogLines;
import org.tallystick.node.monitor.NodePorts;
import org.tallystick.storage.device.StorageException;

/**
 * The groups that one process hosts. It follows the lists in its configuration files: a group that is taken off one hands over and
 * stops, and one that is put back starts. A group that cannot start is tried again when its file changes, or every few seconds if its disk or a port is at fault. The others go on.
 */
final class HostedGroups {
    private static final Logger LOG = LoggerFactory.getLogger(HostedGroups.class);
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

    /** As a service manager would restart a node. A start may mend what the one before has found, such as a damaged index. */
    private static final Duration RETRY_GAP = Duration.ofSeconds(5);

    /** @param places how many groups it listed at the start. Its budgets are divided by that, so it never hosts more */
    private record Listing(int places, List<Integer> groups, long modifiedMillis) {}

    private record Hosted(Path file, long modifiedMillis, long startedNanos, GroupRun run, Thread thread) {}

    private final Function<NodeConfig, Interceptors> interceptors;
    private final Thread.UncaughtExceptionHandler onFailure;
    private final Map<Path, Listing> listings = new ConcurrentSkipListMap<>();
    private final int places;
    private final Map<Integer, Hosted> hosted = new ConcurrentSkipListMap<>();
    private final Map<Integer, Hosted> reported = new HashMap<>();
    private final NodePorts httpPorts = new NodePorts(this::absentees);
    private final Semaphore ends = new Semaphore(0);
    private @Nullable SharedParts shared;
    private @Nullable NodeConfig first;
    private boolean isStopping;

    /** @throws ConfigException if a file cannot be read, or two list the same group */
    HostedGroups(
            List<Path> files,
            Function<NodeConfig, Interceptors> interceptors,
            Thread.UncaughtExceptionHandler onFailure) {
        this.interceptors = interceptors;
        this.onFailure = onFailure;
        for (Path file : files) {
            long modifiedMillis = file.toFile().lastModified();
            List<Integer> groups = NodeConfig.groupsIn(file);
            list(file, new Listing(groups.size(), groups, modifiedMillis));
        }
        places = listings.values().stream().mapToInt(Listing::places).sum();
    }

    /** Returns only once no group can run, with the reason of the last. */
    RuntimeException run() throws InterruptedException {
        while (true) {
            RuntimeException end = look();
            if (end != null) {
                return end;
            }
            var _ = ends.tryAcquire(LOOK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** All hand over at once. One that is still starting has nothing to hand over, and is not waited for. */
    void stop() throws InterruptedException {
        var leaving = new ArrayList<Thread>();
        synchronized (this) {
            isStopping = true;
            hosted.values().stream().filter(each -> each.run.askToStop()).forEach(each -> leaving.add(each.thread));
        }
        for (Thread thread : leaving) {
            thread.join();
        }
    }

    private synchronized @Nullable RuntimeException look() {
        if (isStopping) {
            return null;
        }
        List.copyOf(listings.keySet()).forEach(this::readIfChanged);
        Map.copyOf(hosted).forEach(this::dropIfDue);
        listings.forEach((file, listing) -> listing.groups.stream()
                .filter(group -> !hosted.containsKey(group))
                // One that is leaving keeps its place until it has gone.
                .limit(listing.places
                        - hosted.values().stream()
                                .filter(each -> each.file.equals(file))
                                .count())
                .toList()
                .forEach(group -> start(file, listing, group)));
        return reportRefusals();
    }

    private void readIfChanged(Path file) {
        Listing before = Objects.requireNonNull(listings.get(file));
        long modifiedMillis = file.toFile().lastModified();
        if (modifiedMillis == before.modifiedMillis) {
            return;
        }
        listings.put(file, new Listing(before.places, before.groups, modifiedMillis));
        try {
            list(file, new Listing(before.places, NodeConfig.groupsIn(file), modifiedMillis));
        } catch (ConfigException e) {
            LOG.warn("This node goes on with the groups {}. {}", before.groups, e.getMessage());
        }
    }

    private void list(Path file, Listing listing) {
        listings.forEach((other, its) -> {
            if (!other.equals(file) && its.groups.stream().anyMatch(listing.groups::contains)) {
                throw new ConfigException(file + " and " + other + " list the same group. A node hosts each group once,"
                        + " and two members never share a node.");
            }
        });
        listings.put(file, listing);
        if (listing.groups.size() > listing.places) {
            LOG.warn(lackOfPlaces(file, listing));
        }
    }

    private static String lackOfPlaces(Path file, Listing listing) {
        return file + " lists " + listing.groups.size() + " groups now, and the node has"
                + " divided its heap and its disk among " + listing.places + ". Restart it to host them all.";
    }

    private void dropIfDue(int group, Hosted each) {
        Listing listing = Objects.requireNonNull(listings.get(each.file));
        if (!listing.groups.contains(group) && !each.run.isAskedToStop()) {
            LOG.info("Group {} stops here, because {} no longer lists it.", group, each.file);
            var _ = each.run.askToStop();
        }
        if (each.run.isAskedToStop() && !each.thread.isAlive()) {
            LOG.info("Group {} has stopped, and its data folder is free.", group);
            hosted.remove(group);
        } else if (each.equals(reported.get(group))
                && (listing.modifiedMillis != each.modifiedMillis
                        || (mayPass(each.run.refusal())
                                && System.nanoTime() - each.startedNanos > RETRY_GAP.toNanos()))) {
            hosted.remove(group);
        }
    }

    private static boolean mayPass(@Nullable RuntimeException refusal) {
        return refusal instanceof StorageException || refusal instanceof BusyPortException;
    }

    private void start(Path file, Listing listing, int group) {
        var run = new GroupRun(
                () -> admitted(NodeConfig.read(file, group, listing.places)),
                config -> Node.start(config, sharedParts(config), interceptors.apply(config), onFailure),
                (config, isCalledOff) -> CandidateNode.run(config, places, httpPorts, isCalledOff, onFailure));
        Thread thread = Thread.ofPlatform().name("group-" + group).unstarted(() -> {
            if (places > 1) {
                LogLines.nameGroup(group);
            }
            run.run();
            ends.release();
        });
        hosted.put(group, new Hosted(file, listing.modifiedMillis, System.nanoTime(), run, thread));
        thread.start();
    }

    private synchronized NodeConfig admitted(NodeConfig config) {
        if (first == null) {
            first = config;
            LogLines.nameNode(config.memberName(), config.seat().groupId(), places);
        }
        Preflight.requireOneMember(first, config);
        Preflight.requireResources(config, places);
        return config;
    }

    private synchronized SharedParts sharedParts(NodeConfig config) {
        if (shared == null) {
            shared = new SharedParts(config, places, httpPorts, onFailure);
        }
        return shared;
    }

    /** Logs each once. If no group is left, it returns the last one's in place of logging it. */
    private @Nullable RuntimeException reportRefusals() {
        boolean isAnyLeft = hosted.values().stream().anyMatch(each -> each.run.refusal() == null);
        RuntimeException last = null;
        for (Map.Entry<Integer, Hosted> entry : hosted.entrySet()) {
            RuntimeException refusal = entry.getValue().run.refusal();
            if (refusal != null
                    && places > 1
                    && !entry.getValue().equals(reported.put(entry.getKey(), entry.getValue()))) {
                LOG.error(
                        "Group {} is not running. {}{}",
                        entry.getKey(),
                        refusal.getMessage(),
                        isAnyLeft && !mayPass(refusal)
                                ? " The other groups go on. Save " + entry.getValue().file + " to try this one again."
                                : "");
            }
            last = refusal;
        }
        return isAnyLeft ? null : last;
    }

    /** By group, why each that should be running is not. Any thread may ask. */
    private Map<Integer, String> absentees() {
        var reasons = new TreeMap<Integer, String>();
        listings.forEach((file, listing) -> listing.groups.forEach(group -> {
            Hosted each = hosted.get(group);
            if (each == null) {
                boolean hasAPlace = listing.groups.size() <= listing.places;
                reasons.put(
                        group,
                        hasAPlace ? "It is about to start." : "It is not running. " + lackOfPlaces(file, listing));
            } else if (!each.run.isServing()) {
                reasons.put(group, each.run.whyNotServing());
            }
        }));
        return reasons;
    }
}
