package org.tallystick.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.bench.Workloads;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;

/** Drives one publisher by hand, against a library that refuses when told to. */
class PublisherLoadTest {
    private final RunLayout layout = Workloads.layout(
            "topics: 1, partitions: 1, publishers: 1, rate: [[0, 10]], size: [[1, 64, 64]], subscribers: []");
    private final List<PlannedMessage> intended = Workloads.messages(layout);
    private final List<Payload.Stamp> accepted = new ArrayList<>();
    private final List<BenchPublisher.Outcome> unanswered = new ArrayList<>();
    private final Observations seen;
    private final RunClock clock;
    private boolean full;

    PublisherLoadTest(@TempDir Path root) throws IOException {
        var folder = new RunFolder(root);
        seen = new Observations(folder, 0, 1);
        // It stands at second 50, and hardly moves during a test.
        clock = new RunClock(folder, RunClock.epochMicrosNow() - 50_000_000, Long.MAX_VALUE);
    }

    @AfterEach
    void close() throws IOException {
        seen.close();
    }

    private PublisherLoad publishing(long memoryBytes) {
        PublisherPlan plan = layout.publishers().getFirst();
        var driver = new PublisherDriver(layout.workload(), clock, seen, 1, true, memoryBytes);
        return new PublisherLoad(driver, plan, layout.scheduleOf(plan), new BenchPublisher() {
            @Override
            public boolean offer(int partition, byte @Nullable [] key, byte[] value, Outcome outcome) {
                return !full && accepted.add(new Payload(key, value).stamp()) && unanswered.add(outcome);
            }

            @Override
            public boolean resend(int partition, long sequence, byte @Nullable [] key, byte[] value, Outcome outcome) {
                throw new AssertionError("This workload has no resends.");
            }
        });
    }

    private void runUntilUpToDate(PublisherLoad publisherLoad, long nowMicros) {
        long due = publisherLoad.run(nowMicros);
        while (due <= clock.micros()) {
            due = publisherLoad.run(clock.micros());
        }
    }

    @Test
    void whatTheLibraryRefusesForTooLongIsDroppedAndTakesNoSequenceNumber() {
        PublisherLoad publisherLoad = publishing(Long.MAX_VALUE);
        full = true;
        assertThat(publisherLoad.run(1_000_000)).isGreaterThan(1_000_000);
        full = false;
        runUntilUpToDate(publisherLoad, 50_000_000);

        long tooOld = intended.stream()
                .filter(message -> message.intendedMicros() < 45_000_000)
                .count();
        // The clock is a real one, so a test that is held up drops later messages too. Each is still counted once.
        long due = intended.stream()
                .filter(message ->
                        message.intendedMicros() <= accepted.getLast().intendedMicros())
                .count();
        assertThat(seen.dropped.sum()).isGreaterThanOrEqualTo(tooOld).isEqualTo(due - accepted.size());
        assertThat(seen.droppedUnoffered.sum()).isZero();
        assertThat(accepted.getFirst())
                .isEqualTo(new Payload.Stamp(0, 0, intended.get((int) tooOld).intendedMicros()));
        assertThat(accepted.getLast().sequence()).isEqualTo(accepted.size() - 1);
        // The wait was the library's doing, so only the first offer says anything about the generator.
        assertThat(publisherLoad.driver.lateness().stream()
                        .mapToLong(Latencies::count)
                        .sum())
                .isEqualTo(1);
    }

    @Test
    void aGeneratorThatFallsBehindByItselfOwnsUp() {
        PublisherLoad publisherLoad = publishing(Long.MAX_VALUE);
        runUntilUpToDate(publisherLoad, 50_000_000);

        assertThat(seen.droppedUnoffered.sum()).isPositive().isEqualTo(seen.dropped.sum());
        assertThat(publisherLoad.driver.lateness().get(46).percentileMs(50)).isGreaterThan(3000);
    }

    @Test
    void unansweredMessagesAreBoundedInMemory() {
        PublisherLoad publisherLoad = publishing(1000);
        runUntilUpToDate(publisherLoad, 50_000_000);
        assertThat(accepted).hasSize(3);
        assertThat(seen.heldForMemory.sum()).isPositive();

        unanswered.getFirst().acknowledged(0, 0, null);
        publisherLoad.run(clock.micros());
        assertThat(accepted).hasSize(4);
    }
}
