package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.RecoveryLimit;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/**
 * P4, P8: lets the partition itself show whether a batch is logged under a run that a recovery has lost, where the claim's group holds both.
 *
 * <p>That group logs no slice that is signed for an earlier recovery, whoever has kept it. And a gateway signs for a recovery only after it
 * has written its claim since, which one with lost runs cannot do. So nothing more is ever logged under a lost run, and a search up to
 * the present end finds all that is.
 *
 * <p>A further recovery can bring back batches that the last one gave up. So before a gateway signs for that one, it searches again for
 * what it has sent on the strength of a search and still awaits.
 *
 * <p>The claim's thread does all but {@link #latestToSignFor}.
 */
final class RecoveredLogs implements RecoveryLimit {
    /** A sixteenth of the heap, for all apps together. */
    private static final Semaphore ROOM_FOR_RECORDS =
            new Semaphore(Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 / LoggedRecords.BYTES_PER_RECORD));

    private static final int SEARCHES_AT_ONCE = 8;

    /** What a search must cover: all that has been sent to the partition since that time. */
    record Stretch(TopicPartition partition, long sinceMillis) {}

    private record Awaited(Stretch stretch, PlacedRecords records) {}

    private static final class Search {
        final int recovery;
        final long sinceMillis;
        final CompletableFuture<Optional<LoggedRecords>> result = new CompletableFuture<>();
        volatile int heldRecords;

        Search(int recovery, long sinceMillis) {
            this.recovery = recovery;
            this.sinceMillis = sinceMillis;
        }

        boolean takeRoom(long records) {
            boolean isTaken = records <= Integer.MAX_VALUE && ROOM_FOR_RECORDS.tryAcquire((int) records);
            heldRecords = isTaken ? (int) records : 0;
            return isTaken;
        }
    }

    private final GatewayApp app;
    private final ServingClaim claim;
    private final Executor thread;
    private final Duration idle;
    private final List<StepQueue> lanes;
    private final Map<TopicPartition, Search> searches = new HashMap<>();
    private final Set<Awaited> awaited = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The claim's. It is set before anything is sent. */
    private volatile int group = -1;

    private volatile int allowedRecovery;
    private boolean isFollowing;
    private boolean isCleanUpDue;

    RecoveredLogs(GatewayApp app, ServingClaim claim, Executor thread, Duration idle) {
        this.app = app;
        this.claim = claim;
        this.thread = thread;
        this.idle = idle;
        this.lanes = Stream.generate(() -> new StepQueue(thread))
                .limit(SEARCHES_AT_ONCE)
                .toList();
    }

    /** Call it once the claim is confirmed. */
    CompletableFuture<Void> start() {
        return Futures.on(thread, claim.group()).thenAccept(found -> {
            group = found;
            allowedRecovery = claim.stoppingAfterALoss() == null ? claim.recovery() : 0;
        });
    }

    @Override
    public int latestToSignFor(int itsGroup, int recovery) {
        int allowed = allowedRecovery;
        if (itsGroup != group || recovery <= allowed) {
            return recovery;
        }
        thread.execute(this::followRecovery);
        return allowed;
    }

    /** If it fails, the library asks again. */
    private void followRecovery() {
        if (isFollowing) {
            return;
        }
        isFollowing = true;
        var _ = claim.handover()
                .writeAgain()
                .thenCompose(_ -> {
                    int recovery = claim.recovery();
                    return Futures.forEach(List.copyOf(awaited), this::isStillSafe)
                            .thenAccept(each -> {
                                if (each.contains(false)) {
                                    // Those slices cannot be withdrawn from the library.
                                    claim.abandonAfterALoss();
                                } else {
                                    allowedRecovery = Math.max(allowedRecovery, recovery);
                                }
                            });
                })
                .whenComplete((_, _) -> isFollowing = false);
    }

    private CompletableFuture<Boolean> isStillSafe(Awaited sent) {
        return search(sent.stretch)
                .thenApply(found -> found.isPresent() && !found.get().wouldBeDoubledBy(sent.records));
    }

    boolean canSearchFor(long producerId, Topic topic, int partition) {
        return topic.groupOf(partition) == group
                && app.allows(topic, Right.READ)
                && !claim.mayHaveHadOtherKeys(producerId, idle);
    }

    /** One search serves all producers until the next recovery. It is empty if the stretch cannot be read. */
    CompletableFuture<Optional<LoggedRecords>> search(Stretch stretch) {
        TopicPartition partition = stretch.partition;
        Search known = searches.get(partition);
        if (known != null
                && known.recovery == claim.recovery()
                && known.sinceMillis <= stretch.sinceMillis
                && !known.result.isCompletedExceptionally()) {
            return known.result;
        }
        forget(partition);
        var next = new Search(claim.recovery(), stretch.sinceMillis);
        searches.put(partition, next);
        var _ = lanes.get(Math.floorMod(partition.hashCode(), lanes.size()))
                .then(() -> LogSearch.of(
                        app, partition, stretch.sinceMillis - GatewayApp.CLOCKS_APART_MILLIS, next::takeRoom))
                .handleAsync(
                        (found, error) ->
                                error == null ? next.result.complete(found) : next.result.completeExceptionally(error),
                        thread);
        cleanUpLater();
        return next.result;
    }

    private void forget(TopicPartition partition) {
        Search old = searches.remove(partition);
        if (old != null) {
            var _ = old.result.whenComplete((_, _) -> ROOM_FOR_RECORDS.release(old.heldRecords));
        }
    }

    /** By then the doubt has passed. */
    private void cleanUpLater() {
        if (!isCleanUpDue) {
            isCleanUpDue = true;
            CompletableFuture.delayedExecutor(idle.toMillis(), TimeUnit.MILLISECONDS, thread)
                    .execute(() -> {
                        isCleanUpDue = false;
                        List.copyOf(searches.keySet()).forEach(this::forget);
                        awaited.removeIf(sent -> SharedIds.isLongExpired(sent.records.id()));
                    });
        }
    }

    /** Call it for records that are sent because a search allows that. The library keeps sending those whose outcome is unknown. */
    void onSent(Stretch stretch, PlacedRecords records, CompletableFuture<BatchOutcome> sending) {
        var sent = new Awaited(stretch, records);
        awaited.add(sent);
        var _ = sending.thenAcceptAsync(
                outcome -> {
                    if (outcome.error() == null
                            || KafkaErrors.is(Failure.SEQUENCE_GAP, outcome.error())
                            || KafkaErrors.is(Failure.SEQUENCE_CONFLICT, outcome.error())) {
                        awaited.remove(sent);
                    }
                },
                thread);
    }
}
