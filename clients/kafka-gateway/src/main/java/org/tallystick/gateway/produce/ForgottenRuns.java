package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.claim.HandoverLog;
import org.tallystick.gateway.claim.ProducerIds;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/**
 * P4: lets the partition show whether a batch is logged under a run that the gateways have forgotten. Connect and MirrorMaker retry without
 * end, so no memory is long enough.
 *
 * <p>A retry keeps its timestamps. So its first try was logged after its producer began, no longer before its timestamp than the gateway
 * allows, and so long ago that its run can be forgotten. For nearly every batch those times leave nothing to read. Where they do, and the
 * gateway cannot read all of it, the batch is refused.
 */
final class ForgottenRuns {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    /** A batch that is sent outlasts a moment without a quorum, as when busy nodes step down. So must one that is looked for. */
    private static final Duration QUORUM_WAIT = Duration.ofSeconds(5);

    private static final long PAUSE_MILLIS = 200;

    /** Looks for one record below an offset. */
    private final class Search implements MessageHandler {
        private final Content sought;
        private final long endOffset;
        private final CompletableFuture<Void> absent = new CompletableFuture<>();

        Search(Content sought, long endOffset) {
            this.sought = sought;
            this.endOffset = endOffset;
        }

        CompletableFuture<Void> from(TopicPartition partition, long offset) {
            Subscriber subscriber = app.client().newSubscriber(this);
            var _ = subscriber.seek(partition, Start.offset(offset));
            return absent.whenComplete((_, _) -> subscriber.close());
        }

        @Override
        public void onMessage(Message message) {
            if (LogSearch.mayBeOfARun(message.publisher(), app.id()) && isSought(message.content())) {
                // P1: it is not acknowledged, because it could be a new batch with the same bytes.
                absent.completeExceptionally(
                        new UnknownServerException(
                                "The log has long held this batch's first record, at offset " + message.offset()
                                        + ", so the batch was not logged again. If this error persists, restart the producer."));
            }
            onPassed(message);
        }

        private boolean isSought(Content logged) {
            return Objects.equals(logged.timestampMillis(), sought.timestampMillis())
                    && Arrays.equals(logged.encode(Compression.NONE), sought.encode(Compression.NONE));
        }

        private void onPassed(Message message) {
            if (message.offset() + 1 >= endOffset) {
                absent.complete(null);
            }
        }

        @Override
        public void onUnreadable(ClientException error) {
            onPassed(error.unreadable().orElseThrow());
        }

        @Override
        public void onError(ClientException error) {
            absent.completeExceptionally(new NotEnoughReplicasException(
                    "The partition could not be searched for an earlier try of this batch. " + error.getMessage()));
        }
    }

    private final GatewayApp app;
    private final SearchLanes lanes;
    private final ServingClaim claim;
    private final Duration idle;
    private long evictedUpToMillis;

    /** @param idle no run is forgotten sooner after its last use */
    ForgottenRuns(GatewayApp app, ServingClaim claim, SearchLanes lanes, Duration idle) {
        this.claim = claim;
        this.app = app;
        this.lanes = lanes;
        this.idle = idle;
    }

    /** A producer that has been idle since then is forgotten to make room. */
    void onEvicted(long idleSinceMillis) {
        evictedUpToMillis = idleSinceMillis;
    }

    /** P8: all later runs are known, so an equal record of that time is another producer's. */
    private long forgottenUpToMillis(long producerId, long nowMillis) {
        long certainSinceMillis = nowMillis - idle.toMillis();
        if (claim.doubtAbout(producerId, HandoverLog.SPARED_FOR) != null) {
            return certainSinceMillis;
        }
        long droppedMillis = Math.max(evictedUpToMillis, claim.handover().droppedUpToMillis() - idle.toMillis());
        return Math.clamp(droppedMillis, nowMillis - HandoverLog.SPARED_FOR.toMillis(), certainSinceMillis);
    }

    /** For a producer that has no run in the partition. Fails if the log holds the batch's first record from that time, or may have held it. */
    CompletableFuture<Void> requireNotLogged(
            Topic topic, TopicPartition partition, IncomingBatch batch, long arrivedAtMillis) {
        Content first = batch.contents().getFirst();
        // A record without a timestamp may be as old as its producer.
        long stampMillis = Objects.requireNonNullElse(first.timestampMillis(), 0L);
        long beganAtMillis = ProducerIds.beganAtMillis(batch.producerId());
        long untilMillis = forgottenUpToMillis(batch.producerId(), arrivedAtMillis);
        if (Math.max(stampMillis, beganAtMillis) > untilMillis) {
            return DONE;
        }
        if (!app.allows(topic, Right.READ)) {
            return cannotTell(app.name() + " may not read the topic");
        }
        long fromMillis = Math.max(
                beganAtMillis - GatewayApp.CLOCKS_APART_MILLIS,
                app.policy().timestampLead().firstCertifiedFor(stampMillis));
        long giveUpAtNanos = System.nanoTime() + QUORUM_WAIT.toNanos();
        return patiently(() -> app.client().offsetAt(partition, untilMillis), giveUpAtNanos)
                .thenCompose(end -> patiently(() -> app.client().offsetAt(partition, fromMillis), giveUpAtNanos)
                        .thenCompose(start -> requireNoTrimSince(fromMillis, partition, giveUpAtNanos)
                                .thenCompose(_ -> start >= end
                                        ? DONE
                                        : lanes.inTurn(
                                                partition, () -> new Search(first, end).from(partition, start)))));
    }

    /** It is asked after the offsets, so a later trim fails the search itself. */
    private CompletableFuture<Void> requireNoTrimSince(long millis, TopicPartition partition, long giveUpAtNanos) {
        return patiently(
                        () -> app.client().spanOfOffsets(partition).thenApply(ForgottenRuns::confirmedStartOf),
                        giveUpAtNanos)
                .thenCompose(start -> start.nextOffset() > 0 && start.batch().timeMillis() >= millis
                        ? cannotTell("the partition has trimmed what it logged at that time")
                        : DONE);
    }

    private static Position confirmedStartOf(LogSpan span) {
        if (span.possiblyStale()) {
            throw new ClientException(Failure.UNAVAILABLE, "No quorum says how far the partition is trimmed.");
        }
        return span.start();
    }

    private static CompletableFuture<Void> cannotTell(String why) {
        return CompletableFuture.failedFuture(
                new UnknownServerException(
                        "This producer and its batch are older than the gateway remembers, and " + why
                                + ". So the batch was not sent, as an earlier try may have been logged. Restart the producer."));
    }

    private static <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> question, long giveUpAtNanos) {
        return question.get()
                .exceptionallyCompose(
                        error -> KafkaErrors.is(Failure.UNAVAILABLE, error) && System.nanoTime() - giveUpAtNanos < 0
                                ? DONE.thenComposeAsync(
                                        _ -> patiently(question, giveUpAtNanos),
                                        CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS))
                                : CompletableFuture.failedFuture(error));
    }
}
