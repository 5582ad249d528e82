package org.tallystick.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.PublisherId;

/** Publishes exactly once and in order within each partition. Thread-safe. */
public final class Publisher implements AutoCloseable {
    public PublisherId id() {
        throw new UnsupportedOperationException();
    }

    /** Waits only if the buffer is full. The future gives a verified receipt, or fails with a {@link ClientException}. */
    public CompletableFuture<Receipt> send(OutgoingMessage message) {
        throw new UnsupportedOperationException();
    }

    /** Never waits. Empty if the buffer is full: the message then takes no sequence number. See {@link #whenRoom}. */
    public Optional<CompletableFuture<Receipt>> trySend(OutgoingMessage message) {
        throw new UnsupportedOperationException();
    }

    /** Completes when {@link #trySend} would accept a message. */
    public CompletableFuture<Void> whenRoom() {
        throw new UnsupportedOperationException();
    }

    /** The sequence number that the log expects next from this publisher ID. */
    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        throw new UnsupportedOperationException();
    }

    /** Completes when the future of every message sent so far has. */
    public CompletableFuture<Void> flush() {
        throw new UnsupportedOperationException();
    }

    /** Waits this long for acknowledgements, then fails the messages that are left. */
    public void close(Duration wait) {}

    @Override
    public void close() {}
}
