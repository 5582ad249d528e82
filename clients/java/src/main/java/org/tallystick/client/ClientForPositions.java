package org.tallystick.client;

import java.time.Clock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.PositionsClient;
import org.tallystick.client.positions.PositionsReader;
import org.tallystick.client.positions.RegisterHistory;
import org.tallystick.client.positions.StoredValue;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/** Lends a client to the code that keeps positions, so that what this needs stays hidden from applications. */
public final class ClientForPositions implements PositionsClient {
    private final TallyClient client;
    private final RegisterHistory history = new RegisterHistory(this);

    ClientForPositions(TallyClient client) {
        this.client = client;
    }

    /** For the gateway. */
    public static PositionsClient of(TallyClient client) {
        return client.forPositions;
    }

    @Override
    public AppId app() {
        return client.app();
    }

    @Override
    public Roster roster() {
        return client.roster();
    }

    @Override
    public RegisterHistory history() {
        return history;
    }

    @Override
    public StoredValue register(AppId app, String name, StoredValue.Kind kind) {
        return new Register(client, app, name, kind);
    }

    @Override
    public PositionsReader newSubscriber() {
        return new SubscriberForPositions(client.newSubscriber());
    }

    @Override
    public PositionsReader newSubscriber(MessageHandler handler) {
        return new SubscriberForPositions(client.newSubscriber(handler));
    }

    @Override
    public CompletableFuture<Topic> knownTopic(String name) {
        return client.knownTopic(name);
    }

    @Override
    public CompletableFuture<TopicLayout> confirmLayout(TopicLayout topic) {
        return client.confirmLayout(topic);
    }

    @Override
    public CompletableFuture<LogSpan> spanOfOffsets(TopicPartition partition) {
        return client.spanOfOffsets(partition);
    }

    @Override
    public CompletableFuture<Long> offsetAt(TopicPartition partition, long timeMillis) {
        return client.offsetAt(partition, timeMillis);
    }

    @Override
    public CompletableFuture<Optional<Receipt>> receiptOfLogged(TopicPartition partition, long offset) {
        return client.receiptOfLogged(partition, offset);
    }

    @Override
    public CompletableFuture<QueryResult<Integer>> lastRecoveryOf(TopicPartition partition) {
        return client.lastRecoveryOf(partition);
    }

    @Override
    public CompletableFuture<Long> keptUpTo(TopicPartition partition, long offset, long recovery) {
        return client.keptUpTo(partition, offset, recovery);
    }

    @Override
    public <T> CompletableFuture<QueryResult<T>> readCatalog(Function<Catalog, T> reader) {
        return client.governance().read(reader);
    }

    @Override
    public <T> CompletableFuture<T> readProvenCatalog(Function<Catalog, T> reader) {
        return client.governance().readProven(reader);
    }

    @Override
    public CompletableFuture<QueryResult<Clock>> clock(int group) {
        return client.governance().clock(group);
    }

    @Override
    public <T> CompletableFuture<T> unlessClosedFirst(CompletableFuture<T> work) {
        return client.call(() -> work);
    }

    @Override
    public void whenClosed(Runnable closer) {
        client.whenClosed(closer);
    }

    @Override
    public void forget(Runnable closer) {
        client.forget(closer);
    }

    @Override
    public boolean isClosing() {
        return client.isClosing();
    }
}
