package org.tallystick.client.positions;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

/**
 * Tells whether a recovery may lately have lost writes to the registers of the client's member. Nothing shows that it has not: a register
 * that has lost its first write looks like one that never had any, and a plan lists only the losses of which somebody kept proof.
 *
 * <p>A recovery counts until its plan has been in the governance log for as long as positions last. Thread-safe.
 */
final class RecoveredRegisters {
    private static final int BITS_FOR_A_TOPICS_RECOVERIES = 20;

    private record Recovery(int group, int number) {}

    private final PositionsClient client;
    private final Set<Recovery> longPast = ConcurrentHashMap.newKeySet();

    RecoveredRegisters(PositionsClient client) {
        this.client = client;
    }

    CompletableFuture<Boolean> mayHaveLostWrites() {
        return registers()
                .thenCompose(this::mayHaveLostWritesIn)
                .exceptionallyCompose(error ->
                        StoredValue.isMissing(error) ? mayHaveLostTheirTopic() : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Topic> registers() {
        return client.knownTopic(client.registersTopic());
    }

    /** A topic that has been created after a recovery has higher IDs than any that it lost. */
    CompletableFuture<Long> count() {
        return registers().thenCompose(registers -> {
            long id = registers.firstPartition() > Catalog.LAST_ID_BEFORE_ANY_RECOVERY ? registers.firstPartition() : 0;
            CompletableFuture<Long> sum = CompletableFuture.completedFuture(id << BITS_FOR_A_TOPICS_RECOVERIES);
            for (int index = 0; index < registers.groups().size(); index++) {
                sum = lastOf(registers, index).thenCombine(sum, (last, others) -> others + last.number);
            }
            return sum;
        });
    }

    /** The groups take the partitions in turn. */
    private CompletableFuture<Recovery> lastOf(Topic registers, int index) {
        return client.lastRecoveryOf(new TopicPartition(registers.name(), index))
                .thenApply(last -> {
                    if (last.possiblyStale()) {
                        throw new ClientException(
                                Failure.UNAVAILABLE,
                                "Too few members answered to show that no recovery has lost the saved positions."
                                        + " Check their status, then try again.");
                    }
                    return new Recovery(registers.groupOf(index), last.value());
                });
    }

    private CompletableFuture<Boolean> mayHaveLostWritesIn(Topic registers) {
        CompletableFuture<Boolean> any = registers.firstPartition() > Catalog.LAST_ID_BEFORE_ANY_RECOVERY
                ? mayHaveLostTheirTopic()
                : CompletableFuture.completedFuture(false);
        for (int index = 0; index < registers.groups().size(); index++) {
            any = lastOf(registers, index).thenCompose(this::isRecent).thenCombine(any, Boolean::logicalOr);
        }
        return any;
    }

    private CompletableFuture<Boolean> mayHaveLostTheirTopic() {
        return client.readProvenCatalog(Catalog::recovery).thenCompose(number -> isRecent(new Recovery(0, number)));
    }

    private CompletableFuture<Boolean> isRecent(Recovery recovery) {
        if (recovery.number == 0 || longPast.contains(recovery)) {
            return CompletableFuture.completedFuture(false);
        }
        return client.readProvenCatalog(catalog -> catalog.recoveries().loggedAtMillis(recovery.group, recovery.number))
                .thenCompose(loggedAtMillis -> loggedAtMillis.isEmpty()
                        ? CompletableFuture.completedFuture(0L)
                        : PositionStore.dateIn(recovery.group, client)
                                .thenApply(nowMillis -> nowMillis - loggedAtMillis.get()))
                .thenApply(ageMillis -> {
                    if (ageMillis > Retention.DEFAULT.millis()) {
                        longPast.add(recovery);
                    }
                    return !longPast.contains(recovery);
                });
    }
}
