package org.tallystick.node.doctor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.StatusProbe;
import org.tallystick.node.monitor.GroupHealth;
import org.tallystick.transport.TransportException;

/** Calls every other node of the group as an app, which proves its key, and shows its clock and whether it votes. */
final class MemberChecks {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** @param aheadMillis the least by which its clock is ahead of this machine's: it was read between the question and the answer */
    private record Answer(NodeStatus status, long aheadMillis) {}

    /** @param ownNodeAnswers empty if it could not be asked */
    record Outcome(List<Finding> findings, Optional<Boolean> ownNodeAnswers, boolean needsSecret) {}

    private MemberChecks() {}

    static Outcome run(NodeConfig config, @Nullable ClientProfile profile) {
        Seat seat = config.seat();
        if (profile == null || !profile.roster().exchange().equals(seat.roster().exchange())) {
            return new Outcome(
                    List.of(Finding.skipped(
                            "members",
                            "The other nodes' keys and clocks were not checked.",
                            "Pass --profile with the profile of any app of this exchange.")),
                    Optional.empty(),
                    false);
        }
        var findings = new ArrayList<Finding>();
        var aheadMillis = new LinkedHashMap<String, Long>();
        var statuses = new ArrayList<NodeStatus>();
        boolean isRunning;
        try (var probe = new StatusProbe(profile.withRoster(seat.roster()))) {
            CompletableFuture<NodeStatus> own = config.isCandidate()
                    ? CompletableFuture.failedFuture(new IllegalStateException("A candidate serves no app"))
                    : probe.ask(seat.member(), seat.groupId(), false, PATIENCE);
            Map<String, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
            for (int member : seat.seats().toArray()) {
                if (member != seat.member()) {
                    answers.put(seat.roster().memberName(member), ask(probe, member, seat.groupId()));
                }
            }
            answers.forEach((name, answer) -> {
                try {
                    aheadMillis.put(name, answer.join().aheadMillis());
                    statuses.add(answer.join().status());
                } catch (CompletionException e) {
                    findings.add(
                            Finding.warning(
                                    "members",
                                    "The client port of " + name + " failed: "
                                            + (e.getCause() instanceof TransportException cause
                                                    ? cause.getMessage()
                                                    : "no answer")
                                            + ".",
                                    "Apps here cannot move to that member. Check its address in the roster, and tell its operator."));
                }
            });
            isRunning = own.handle((_, failure) -> failure == null).join();
            if (isRunning) {
                statuses.add(own.join());
            }
        }
        if (findings.isEmpty()) {
            findings.add(Finding.ok("members", "Every other node proves its key on its client port."));
        }
        findings.add(ClockChecks.compare(
                aheadMillis, seat.maxFaulty(), config.tuning().clockToleranceMillis()));
        // Before its node is started, a group that waits for it is no fault of this machine.
        if (isRunning) {
            findings.add(findingOf(new GroupHealth(seat.roster().group(seat.groupId()), statuses)));
        }
        return new Outcome(
                findings,
                Optional.of(isRunning),
                isRunning && statuses.getLast().counters().containsKey(NodeStatus.NEEDS_SECRET));
    }

    private static Finding findingOf(GroupHealth health) {
        return health.advice()
                .map(advice -> Finding.problem("group", health.describe(), advice))
                .orElseGet(() -> Finding.ok("group", health.describe()));
    }

    private static CompletableFuture<Answer> ask(StatusProbe probe, int member, int group) {
        long before = System.currentTimeMillis();
        return probe.ask(member, group, false, PATIENCE).thenApply(status -> {
            long after = Math.max(before, System.currentTimeMillis());
            long theirs = Math.max(0, status.counters().getOrDefault("clock.millis", 0L));
            return new Answer(status, theirs - Math.clamp(theirs, before, after));
        });
    }
}
