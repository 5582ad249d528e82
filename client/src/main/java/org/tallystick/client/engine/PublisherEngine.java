package org.tallystick.client.engine;

import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.PublisherId;

/** One publisher ID's messages. */
public final class PublisherEngine {
    public PublisherId id() {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Receipt> send(OutgoingMessage message) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Long> nextSequence(TopicPartition partition) {
        throw new UnsupportedOperationException();
    }

    public void close() {}
}
