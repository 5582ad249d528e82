package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;

/**
 * Steady traffic from one publisher at each member, with a subscriber at each member. Some acknowledged messages are
 * sent again later. A publisher with many messages outstanding waits, so a slow machine gets less load, not a backlog.
 */
final class Load implements AutoCloseable {
    private static final int MAX_OUTSTANDING = 30;
    private static final int RESEND_ONE_IN = 20;

    private final RecordedExchange recordedExchange;
    private final List<TopicPartition> partitions;
    private final List<RecordedPublisher> publishers;
    private final Thread thread = new Thread(this::run, "load");
    private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
    private volatile boolean stopped;
    private volatile @Nullable Throwable failure;

    private Load(RecordedExchange recordedExchange, List<TopicPartition> partitions, List<Integer> members) {
        this.recordedExchange = recordedExchange;
        this.partitions = partitions;
        this.publishers = members.stream().map(recordedExchange::publisherAt).toList();
    }

    static Load start(RecordedExchange recordedExchange, List<TopicPartition> partitions) {
        return start(
                recordedExchange,
                partitions,
                IntStream.range(0, recordedExchange.members).boxed().toList());
    }

    /** With apps of these members only. */
    static Load start(RecordedExchange recordedExchange, List<TopicPartition> partitions, List<Integer> members) {
        var load = new Load(recordedExchange, partitions, members);
        members.forEach(recordedExchange::subscriberAt);
        load.thread.setUncaughtExceptionHandler((_, error) -> load.failure = error);
        load.thread.start();
        return load;
    }

    /** Returns once every publisher has had a fresh message acknowledged in every partition, and all were delivered. */
    void awaitProgress() {
        var fresh = publishers.stream().flatMap(publisher -> publisher.sendToEach(partitions).stream());
        Wait.onAll(fresh.map(RecordedPublisher.Sent::receipt).toList());
        recordedExchange.awaitDeliveries();
    }

    /** For an acknowledgement. Print it, and assert nothing about it, since it depends on the machine. */
    Duration longestWait() {
        return Duration.ofNanos(longestWaitNanos.get());
    }

    int outstanding() {
        return publishers.stream().mapToInt(RecordedPublisher::outstanding).sum();
    }

    @Override
    public void close() throws InterruptedException {
        stopped = true;
        thread.join();
        assertThat(failure).isNull();
    }

    private void run() {
        var random = new SplittableRandom(1);
        var forResend = new HashMap<RecordedPublisher, RecordedPublisher.Sent>();
        while (!stopped) {
            for (RecordedPublisher publisher : publishers) {
                if (publisher.outstanding() >= MAX_OUTSTANDING) {
                    continue;
                }
                var earlier = forResend.get(publisher);
                if (earlier != null && earlier.receipt().isDone() && random.nextInt(RESEND_ONE_IN) == 0) {
                    publisher.resend(earlier);
                    forResend.remove(publisher);
                } else {
                    long startNanos = System.nanoTime();
                    RecordedPublisher.Sent sent = publisher.send(partitions.get(random.nextInt(partitions.size())));
                    var _ = sent.receipt().thenRun(() -> longestWaitNanos.accumulate(System.nanoTime() - startNanos));
                    forResend.putIfAbsent(publisher, sent);
                }
            }
            Wait.pass(Duration.ofMillis(15));
        }
    }
}
