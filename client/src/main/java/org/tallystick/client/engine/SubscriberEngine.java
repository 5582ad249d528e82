package org.tallystick.client.engine;

import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;

/** One reader of any number of partitions. */
public final class SubscriberEngine {
    public CompletableFuture<Void> subscribe(String topic, Start start) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        throw new UnsupportedOperationException();
    }

    public void pauseAll() {}

    public void resumeAll() {}

    public void close() {}
}
