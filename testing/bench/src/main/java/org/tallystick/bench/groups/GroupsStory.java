package org.tallystick.bench.groups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.groups.SpreadLoad.Sending;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.node.local.ChildProcess;

/** What happens to the exchange while it is under load, step by step, and what the messages of each step felt of it. */
public final class GroupsStory {
    static final int FROZEN_MEMBER = 4;

    private static final int QUORUM = 5;
    private static final int MOST_STOPPED = 20;
    private static final String PROFILE = " --profile operator.profile";

    /** @param groupsOfAProcess 0 for as many as may be */
    public record Size(
            int groups, int groupsOfAProcess, double messagesPerSecond, int calmSeconds, int heartbeatMillis) {}

    private interface Act {
        /** Returns what there is to note. */
        String run() throws IOException, InterruptedException;
    }

    /** @param down the groups that had no quorum, whose messages are left out of its times */
    private record Step(
            String name, long fromNanos, long toNanos, double cpuSeconds, List<Integer> down, String note) {}

    private final Size size;
    private final Operator operator;
    private final NodeFleet fleet;
    private final List<Step> steps = new ArrayList<>();
    private final Path logs;
    private final List<Integer> stopped;
    private Collection<Sending> sendings = List.of();
    private long revokedNanos;

    private GroupsStory(Size size, Operator operator, NodeFleet fleet, Path logs) {
        this.logs = logs;
        this.size = size;
        this.operator = operator;
        this.fleet = fleet;
        stopped = IntStream.rangeClosed(1, Math.min(MOST_STOPPED, Math.ceilDiv(size.groups, 7)))
                .boxed()
                .toList();
    }

    /** Returns whether the promises held, and no publish failed. */
    public static boolean run(Size size, Path folder, Path logs) throws IOException, InterruptedException {
        var operator = new Operator(Files.createDirectories(folder), logs.resolve("commands.log"));
        int together = size.groupsOfAProcess > 0 ? size.groupsOfAProcess : NodeFleet.mostGroupsOfAProcess();
        try (var fleet = new NodeFleet(folder, logs, operator, size.groups, together, size.heartbeatMillis)) {
            fleet.issue(0, "operator").write(folder.resolve("operator.profile"), fleet.rosterFile());
            var story = new GroupsStory(size, operator, fleet, logs);
            try {
                return story.tell(folder.resolve("history"));
            } catch (IOException | RuntimeException e) {
                System.out.print(story.table());
                throw e;
            }
        }
    }

    private boolean tell(Path history) throws IOException, InterruptedException {
        step("start all", List.of(), () -> {
            fleet.startAll();
            return "";
        });
        long connectingNanos = System.nanoTime();
        try (var load = new SpreadLoad(fleet, size.groups, size.messagesPerSecond, history)) {
            String connected = String.format(
                    Locale.ROOT, "topics and apps took %.1f s", (System.nanoTime() - connectingNanos) / 1e9);
            sendings = load.sendings.values();
            step("warm up", List.of(), () -> rest(3) + connected);
            disturb(load);
            double memoryGb = fleet.memoryGb();
            HistoryVerdict verdict = load.judge();
            System.out.print(table());
            long late = count(
                    sending -> sending.isDoomed && sending.dueNanos > revokedNanos && sending.deliveries.get() > 0);
            long failed = count(sending -> sending.failure != null && !sending.isDoomed);
            System.out.printf(
                    Locale.ROOT,
                    "%d replicas in %d processes, %.0f GB. %d publishes failed, %d reads failed, %d logged after the revocation.%n%s%n",
                    size.groups * Workload.MEMBERS,
                    fleet.processCount(),
                    memoryGb,
                    failed,
                    load.readErrors.size(),
                    late,
                    verdict.summary());
            return verdict.isClean() && verdict.undelivered() == 0 && failed + late == 0 && load.readErrors.isEmpty();
        }
    }

    private void disturb(SpreadLoad load) throws IOException, InterruptedException {
        step("calm", List.of(), () -> rest(1));
        step("status", List.of(), () -> operator.attempt("status" + PROFILE).brief());
        step("freeze", List.of(), () -> {
            fleet.processesOf(FROZEN_MEMBER).forEach(ChildProcess::pause);
            return rest(1);
        });
        step("thaw", List.of(), () -> {
            fleet.processesOf(FROZEN_MEMBER).forEach(ChildProcess::resume);
            fleet.awaitReady();
            return rest(1);
        });
        step("vote on keys", List.of(), this::voteOnKeys);
        step("change keys", List.of(), () -> {
            String enacted = operator.run("roster enact 1" + PROFILE).brief();
            return "enact " + enacted + ", status "
                    + operator.attempt("roster status --wait 180" + PROFILE).brief();
        });
        step("stop " + stopped.size(), stopped, () -> {
            fleet.listAllBut(stopped);
            return rest(1);
        });
        step("revoke", stopped, () -> {
            Operator.Outcome outcome = operator.attempt(
                    "credential revoke " + SpreadLoad.DOOMED_APP + " --timeout 15" + as(SpreadLoad.DOOMED_MEMBER));
            revokedNanos = System.nanoTime();
            Matcher behind = Pattern.compile("NOT in force in [^:]*").matcher(outcome.output());
            return outcome.brief()
                    + (behind.find() ? ", not in force in " + behind.group().split(",", -1).length : "");
        });
        step("start them", stopped, () -> {
            fleet.listAllBut(List.of());
            return settle(load);
        });
        step("kill, start", List.of(), () -> {
            fleet.killAll();
            fleet.startAll();
            return settle(load);
        });
        step("calm", List.of(), () -> rest(1));
    }

    private String voteOnKeys() throws IOException, InterruptedException {
        fleet.makeKeys(FROZEN_MEMBER, "next");
        double slowest = operator.run(
                        "propose node " + NodeFleet.nameOf(FROZEN_MEMBER) + "/next.pub" + as(FROZEN_MEMBER))
                .seconds();
        for (int member = 0; member < QUORUM - 1; member++) {
            slowest = Math.max(
                    slowest, operator.run("proposal approve 1" + as(member)).seconds());
        }
        return String.format(Locale.ROOT, "slowest command %.1f s", slowest);
    }

    private static String as(int member) {
        return " --authority " + NodeFleet.nameOf(member) + "/authority.key --roster roster.json";
    }

    private String rest(int calms) throws InterruptedException {
        Thread.sleep(1000L * calms * size.calmSeconds);
        return "";
    }

    private String settle(SpreadLoad load) throws IOException, InterruptedException {
        boolean isSettled = load.awaitSettled();
        fleet.awaitReady();
        return isSettled ? "" : "some messages still waited after two minutes";
    }

    private void step(String name, List<Integer> down, Act act) throws IOException, InterruptedException {
        System.err.println(Instant.now() + " " + name);
        long fromNanos = System.nanoTime();
        double cpuBefore = fleet.cpuSeconds();
        String note = "FAILED";
        try {
            note = act.run();
            fleet.requireAlive();
        } finally {
            steps.add(new Step(name, fromNanos, System.nanoTime(), fleet.cpuSeconds() - cpuBefore, down, note));
            Files.writeString(logs.resolve("steps.txt"), table());
        }
    }

    private long count(Predicate<Sending> condition) {
        return sendings.stream().filter(condition).count();
    }

    /** A message belongs to the step in which it was due, and its time ends when both of its subscribers have it. */
    private String table() {
        var table = new StringBuilder("step            s cores  sent p50 ms    p99 slowest receipt\n");
        for (Step step : steps) {
            var times = new Latencies();
            int receiptBytes = 0;
            for (Sending sending : sendings) {
                if (sending.dueNanos >= step.fromNanos
                        && sending.dueNanos < step.toNanos
                        && !sending.isDoomed
                        && !step.down.contains(sending.group)) {
                    times.expect(1);
                    receiptBytes = Math.max(receiptBytes, sending.receiptBytes);
                    if (sending.isDelivered()) {
                        times.record((sending.deliveredNanos - sending.dueNanos) / 1000);
                    }
                }
            }
            double seconds = (step.toNanos - step.fromNanos) / 1e9;
            table.append(String.format(
                    Locale.ROOT,
                    "%-12s %4.0f %5.1f %5d %6.0f %6.0f %7.0f %7d %s%n",
                    step.name,
                    seconds,
                    step.cpuSeconds / seconds,
                    times.count(),
                    times.percentileMs(50),
                    times.percentileMs(99),
                    times.percentileMs(100),
                    receiptBytes,
                    step.note));
        }
        return table.toString();
    }
}
