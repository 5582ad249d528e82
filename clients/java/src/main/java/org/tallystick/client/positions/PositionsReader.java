package org.tallystick.client.positions;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.TopicLayout;

/** All that this package may ask of a {@code Subscriber}, which says what each method does. Thread-safe. */
public interface PositionsReader extends AutoCloseable {
    CompletableFuture<Void> seek(TopicPartition partition, Start start);

    CompletableFuture<Void> follow(TopicLayout topic, Function<TopicPartition, Start> startOf);

    CompletableFuture<List<Position>> starts();

    List<Message> poll(Duration wait);

    void pauseAll();

    CompletableFuture<Boolean> isReading(String topic);

    void stopReading(String topic, ClientException why);

    void readOnlyUnder(LoneLease lease);

    void readWithout(LoneLease lease);

    void onLeaseChanged();

    boolean isClosed();

    @Override
    void close();
}
