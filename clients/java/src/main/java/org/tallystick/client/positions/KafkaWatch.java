package org.tallystick.client.positions;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;

/** A native reader's look at the {@link KafkaLease}, for its name and topic. Call it once at a time. */
final class KafkaWatch {
    private static final Duration LOOK = Duration.ofMillis(500);

    /** The gateway can have renewed a member's session so long after its own lease, and the member reads until that has run out. */
    private static final Duration BEYOND_A_SESSION = Duration.ofSeconds(12);

    private static final Duration LEAST_SILENCE = KafkaLease.LENGTH.plusSeconds(2);

    /** Tells a rival apart from a failure to find out, or to write. */
    static final class RivalSeen extends RuntimeException {
        private static final long serialVersionUID = 1;

        final ClientException refusal;

        RivalSeen(String message) {
            this.refusal = new ClientException(Failure.FENCED, message);
        }
    }

    private record Listing(long renewals, Duration lasts) {}

    private record Sight(long renewals, long sinceNanos, long lastAtNanos) {}

    private final KafkaLease lease;
    private final String group;
    private final String topic;
    private volatile long lapsedRenewals = -1;

    KafkaWatch(PositionsClient client, String group, String topic) {
        this.lease = new KafkaLease(client);
        this.group = group;
        this.topic = topic;
    }

    /** Completes once the lease is seen not to list them, or to have lapsed. It fails with {@link RivalSeen} if it is renewed first. */
    CompletableFuture<Void> awaitAbsence() {
        // Few names are listed, and the first question shows that.
        return listingAfter(0)
                .thenCompose(found -> found.isEmpty() ? CompletableFuture.completedFuture(null) : look(null));
    }

    private CompletableFuture<Optional<Listing>> listingAfter(long beats) {
        return lease.list
                .peek()
                .thenApply(version -> Optional.ofNullable(
                                KafkaLease.readingsIn(version).get(KafkaLease.Reading.of(group, topic)))
                        .map(sessionMillis -> new Listing(
                                beats + version.writes(),
                                Collections.max(List.of(LEAST_SILENCE, BEYOND_A_SESSION.plusMillis(sessionMillis))))));
    }

    private CompletableFuture<Void> look(@Nullable Sight last) {
        long askedAtNanos = System.nanoTime();
        return lease.countBeats()
                .thenCompose(this::listingAfter)
                .thenCompose(found -> found.isEmpty() || found.get().renewals == lapsedRenewals
                        ? CompletableFuture.completedFuture(null)
                        : judge(found.get(), last, askedAtNanos));
    }

    private CompletableFuture<Void> judge(Listing found, @Nullable Sight last, long askedAtNanos) {
        if (last != null && found.renewals != last.renewals) {
            throw new RivalSeen(
                    "Kafka's consumers of the group '" + group + "' are reading " + topic
                            + ". Let one kind of reader use the name: stop them, and start this one again once they have left or timed out.");
        }
        long nowNanos = System.nanoTime();
        // An outage silences the gateway too, so the time counts anew after one.
        long sinceNanos = last == null || nowNanos - last.lastAtNanos > PartitionLeases.LENGTH.toNanos()
                ? nowNanos
                : last.sinceNanos;
        if (askedAtNanos - sinceNanos > found.lasts.toNanos()) {
            lapsedRenewals = found.renewals;
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.completedFuture(new Sight(found.renewals, sinceNanos, nowNanos))
                .thenComposeAsync(this::look, CompletableFuture.delayedExecutor(LOOK.toNanos(), TimeUnit.NANOSECONDS));
    }
}
