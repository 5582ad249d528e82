package org.tallystick.gateway.produce;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.tallystick.client.model.Failure;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * P2: keeps a gateway that has been replaced from sending batches without sequence numbers. They may have lain in its sockets for any
 * time, while their producers sent them again to its successor, and later ones too. What slips through is stopped by {@link PlainPublisher}'s session. Thread-safe.
 */
final class ClaimCheck {
    /** Enough for a gateway that has woken to probe its peers, and to find which of its connections are closed. */
    private static final long LOOK_WAIT_MILLIS = 1000;

    private final GatewayApp app;
    private final ServingClaim claim;

    /** The last batch's wait for a look. While the claim has lapsed, later batches share it, so an outage holds them up once. */
    private CompletableFuture<Boolean> lastWait = CompletableFuture.completedFuture(true);

    private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(true);
    private boolean hasLastReadBegun = true;

    ClaimCheck(GatewayApp app, ServingClaim claim) {
        this.app = app;
        this.claim = claim;
    }

    /** Completes if a batch that has arrived may be sent to that group of nodes, and fails with the error for its producer if not. */
    CompletableFuture<Void> confirm(int group, Deadline deadline) {
        if (!claim.hasBeenHeld()) {
            return CompletableFuture.completedFuture(null);
        }
        return lookBriefly().thenCompose(isConfirmed -> {
            if (!isConfirmed && (isOver() || (claim.group() != group && claim.isCutOff()))) {
                throw notSent();
            }
            // P8: an outage of the claim's group, in which no gateway can take over, must not stop the other groups.
            return isConfirmed || claim.group() != group
                    ? CompletableFuture.completedFuture(null)
                    : confirmByReading(deadline);
        });
    }

    private synchronized CompletableFuture<Boolean> lookBriefly() {
        if (claim.isValid() || lastWait.getNow(false)) {
            lastWait = claim.confirmed()
                    .handle((_, error) -> error == null)
                    .completeOnTimeout(false, LOOK_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return lastWait;
    }

    /**
     * P8: a look waits behind the claim's writes, and fails with them, as when a standby's question overtakes one or the registers are full.
     * A batch that wants no answer is kept through an outage, as nobody would send it again.
     */
    private CompletableFuture<Void> confirmByReading(Deadline deadline) {
        return nextRead()
                .thenAccept(isHolder -> {
                    if (!isHolder) {
                        throw notSent();
                    }
                })
                .exceptionallyCompose(
                        error -> KafkaErrors.is(Failure.UNAVAILABLE, error) && !isOver() && !deadline.hasPassed()
                                ? confirmByReading(deadline)
                                : CompletableFuture.failedFuture(notSent()));
    }

    /** One that has yet to begin. */
    private synchronized CompletableFuture<Boolean> nextRead() {
        if (hasLastReadBegun) {
            hasLastReadBegun = false;
            lastRead = lastRead.handle((_, _) -> true).thenCompose(_ -> beginRead());
        }
        return lastRead;
    }

    private synchronized CompletableFuture<Boolean> beginRead() {
        hasLastReadBegun = true;
        return claim.isStillInItsRegister();
    }

    boolean isOver() {
        return claim.lost().isDone() || app.revoked().isDone();
    }

    private static NotLeaderOrFollowerException notSent() {
        return new NotLeaderOrFollowerException("This gateway may no longer serve the app, so the batch was not sent.");
    }
}
