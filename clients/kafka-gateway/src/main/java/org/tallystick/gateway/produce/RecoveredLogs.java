package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/**
 * P4, P8: lets the partition itself show whether a batch is logged under a run that a recovery has lost, where the claim's group holds both.
 *
 * <p>That group logs no slice that is signed for an earlier recovery, whoever has kept it. And the {@link RecoveryGate} keeps a
 * gateway with lost runs from signing anew. So nothing more is ever logged under a lost run, and a search up to
 * the present end finds all that is.
 *
 * <p>The claim's thread does all.
 */
final class RecoveredLogs implements RecoveryGate.Holder {
    /** A sixteenth of the heap, for all apps together. */
    private static final Semaphore ROOM_FOR_RECORDS =
            new Semaphore(Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 / LoggedRecords.BYTES_PER_RECORD));

    /** What a search must cover: all that has been sent to the partition since that time. */
    record Stretch(TopicPartition partition, long sinceMillis) {}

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

    final RecoveryGate gate;
    private final GatewayApp app;
    private final ServingClaim claim;
    private final Executor thread;
    private final Duration idle;
    private final SearchLanes lanes;
    private final Map<TopicPartition, Search> searches = new HashMap<>();
    private boolean isCleanUpDue;

    RecoveredLogs(GatewayApp app, ServingClaim claim, Executor thread, Duration idle) {
        this.app = app;
        this.claim = claim;
        this.thread = thread;
        this.idle = idle;
        this.gate = new RecoveryGate(this, thread);
        this.lanes = new SearchLanes(thread);
    }

    /** Call it once the claim is confirmed. */
    void start() {
        gate.guard(claim.group(), claim.stoppingAfterALoss() == null ? claim.recovery() : 0);
    }

    @Override
    public CompletableFuture<Integer> writeClaim() {
        return claim.handover().writeAgain().thenApply(_ -> claim.recovery());
    }

    @Override
    public void abandonClaim() {
        claim.abandonAfterALoss();
    }

    boolean canSearchFor(long producerId, Topic topic, int partition) {
        return gate.guards(topic.groupOf(partition))
                && app.allows(topic, Right.READ)
                && !claim.mayHaveHadOtherKeys(producerId, idle);
    }

    /** One search serves all producers until the next recovery. It is empty if the stretch cannot be read. */
    @Override
    public CompletableFuture<Optional<LoggedRecords>> search(Stretch stretch) {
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
        var _ = lanes.inTurn(
                        partition,
                        () -> LogSearch.of(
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
                        gate.forgetExpired(claim.clock().millis());
                    });
        }
    }
}
