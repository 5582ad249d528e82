package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.AssignRows;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RowStock;
import org.tallystick.ledger.governance.Topic;

/**
 * How many {@link SharedIds} an app may draw in each partition. Producers that lack an ID take turns, and each turn writes the claim. That
 * would fill the member's registers, so a crowded partition gets as many IDs as the member's budget there allows, and that is doubled if need be.
 * The claim's thread does all.
 */
final class IdAllowances {
    /** It fits the least budget. */
    static final int LEAST = 8;

    /** An app may use half of the budget. That must hold the IDs that are about to expire too, and those of an earlier gateway. */
    private static final int ROWS_FOR_EACH_ID = 8;

    /** Nodes have heard of a new budget by then. */
    private static final long PAUSE_SECONDS = 1;

    private static final long PAUSE_IN_VAIN_SECONDS = 60;

    private record Budget(int ids, Optional<AssignRows> doubling) {}

    private final GatewayApp app;
    private final Executor thread;
    private final Map<TopicPartition, Integer> raised = new HashMap<>();
    private final Set<TopicPartition> asking = new HashSet<>();
    private final Set<String> doubling = new HashSet<>();

    IdAllowances(GatewayApp app, Executor thread) {
        this.app = app;
        this.thread = thread;
    }

    int in(TopicPartition partition) {
        return raised.getOrDefault(partition, LEAST);
    }

    /** Call it when the IDs are drawn afresh, since a quorum may have lowered a budget. */
    void forget() {
        raised.clear();
    }

    /** Nothing waits for it. */
    void askForMore(TopicPartition partition) {
        if (asking.add(partition)) {
            var _ = Futures.on(
                            thread,
                            Futures.attempt(
                                    () -> app.client().governance().read(catalog -> budgetIn(catalog, partition))))
                    .thenCompose(read -> raise(partition, read.value()))
                    .whenComplete((mayGetMore, error) -> CompletableFuture.delayedExecutor(
                                    error == null && mayGetMore ? PAUSE_SECONDS : PAUSE_IN_VAIN_SECONDS,
                                    TimeUnit.SECONDS,
                                    thread)
                            .execute(() -> asking.remove(partition)));
        }
    }

    private CompletableFuture<Boolean> raise(TopicPartition partition, Budget budget) {
        if (budget.ids > in(partition)) {
            raised.put(partition, budget.ids);
        } else if (budget.doubling.isPresent() && doubling.add(partition.topic())) {
            return app.client()
                    .governance()
                    .assign(budget.doubling.get())
                    .whenCompleteAsync((_, _) -> doubling.remove(partition.topic()), thread)
                    .thenApply(_ -> true);
        }
        return CompletableFuture.completedFuture(budget.doubling.isPresent());
    }

    /** Half of the member's stock is left to publishers that cannot go on without it. */
    private Budget budgetIn(Catalog catalog, TopicPartition partition) {
        Topic topic = catalog.topic(partition.topic()).orElseThrow();
        int id = topic.partitionId(partition.partition());
        int member = app.id().member();
        int rows = catalog.publisherRules().budget(topic, id, member, Long.MAX_VALUE);
        boolean isSpare =
                catalog.rowStock().rowsLeft(member) - (long) rows * topic.partitionCount() >= RowStock.ROWS / 2;
        return new Budget(
                rows / ROWS_FOR_EACH_ID, isSpare ? catalog.rowStock().doubling(topic, id, app.id()) : Optional.empty());
    }
}
