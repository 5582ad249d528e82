package org.tallystick.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.LoneLease;
import org.tallystick.client.positions.PositionsReader;
import org.tallystick.ledger.governance.TopicLayout;

/** Lends a subscriber to the code that keeps positions. */
record SubscriberForPositions(Subscriber subscriber) implements PositionsReader {
    @Override
    public CompletableFuture<Void> seek(TopicPartition partition, Start start) {
        return subscriber.seek(partition, start);
    }

    @Override
    public CompletableFuture<Void> follow(TopicLayout topic, Function<TopicPartition, Start> startOf) {
        return subscriber.follow(topic, startOf);
    }

    @Override
    public CompletableFuture<List<Position>> starts() {
        return subscriber.starts();
    }

    @Override
    public List<Message> poll(Duration wait) {
        return subscriber.poll(wait);
    }

    @Override
    public void pauseAll() {
        subscriber.pauseAll();
    }

    @Override
    public CompletableFuture<Boolean> isReading(String topic) {
        return subscriber.isReading(topic);
    }

    @Override
    public void stopReading(String topic, ClientException why) {
        subscriber.stopReading(topic, why);
    }

    @Override
    public void readOnlyUnder(LoneLease lease) {
        subscriber.readOnlyUnder(lease);
    }

    @Override
    public void readWithout(LoneLease lease) {
        subscriber.readWithout(lease);
    }

    @Override
    public void onLeaseChanged() {
        subscriber.onLeaseChanged();
    }

    @Override
    public boolean isClosed() {
        return subscriber.isClosed();
    }

    @Override
    public void close() {
        subscriber.close();
    }
}
