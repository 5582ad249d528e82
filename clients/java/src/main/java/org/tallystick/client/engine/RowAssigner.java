package org.tallystick.client.engine;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.governance.AssignRows;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;

/** Doubles the budget of the app's member in a topic, out of the member's stock, when the members say that a publisher has no room there. */
final class RowAssigner {
    /** Nodes usually have a new budget within this time. A refusal says nothing about that budget until then. */
    private static final long SETTLING_MICROS = ClientTimings.RETRY_MICROS;

    /** Many processes may be refused at once. Each waits for a random part of this, so that few of them log the command. */
    private static final long SPREAD_MICROS = ClientTimings.SLOW_RETRY_MICROS;

    /** For so long it lets refusals stand, once it has found that no rows are to be had. */
    private static final long GIVING_UP_MICROS = ClientTimings.MEMORY_MICROS / 2;

    private record Budget(int rows, long seenAtHeight, long tooSmallAtMicros) {}

    private final Scheduler scheduler;
    private final AppId app;
    private final AdminEngine admin;
    private final IntSupplier maxFaulty;
    private final IntFunction<CompletableFuture<List<MemberStatus>>> statusOfGroup;

    private final Set<Integer> refusedPartitions = new LinkedHashSet<>(0);
    private final Map<Integer, Long> givenUpAtByPartition = new HashMap<>(0);
    private final Map<Placement, Budget> budgets = new HashMap<>(0);
    private boolean isBusy;

    RowAssigner(
            Scheduler scheduler,
            AppId app,
            AdminEngine admin,
            IntSupplier maxFaulty,
            IntFunction<CompletableFuture<List<MemberStatus>>> statusOfGroup) {
        this.scheduler = scheduler;
        this.app = app;
        this.admin = admin;
        this.maxFaulty = maxFaulty;
        this.statusOfGroup = statusOfGroup;
    }

    /**
     * Call it each time that more than f members have refused a slice for its budget, so that liars cannot use up the stock (P9).
     * Returns false if it is of no use to send the slice again.
     */
    boolean mayGetRoomIn(int partition) {
        Long givenUpAt = givenUpAtByPartition.get(partition);
        if (givenUpAt != null && scheduler.now() - givenUpAt < GIVING_UP_MICROS) {
            return false;
        }
        refusedPartitions.add(partition);
        if (!isBusy) {
            isBusy = true;
            admin.read(this::assignWhereDue)
                    .thenCompose(QueryResult::value)
                    .whenComplete((none, error) -> isBusy = false);
        }
        return true;
    }

    private CompletableFuture<Void> assignWhereDue(Catalog catalog) {
        var commands = new HashMap<String, CompletableFuture<Void>>();
        for (int partition : refusedPartitions) {
            Topic topic = catalog.topicOf(partition).orElse(null);
            Optional<AssignRows> command =
                    topic == null ? Optional.empty() : catalog.rowStock().doubling(topic, partition, app);
            if (topic == null || command.isEmpty()) {
                givenUpAtByPartition.put(partition, scheduler.now());
                continue;
            }
            Budget budget = budgetOf(topic, partition, catalog);
            if (scheduler.now() >= budget.tooSmallAtMicros) {
                int group = topic.groupOf(topic.indexOf(partition));
                commands.computeIfAbsent(
                                topic.name(), any -> assignOnceHeard(command.get(), group, budget.seenAtHeight))
                        .whenComplete((none, error) -> {
                            if (error instanceof ClientException refusal && refusal.isDueTo(Failure.OVER_QUOTA)) {
                                givenUpAtByPartition.put(partition, scheduler.now());
                            }
                        });
            }
        }
        refusedPartitions.clear();
        return CompletableFuture.allOf(commands.values().toArray(CompletableFuture<?>[]::new));
    }

    private Budget budgetOf(Topic topic, int partition, Catalog catalog) {
        Placement placement = topic.placementOf(topic.indexOf(partition));
        int rows = catalog.publisherRules().budget(topic, partition, app.member(), Long.MAX_VALUE);
        Budget known = budgets.get(placement);
        if (known == null || known.rows != rows) {
            long waitMicros = SETTLING_MICROS + scheduler.random().nextLong(SPREAD_MICROS);
            known = new Budget(rows, catalog.head().height(), scheduler.now() + waitMicros);
            budgets.put(placement, known);
        }
        return known;
    }

    /** A following group that has not heard of the present budget refuses by an earlier one, and no further rows would help. */
    private CompletableFuture<Void> assignOnceHeard(AssignRows command, int group, long height) {
        if (group == 0) {
            return admin.assign(command);
        }
        return statusOfGroup.apply(group).thenCompose(nodes -> {
            long behind = nodes.stream()
                    .map(MemberStatus::status)
                    .filter(status -> status != null && status.governanceHeight() < height)
                    .count();
            if (behind <= maxFaulty.getAsInt()) {
                return admin.assign(command);
            }
            budgets.keySet().removeIf(placement -> placement.topic().equals(command.topic()));
            return CompletableFuture.completedFuture(null);
        });
    }
}
