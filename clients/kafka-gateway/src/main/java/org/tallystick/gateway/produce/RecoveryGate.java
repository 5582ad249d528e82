package org.tallystick.gateway.produce;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.RecoveryLimit;
import org.tallystick.gateway.batch.BatchOutcome;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * P4: decides when a gateway's slices may be signed for a recovery of its claim's group. Until then none of them can be logged there.
 *
 * <p>It must have written its claim since, which a gateway with lost runs cannot do. And the recovery may have brought back batches that
 * the last one gave up. So it searches again for what it has sent on the strength of a search, and still awaits.
 *
 * <p>The claim's thread does all but {@link #latestToSignFor}.
 */
final class RecoveryGate implements RecoveryLimit {
    /** What it needs of the gateway. */
    interface Holder {
        /** Completes with the last recovery before that write. */
        CompletableFuture<Integer> writeClaim();

        CompletableFuture<Optional<LoggedRecords>> search(RecoveredLogs.Stretch stretch);

        void abandonClaim();
    }

    private record Awaited(RecoveredLogs.Stretch stretch, PlacedRecords records) {}

    private final Holder holder;
    private final Executor thread;
    private final Set<Awaited> awaited = Collections.newSetFromMap(new IdentityHashMap<>());
    private volatile int group = -1;
    private volatile int allowedRecovery;
    private boolean isFollowing;

    RecoveryGate(Holder holder, Executor thread) {
        this.holder = holder;
        this.thread = thread;
    }

    /** Call it before anything is sent. */
    void guard(int claimsGroup, int recovery) {
        allowedRecovery = recovery;
        group = claimsGroup;
    }

    boolean guards(int itsGroup) {
        return itsGroup == group;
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
        var _ = holder.writeClaim()
                .thenCompose(recovery -> Futures.forEach(List.copyOf(awaited), this::isStillSafe)
                        .thenAccept(each -> {
                            if (each.contains(false)) {
                                // Those slices cannot be withdrawn from the library.
                                holder.abandonClaim();
                            } else {
                                guard(group, Math.max(allowedRecovery, recovery));
                            }
                        }))
                .whenComplete((_, _) -> isFollowing = false);
    }

    private CompletableFuture<Boolean> isStillSafe(Awaited sent) {
        return holder.search(sent.stretch)
                .thenApply(found -> found.isPresent() && !found.get().wouldBeDoubledBy(sent.records));
    }

    void forgetExpired(long nowMillis) {
        awaited.removeIf(sent -> sent.records.id().isLongExpiredAt(nowMillis));
    }

    /** Call it for records that are sent because a search allows that. The library keeps sending those whose outcome is unknown. */
    void onSent(RecoveredLogs.Stretch stretch, PlacedRecords records, CompletableFuture<BatchOutcome> sending) {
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
