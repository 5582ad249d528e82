package org.tallystick.client.positions;

import java.time.Clock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/** All that this package may ask of a {@code TallyClient}, which says what the methods of the same name do. Thread-safe. */
public interface PositionsClient {
    AppId app();

    Roster roster();

    /** The same for as long as the client lives. */
    RegisterHistory history();

    /** @param app another app of the client's member only for reading */
    StoredValue register(AppId app, String name, StoredValue.Kind kind);

    PositionsReader newSubscriber();

    PositionsReader newSubscriber(MessageHandler handler);

    CompletableFuture<Topic> knownTopic(String name);

    CompletableFuture<TopicLayout> confirmLayout(TopicLayout topic);

    CompletableFuture<LogSpan> spanOfOffsets(TopicPartition partition);

    CompletableFuture<Long> offsetAt(TopicPartition partition, long timeMillis);

    CompletableFuture<Optional<Receipt>> receiptOfLogged(TopicPartition partition, long offset);

    CompletableFuture<QueryResult<Integer>> lastRecoveryOf(TopicPartition partition);

    CompletableFuture<Long> keptUpTo(TopicPartition partition, long offset, long recovery);

    <T> CompletableFuture<QueryResult<T>> readCatalog(Function<Catalog, T> reader);

    <T> CompletableFuture<T> readProvenCatalog(Function<Catalog, T> reader);

    CompletableFuture<QueryResult<Clock>> clock(int group);

    /** Fails if the client closes before the work is done. */
    <T> CompletableFuture<T> unlessClosedFirst(CompletableFuture<T> work);

    void whenClosed(Runnable closer);

    void forget(Runnable closer);

    boolean isClosing();

    /** Where the client's own app keeps its registers. A guest has a topic to itself. */
    default String registersTopic() {
        return TopicCreationRules.registersOf(
                TopicCreationRules.registerHolderOf(roster().memberName(app().member()), app()));
    }
}
