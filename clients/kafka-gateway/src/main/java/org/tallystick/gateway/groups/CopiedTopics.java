package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.wire.Futures;

/** Stores which topics get copies from elsewhere. No record fails because that cannot be stored. Only the coordinator's thread calls it. */
final class CopiedTopics {
    private final GatewayApp app;
    private final Executor thread;
    private final Function<TableNote, CompletableFuture<Void>> store;

    /** The last try for each topic. */
    private final Map<String, CompletableFuture<Void>> tries = new HashMap<>();

    /** Records wait only for these, which never fail. */
    private final Map<String, CompletableFuture<Void>> firstTries = new HashMap<>();

    CopiedTopics(GatewayApp app, Executor thread, Function<TableNote, CompletableFuture<Void>> store) {
        this.app = app;
        this.thread = thread;
        this.store = store;
    }

    CompletableFuture<Void> note(List<String> topics) {
        return Futures.forEach(
                        topics,
                        name -> app.topic(name)
                                .thenComposeAsync(_ -> firstTries.computeIfAbsent(name, this::tryFirst), thread))
                .handle((_, _) -> null);
    }

    private CompletableFuture<Void> tryFirst(String topic) {
        return tries.computeIfAbsent(topic, store.compose(TableNote::ofCopiedTopic))
                .exceptionally(_ -> null);
    }

    void retryFailed() {
        tries.replaceAll(
                (topic, last) -> last.isCompletedExceptionally() ? store.apply(TableNote.ofCopiedTopic(topic)) : last);
    }
}
