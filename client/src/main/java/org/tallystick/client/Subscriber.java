package org.tallystick.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;

/** Reads verified messages from any number of partitions. Thread-safe. */
public final class Subscriber implements AutoCloseable {
    /** Reads every partition of a topic. The future completes once the start is fixed. */
    public CompletableFuture<Void> subscribe(String topic, Start start) {
        throw new UnsupportedOperationException();
    }

    /** Reads one partition from here, whether or not it was being read. */
    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        throw new UnsupportedOperationException();
    }

    public void unsubscribe(TopicPartition partition) {}

    /** Waits for messages. Throws the {@link ClientException} that stopped a partition, after the messages before it. */
    public List<Message> poll(Duration wait) {
        throw new UnsupportedOperationException();
    }

    /** After the last message handed to the application. Empty if there was none and no position was sought. */
    public Optional<Position> position(TopicPartition partition) {
        throw new UnsupportedOperationException();
    }

    public void pause(TopicPartition partition) {}

    public void resume(TopicPartition partition) {}

    /** Stays connected, and takes nothing. */
    public void pauseAll() {}

    public void resumeAll() {}

    @Override
    public void close() {}
}
