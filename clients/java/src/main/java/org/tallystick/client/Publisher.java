package org.tallystick.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.publish.PendingMessage;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecoveryLimit;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;

/** Publishes exactly once and in order within each partition. Thread-safe. */
public final class Publisher implements AutoCloseable {
    private static final Duration DEFAULT_CLOSE_WAIT = Duration.ofSeconds(30);

    private final TallyClient client;
    private final EngineDriver driver;
    private final AppId app;
    private final PublisherOptions options;
    private final SendBuffer buffer;

    /** Made on the client's thread, and used only there. */
    private @Nullable PublisherEngine engine;

    private volatile boolean isClosed;

    Publisher(TallyClient client, EngineDriver driver, AppId app, PublisherOptions options) {
        this.client = client;
        this.driver = driver;
        this.app = app;
        this.options = options;
        this.buffer = new SendBuffer(options.bufferBytes());
        driver.submit(() -> engine = driver.engine.newPublisher(options, buffer::release));
    }

    private PublisherEngine engine() {
        return Objects.requireNonNull(engine);
    }

    /** @throws IllegalStateException if the publisher renews its IDs. Each receipt then names the one that was used */
    public PublisherId id() {
        if (options.ids() instanceof PublisherOptions.FixedId fixed) {
            return fixed.of(app);
        }
        throw new IllegalStateException("This publisher renews its IDs. Each receipt names the one that was used.");
    }

    /**
     * Waits only if the buffer is full, and never on a client's thread. The future gives a verified receipt, or fails with
     * a {@link ClientException}. The message's arrays may be reused as soon as this returns.
     */
    public CompletableFuture<Receipt> send(OutgoingMessage message) {
        return offer(message, client.mayBlock() ? options.maxBlock() : Duration.ZERO)
                .orElseGet(() -> CompletableFuture.failedFuture(new ClientException(
                        Failure.BUFFER_FULL,
                        "The publisher's buffer stayed full, so the message was not published. The exchange is slower"
                                + " than this publisher, or has no quorum. It is safe to send it again.")));
    }

    /** Never waits. Empty if the buffer is full: the message then takes no sequence number. See {@link #whenRoom}. */
    public Optional<CompletableFuture<Receipt>> trySend(OutgoingMessage message) {
        return buffer.isFull() ? Optional.empty() : offer(message, Duration.ZERO);
    }

    private Optional<CompletableFuture<Receipt>> offer(OutgoingMessage message, Duration wait) {
        PendingMessage pending;
        try {
            pending = PendingMessage.of(message, options.compression());
        } catch (ClientException tooLarge) {
            return Optional.of(CompletableFuture.failedFuture(tooLarge));
        }
        if (!buffer.take(pending.costBytes(), wait)) {
            return Optional.empty();
        }
        if (isClosed || client.isClosing()) {
            buffer.release(pending.costBytes());
            return Optional.of(CompletableFuture.failedFuture(ClientException.closed()));
        }
        driver.submit(() -> engine().send(pending));
        if (client.isClosing()) {
            // The client's thread may have ended before it saw the message.
            client.whenClosed(() -> pending.receipt().completeExceptionally(ClientException.closed()));
        }
        return Optional.of(pending.receipt());
    }

    /**
     * Sends messages to one partition in one slice, so that they get consecutive offsets. Over 4,096 of them or 1 MiB take
     * several slices. It never waits, and takes them even if the buffer is full: the caller bounds what it has out.
     *
     * @param firstSequence as in {@link OutgoingMessage#withSequence}, or null to take the next ones
     * @throws ClientException if one is too large, and then none is sent
     */
    public List<CompletableFuture<Receipt>> sendTogether(
            TopicPartition partition, @Nullable Long firstSequence, List<Content> contents) {
        if (firstSequence != null && firstSequence >>> 61 != 0) {
            throw new IllegalArgumentException(firstSequence + " is not a sequence number");
        }
        List<PendingMessage> messages =
                PendingMessage.together(partition, firstSequence, contents, options.compression());
        if (isClosed || client.isClosing()) {
            throw ClientException.closed();
        }
        var receipts = new ArrayList<CompletableFuture<Receipt>>(messages.size());
        long bytes = 0;
        for (PendingMessage message : messages) {
            receipts.add(message.receipt());
            bytes += message.costBytes();
        }
        buffer.takeAnyway(bytes);
        driver.submit(() -> messages.forEach(engine()::send));
        if (client.isClosing()) {
            client.whenClosed(
                    () -> receipts.forEach(receipt -> receipt.completeExceptionally(ClientException.closed())));
        }
        return receipts;
    }

    /** For an app whose messages rest on something that a recovery can lose. Call it before the first message. */
    public void limitRecoveries(RecoveryLimit limit) {
        driver.submit(() -> engine().limitRecoveries(limit));
    }

    /** For an app that hands over a whole backlog at once. A message's delivery timeout then runs only once all that is ahead of it is acknowledged. */
    public void timeOutInTurn() {
        driver.submit(() -> engine().timeOutInTurn());
    }

    /** Completes when {@link #trySend} would accept a message. */
    public CompletableFuture<Void> whenRoom() {
        return buffer.whenRoom();
    }

    /** The sequence number that the log expects next from this publisher ID. It asks a quorum of members, and needs a fixed ID. */
    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        return client.call(() -> engine().nextSequence(partition));
    }

    /**
     * For a publisher that was given its session. What it sends to that partition afterwards has the next one, so that {@link
     * org.tallystick.client.model.Message#session} shows where that began.
     */
    public CompletableFuture<Void> beginSession(TopicPartition partition) {
        return client.call(() -> engine().beginSession(partition));
    }

    /** The state of its send controllers, for an application's own metrics. */
    public CompletableFuture<List<ControlState>> controls() {
        return client.call(() -> CompletableFuture.completedFuture(engine().controls()));
    }

    CompletableFuture<Optional<Receipt>> takeOver(TopicPartition partition, Content ifNone) {
        return client.call(() -> driver.engine.queries().takeOver(partition, engine(), ifNone));
    }

    /** Completes when the future of every message sent so far has, whatever the outcomes. */
    public CompletableFuture<Void> flush() {
        return client.call(() -> engine().flush());
    }

    /** Waits this long for acknowledgements, then fails the messages that are left. A client's thread does not wait. */
    public void close(Duration wait) {
        isClosed = true;
        if (client.mayBlock()) {
            CloseWait.atMost(flush(), wait);
        }
        CompletableFuture<Void> closed = client.call(() -> {
            engine().close();
            return engine().flush();
        });
        if (client.mayBlock()) {
            CloseWait.atMost(closed, CloseWait.CLOSE_WAIT);
        }
    }

    /** Fails the messages that are left, and never waits. */
    public void abort() {
        isClosed = true;
        driver.submit(() -> engine().close());
    }

    /** Waits up to 30 seconds. */
    @Override
    public void close() {
        close(DEFAULT_CLOSE_WAIT);
    }
}
