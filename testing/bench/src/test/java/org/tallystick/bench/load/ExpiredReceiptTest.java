package org.tallystick.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.bench.Workloads;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.WorkloadParser;
import org.tallystick.checker.CheckRules;
import org.tallystick.checker.HistoryChecker;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.checker.Violation;

/** Which sends may end without a receipt. The message is due at the start of the run, and the clock stands at second 5,000. */
class ExpiredReceiptTest {
    private static final Map<Violation, Long> ONE_UNACKNOWLEDGED = Map.of(Violation.NEVER_ACKNOWLEDGED, 1L);

    private final RunFolder folder;

    ExpiredReceiptTest(@TempDir Path root) {
        folder = new RunFolder(root);
    }

    @Test
    void aMessageThatIsProvedTrimmedAfterItsRetentionIsExcused() throws IOException {
        assertThat(judge("4000", 999, ExpiredReceiptTest::expire).violations()).isEmpty();
    }

    @Test
    void theTimeThatAMessageWaitedToBeSentIsNoPartOfItsAge() throws IOException {
        HistoryVerdict verdict = judge("4000", 2_000, ExpiredReceiptTest::expire);

        assertThat(verdict.violations()).isEqualTo(ONE_UNACKNOWLEDGED);
        assertThat(verdict.examples()).singleElement().asString().contains("Trimmed too early", "wall clock");
    }

    @Test
    void nothingMayBeTrimmedFromATopicThatIsKeptForEver() throws IOException {
        assertThat(judge("forever", 999, ExpiredReceiptTest::expire).violations())
                .isEqualTo(ONE_UNACKNOWLEDGED);
    }

    @Test
    void ageDoesNotExcuseARefusal() throws IOException {
        assertThat(judge("4000", 999, send -> send.failed(new IllegalStateException("refused")))
                        .violations())
                .isEqualTo(ONE_UNACKNOWLEDGED);
    }

    @Test
    void ageDoesNotExcuseCensorship() throws IOException {
        assertThat(judge("4000", 999, _ -> {}).violations()).isEqualTo(ONE_UNACKNOWLEDGED);
    }

    private static void expire(Send send) {
        send.expired(new IllegalStateException("trimmed"));
    }

    private HistoryVerdict judge(String retention, long sentAtSecond, Consumer<Send> answer) throws IOException {
        var layout = new RunLayout(WorkloadParser.parse(Workloads.yaml(
                "topics: 1, partitions: 1, publishers: 1, rate: [[0, 10]], size: [[1, 64, 64]], subscribers: []",
                "retention: " + retention)));
        PublisherPlan plan = layout.publishers().getFirst();
        PlannedMessage message = Workloads.messages(layout).getFirst();
        var clock = new RunClock(folder, RunClock.epochMicrosNow() - 5_000_000_000L, Long.MAX_VALUE);
        try (var seen = new Observations(folder, 0, 1)) {
            var driver = new PublisherDriver(layout.workload(), clock, seen, 1, true, Long.MAX_VALUE);
            var load = new PublisherLoad(driver, plan, layout.scheduleOf(plan), new TakesEverything());
            Payload payload = Payload.of(1, message, 0);
            long sentMicros = sentAtSecond * 1_000_000;
            var send = new Send(load, message, 0, payload, sentMicros, false);
            send.handOver(payload, sentMicros);
            answer.accept(send);
        }
        return HistoryChecker.judge(
                folder.results(),
                CheckRules.forMembers(7).withReadBackFrom(Set.of()).withRetention(Duration.ofSeconds(4_000)));
    }

    private static final class TakesEverything implements BenchPublisher {
        @Override
        public boolean offer(int partition, byte @Nullable [] key, byte[] value, Outcome outcome) {
            return true;
        }

        @Override
        public boolean resend(int partition, long sequence, byte @Nullable [] key, byte[] value, Outcome outcome) {
            return true;
        }
    }
}
