package org.tallystick.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;

/** One app that keeps publishing numbered messages to every group, and reads them as they come. */
final class SteadyTraffic {
    static final String TOPIC = "trades";
    private static final int PARTITIONS = 14;
    private static final int MAX_OUTSTANDING = 30;

    private final Publisher publisher;
    private final List<CompletableFuture<Receipt>> receipts = new CopyOnWriteArrayList<>();
    private final Map<Integer, List<String>> sent = new ConcurrentHashMap<>();
    private final Map<Integer, List<String>> read = new ConcurrentHashMap<>();
    private final Thread thread = new Thread(this::run, "trade");
    private volatile boolean isStopped;

    /** @param batchesFirst how many batches its first partition gets before this returns */
    SteadyTraffic(TallyClient client, int batchesFirst) {
        client.createTopic(new CreateTopic(TOPIC, PARTITIONS, Retention.DEFAULT, false, 2).with(Access.OPEN))
                .join();
        publisher = client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(3)));
        subscribe(client, read);
        int inGroupZero = client.topic(TOPIC).join().groups().indexOf(0);
        IntStream.range(0, batchesFirst).forEach(_ -> send(inGroupZero).join());
        thread.setDaemon(true);
        thread.start();
    }

    private static void subscribe(TallyClient client, Map<Integer, List<String>> into) {
        client.newSubscriber(message -> into.computeIfAbsent(
                                message.topicPartition().partition(), _ -> new CopyOnWriteArrayList<>())
                        .add(new String(Objects.requireNonNull(message.value()), UTF_8)))
                .subscribe(TOPIC, Start.beginning());
    }

    private synchronized CompletableFuture<Receipt> send(int partition) {
        String text = "trade " + receipts.size();
        sent.computeIfAbsent(partition, _ -> new ArrayList<>()).add(text);
        receipts.add(
                publisher.send(OutgoingMessage.of(TOPIC, text.getBytes(UTF_8)).withPartition(partition)));
        return receipts.getLast();
    }

    private void run() {
        for (int turn = 0; !isStopped; turn++) {
            receipts.get(receipts.size() - MAX_OUTSTANDING)
                    .exceptionally(_ -> null)
                    .join();
            send(turn % PARTITIONS);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    Receipt firstReceipt() {
        return receipts.getFirst().join();
    }

    Receipt freshReceipt() {
        return send(0).join();
    }

    /** Returns once every partition has taken a fresh message, and fails if any message so far has. */
    void awaitProgress() {
        IntStream.range(0, PARTITIONS).forEach(this::send);
        receipts.forEach(CompletableFuture::join);
    }

    /** Its own subscriber must have had each message once, and in order. */
    void stop() throws InterruptedException {
        isStopped = true;
        thread.join();
        awaitProgress();
        requireAllIn(read);
    }

    void requireAllIsReadBy(TallyClient other) throws InterruptedException {
        var got = new ConcurrentHashMap<Integer, List<String>>();
        subscribe(other, got);
        requireAllIn(got);
    }

    private void requireAllIn(Map<Integer, List<String>> got) throws InterruptedException {
        while (got.values().stream().mapToInt(List::size).sum() < receipts.size()) {
            Thread.sleep(20);
        }
        assertThat(got).isEqualTo(sent);
    }
}
