package org.tallystick.gateway.produce;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.QuorumCheck;
import org.tallystick.gateway.batch.BatchOutcome;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.log.PublisherId;

/**
 * Publishes the batches of one app's producers that are not idempotent.
 *
 * <p>P2: a batch that the library has cannot be withdrawn, and a gateway that was frozen or cut off may deliver it at any time. So all of
 * the gateways with the app's keys use one publisher ID, each in a later session than the one before. Once a successor has logged a batch in a
 * partition, the members take none of its predecessor's there. The claim's thread does all.
 */
final class PlainPublisher {
    private final TallyClient client;
    private final ServingClaim claim;
    private final Executor thread;

    /** For each partition, what the next batch under the app's ID must not overtake. */
    private final Map<TopicPartition, CompletableFuture<?>> ahead = new HashMap<>();

    /** The {@link QuorumCheck#lapses} after which each partition has been asked how far the ID has come. */
    private final Map<TopicPartition, Long> askedAfter = new HashMap<>();

    /** For the time before the claim is held, which a gateway that runs alone does not wait for. */
    private @Nullable Publisher unclaimed;

    private @Nullable Publisher claimed;
    private boolean isAskingWhy;

    PlainPublisher(TallyClient client, ServingClaim claim, Executor thread) {
        this.client = client;
        this.claim = claim;
        this.thread = thread;
    }

    CompletableFuture<List<Receipt>> publish(TopicPartition partition, List<Content> contents) {
        if (!claim.hasBeenHeld()) {
            if (unclaimed == null) {
                unclaimed = client.newPublisher(PublisherOptions.DEFAULT);
            }
            return keepAhead(partition, send(unclaimed, partition, contents));
        }
        CompletableFuture<?> earlier = ahead.get(partition);
        return earlier == null
                ? sendAsTheHolder(partition, contents)
                : keepAhead(partition, earlier.handleAsync((_, _) -> sendAsTheHolder(partition, contents), thread))
                        .thenCompose(receipts -> receipts);
    }

    /**
     * Call it before a batch that nobody would send again. If a recovery has lost earlier ones, the library fails all that it has numbered
     * before it knew. So in and after an outage, the partition's next batches wait until a quorum has said how far the ID has come.
     */
    void holdBackAfterALapse(TopicPartition partition, QuorumCheck quorum, BooleanSupplier hasAppEnded) {
        Publisher used = claimed == null ? unclaimed : claimed;
        Long lapses = quorum.lapses();
        if (!lapses.equals(askedAfter.put(partition, lapses)) && used != null) {
            CompletableFuture<?> asked =
                    quorum.confirmUnlessAppEnds(hasAppEnded).thenCompose(_ -> used.nextSequence(partition));
            var _ = keepAhead(partition, CompletableFuture.allOf(asked, ahead.getOrDefault(partition, asked)));
        }
    }

    private <T> CompletableFuture<T> keepAhead(TopicPartition partition, CompletableFuture<T> step) {
        ahead.put(partition, step);
        return step.whenCompleteAsync((_, _) -> ahead.remove(partition, step), thread);
    }

    private CompletableFuture<List<Receipt>> sendAsTheHolder(TopicPartition partition, List<Content> contents) {
        if (claimed == null) {
            claimed = publisherIn(claim.session());
        }
        Publisher used = claimed;
        return send(used, partition, contents).whenComplete((_, error) -> {
            if (KafkaErrors.is(Failure.FENCED, error)) {
                thread.execute(() -> onFenced(used));
            }
        });
    }

    /** P8: if it still holds the claim, that session was a thief's, or that of a successor whose takeover a recovery has lost. */
    private void onFenced(Publisher fenced) {
        if (isAskingWhy || !fenced.equals(claimed)) {
            return;
        }
        isAskingWhy = true;
        var _ = claim.handover().writeAgain().whenComplete((_, error) -> {
            if (error == null) {
                isAskingWhy = false;
                fenced.abort();
                claimed = publisherIn(0);
            }
        });
    }

    /** @param session 0 for one above any that the log shows */
    private Publisher publisherIn(long session) {
        return client.newPublisher(
                PublisherOptions.DEFAULT.withId(Register.FIRST_INSTANCE, PublisherId.NO_EXPIRY, session));
    }

    private static CompletableFuture<List<Receipt>> send(
            Publisher publisher, TopicPartition partition, List<Content> contents) {
        return BatchOutcome.of(publisher.sendTogether(partition, null, contents))
                .thenApply(BatchOutcome::receiptsOrThrow);
    }
}
