package org.tallystick.node.assembly;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.tallystick.cold.ColdCounters;
import org.tallystick.cold.ColdHistory;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.node.work.Worker;

/**
 * A node's cold history, and the only threads that wait for its object store.
 *
 * @param upkeep has {@link ColdHistory#CHORES} threads
 */
public record ColdWork(ColdHistory history, Worker reads, Worker upkeep) {
    /** Reading costs money there, so its scrub is so much slower than the disk's. */
    private static final int SCRUB_SLOWDOWN = 4;

    void start(Platform platform, BooleanSupplier isCatchingUp, MeterRegistry meters) {
        ColdCounters counters = history.counters();
        Map.of(
                        "uploaded-bytes", counters.uploadedBytes,
                        "fetched-bytes", counters.fetchedBytes,
                        "released-bytes", counters.releasedBytes,
                        "expired-segments", counters.expiredSegments,
                        "failures", counters.failures,
                        "faults", counters.faults,
                        "audit-rounds", counters.auditRounds,
                        "scrub-rounds", counters.scrubRounds)
                .forEach((name, count) -> FunctionCounter.builder("cold." + name, count, LongAdder::sum)
                        .register(meters));
        Gauge.builder("cold.overdue-seconds", () -> history.overdueMillis(platform.nowMicros() / 1000) / 1000)
                .register(meters);
        Gauge.builder("cold.failing", () -> counters.isFailing() ? 1 : 0).register(meters);
        startChores(platform.rosters(), platform::scrubRate, isCatchingUp, platform::nowMicros, platform::dateMillis);
    }

    public void startChores(
            Supplier<Roster> rosters,
            Supplier<Scrubber.Rate> scrub,
            BooleanSupplier isCatchingUp,
            LongSupplier nowMicros,
            LongSupplier dateMillis) {
        ToLongFunction<ColdHistory.Chore> step =
                chore -> chore.step(nowMicros.getAsLong() / 1000, dateMillis.getAsLong());
        history.chores(rosters, () -> scrub.get().bytesPerSecond() / SCRUB_SLOWDOWN, isCatchingUp)
                .forEach(chore -> runAfter(history.firstRestMillis(), () -> step.applyAsLong(chore)));
        history.surveys(isCatchingUp).forEach(survey -> runAfter(0, () -> step.applyAsLong(survey)));
    }

    private void runAfter(long restMillis, LongSupplier step) {
        upkeep.after(1000 * restMillis, () -> runAfter(step.getAsLong(), step));
    }

    /** It may wait for the store. */
    void onPeersStart(LogStart start, ReplicaQueue inbox) {
        history.startGiven(start).ifPresent(own -> inbox.add(replica -> replica.onOwnTrimPoint(own)));
    }

    void findResumePoint(int partition, ReplicaQueue inbox) {
        reads.execute(() -> history.findResumePoint(
                partition,
                point -> inbox.add(replica -> replica.resumePoints().onAnswer(partition, point)),
                () -> inbox.add(replica -> replica.resumePoints().onFailure(partition))));
    }
}
