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
import org.tallystick.bench.broker.Publisher;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.schedule.Layout;
import org.tallystick.bench.schedule.Message;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PublisherPlan;

/** Drives one publisher by hand, against a library that refuses when told to. */
class PublishingTest {
    private final Layout layout = Workloads.layout(
            "topics: 1, partitions: 1, publishers: 1, rate: [[0, 10]], size: [[1, 64, 64]], subscribers: []");
    private final List<Message> intended = Workloads.messages(layout);
    private final List<Payload.Stamp> accepted = new ArrayList<>();
    private final List<Publisher.Outcome> unanswered = new ArrayList<>();
    private final Observations seen;
    private final RunClock clock;
    private boolean full;

    PublishingTest(@TempDir Path root) throws IOException {
        var folder = new RunFolder(root);
        seen = new Observations(folder, 0, 1);
        // It stands at second 50, and hardly moves during a test.
        clock = new RunClock(folder, RunClock.epochMicrosNow() - 50_000_000, Long.MAX_VALUE);
    }

    @AfterEach
    void close() throws IOException {
        seen.close();
    }

    private Publishing publishing(long memoryBytes) {
        PublisherPlan plan = layout.publishers().getFirst();
        var driver = new Driver(layout.workload(), clock, seen, 1, true, memoryBytes);
        return new Publishing(driver, plan, layout.scheduleOf(plan), new Publisher() {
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

    private void runUntilUpToDate(Publishing publishing, long nowMicros) {
        long due = publishing.run(nowMicros);
        while (due <= clock.micros()) {
            due = publishing.run(clock.micros());
        }
    }

    @Test
    void whatTheLibraryRefusesForTooLongIsDroppedAndTakesNoSequenceNumber() {
        Publishing publishing = publishing(Long.MAX_VALUE);
        full = true;
        assertThat(publishing.run(1_000_000)).isGreaterThan(1_000_000);
        full = false;
        runUntilUpToDate(publishing, 50_000_000);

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
        assertThat(publishing.driver.lateness().stream()
                        .mapToLong(Latencies::count)
                        .sum())
                .isEqualTo(1);
    }

    @Test
    void aGeneratorThatFallsBehindByItselfOwnsUp() {
        Publishing publishing = publishing(Long.MAX_VALUE);
        runUntilUpToDate(publishing, 50_000_000);

        assertThat(seen.droppedUnoffered.sum()).isPositive().isEqualTo(seen.dropped.sum());
        assertThat(publishing.driver.lateness().get(46).percentileMs(50)).isGreaterThan(3000);
    }

    @Test
    void unansweredMessagesAreBoundedInMemory() {
        Publishing publishing = publishing(1000);
        runUntilUpToDate(publishing, 50_000_000);
        assertThat(accepted).hasSize(3);
        assertThat(seen.heldForMemory.sum()).isPositive();

        unanswered.getFirst().acknowledged(0, 0, null);
        publishing.run(clock.micros());
        assertThat(accepted).hasSize(4);
    }
}
