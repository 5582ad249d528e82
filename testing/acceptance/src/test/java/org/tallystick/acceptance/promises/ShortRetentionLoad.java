package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.log.Retention;

/** Publishes 0, 1, 2 and so on to a topic that keeps them for a second, so that the log is trimmed all the time. */
final class ShortRetentionLoad implements AutoCloseable {
    private static final String TOPIC = "ticks";

    private final RecordedExchange recordedExchange;
    private final Publisher publisher;
    private final CompletableFuture<Void> publishing;
    private volatile long acknowledged;
    private volatile boolean isStopped;

    ShortRetentionLoad(RecordedExchange recordedExchange) {
        this.recordedExchange = recordedExchange;
        TallyClient client = recordedExchange.connect(recordedExchange.newApp(0), ClientOptions.DEFAULT);
        Wait.on(client.createTopic(TOPIC, 1, new Retention(1000, Retention.UNLIMITED), Access.OPEN));
        publisher = client.newPublisher(PublisherOptions.DEFAULT);
        publishing =
                CompletableFuture.runAsync(this::publish, Thread.ofPlatform().daemon()::start);
    }

    /** Waits until member 0 proves that all that is published by now has been trimmed. */
    void awaitTrim() {
        long end = acknowledged + 1;
        Wait.until("offset " + end + " was trimmed", () -> readAt(0) > end);
    }

    /** Reads from this member alone, up to a message that is not published yet. Returns where its last gap ended. */
    long readAt(int member) {
        long wanted = acknowledged + 1;
        var reached = new CompletableFuture<Long>();
        try (TallyClient client = recordedExchange.connect(
                        recordedExchange.newApp(member), ClientOptions.DEFAULT.withOnlyMember(member));
                Subscriber subscriber = client.newSubscriber(new Reader(wanted, reached))) {
            Wait.on(subscriber.subscribe(TOPIC, Start.beginning()));
            return Wait.on(reached);
        }
    }

    @Override
    public void close() {
        isStopped = true;
        Wait.on(publishing);
    }

    private void publish() {
        while (!isStopped) {
            var sent = publisher.send(OutgoingMessage.ofText(TOPIC, Long.toString(acknowledged)));
            try {
                assertThat(sent.join().offset()).isEqualTo(acknowledged);
            } catch (CompletionException e) {
                // An acknowledgement that is slower than the retention gives way to a proof that the message was
                // logged.
                assertThat(Wait.onFailure(sent).failure()).isEqualTo(Failure.RECEIPT_EXPIRED);
            }
            long next = acknowledged + 1;
            acknowledged = next;
            Wait.pass(Duration.ofMillis(20));
        }
    }

    private static final class Reader implements MessageHandler {
        private final long wanted;
        private final CompletableFuture<Long> reached;
        private long next;
        private long gapEnd;

        Reader(long wanted, CompletableFuture<Long> reached) {
            this.wanted = wanted;
            this.reached = reached;
        }

        @Override
        public void onGap(Gap gap) {
            require(gap.fromOffset() == next, gap);
            next = gap.toOffset();
            gapEnd = next;
        }

        @Override
        public void onMessage(Message message) {
            require(message.offset() == next && message.text().equals(Long.toString(next)), message);
            if (next++ >= wanted) {
                reached.complete(gapEnd);
            }
        }

        private void require(boolean holds, Object event) {
            if (!holds) {
                reached.completeExceptionally(new AssertionError("Expected offset " + next + ", but got " + event));
            }
        }
    }
}
