package org.tallystick.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.CheckRules;
import org.tallystick.checker.HistoryChecker;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.checker.history.FaultPeriod;
import org.tallystick.checker.history.Recorder;

/** Hands a run's histories to the checker. */
public final class HistoryCheck {
    private static final Duration FOR_EVER = Duration.ofDays(365);

    private HistoryCheck() {}

    public static HistoryVerdict of(RunFolder folder, BenchTarget target) throws IOException {
        Workload workload = folder.plan().workload();
        recordFaults(folder, workload);
        // Only liars can break P6 by keeping a message waiting. Without them, a long wait is overload or a stall, which
        // the report shows as failed messages and infinite latency.
        CheckRules rules = CheckRules.forMembers(Workload.MEMBERS)
                .withReadBackFrom(Set.copyOf(folder.plan().readBackFrom()))
                .withPatience(workload.hasLiars() ? duration(workload.timeout()) : FOR_EVER);
        Double retention = workload.retention();
        if (retention != null) {
            rules = rules.withRetention(duration(retention));
        }
        return HistoryChecker.judge(
                folder.results(),
                target.rosterFile(folder.exchange()).map(rules::withRoster).orElse(rules));
    }

    /** A fault was certainly in force from when the last machine had applied it until the first began to lift it. */
    private static void recordFaults(RunFolder folder, Workload workload) throws IOException {
        List<HostResult> hosts = folder.hostResults();
        Files.deleteIfExists(folder.results().resolve("faults.history"));
        try (Recorder history = Recorder.create(folder.results(), "faults")) {
            for (FaultSpec fault : workload.faults()) {
                List<HostResult.FaultRecord> records = HostResult.recordsOf(fault, hosts);
                if (!records.isEmpty()) {
                    long from = records.stream()
                            .mapToLong(HostResult.FaultRecord::fromEpochMs)
                            .max()
                            .orElseThrow();
                    long to = records.stream()
                            .mapToLong(HostResult.FaultRecord::toEpochMs)
                            .min()
                            .orElseThrow();
                    history.fault(
                            new FaultPeriod(effectOf(fault), Set.copyOf(fault.members()), from, Math.max(from, to)));
                }
            }
        }
    }

    private static FaultPeriod.Effect effectOf(FaultSpec fault) {
        return switch (fault.action()) {
            case PAUSE, CRASH, WIPE, RESTART -> FaultPeriod.Effect.DOWN;
            case ISOLATE -> FaultPeriod.Effect.ISOLATED;
            case CLOCK_AHEAD,
                    SLOW_DISK,
                    DRAG,
                    CENSOR,
                    EQUIVOCATE,
                    SPAM,
                    TAMPER,
                    STALE,
                    PARTIAL_TAGS,
                    STRIP_TAGS,
                    FORGE,
                    SMUGGLE -> FaultPeriod.Effect.MISBEHAVING;
            case MUTE,
                    CUT,
                    STARVE,
                    HOG,
                    LOSE_PROPOSALS,
                    SLOW_HISTORY,
                    FEIGN_HEALTH,
                    FEIGN_TROUBLE,
                    SLANDER,
                    WITHHOLD_VOTES -> FaultPeriod.Effect.MISBEHAVING;
        };
    }

    private static Duration duration(double seconds) {
        return Duration.ofMillis(Math.round(seconds * 1000));
    }
}
