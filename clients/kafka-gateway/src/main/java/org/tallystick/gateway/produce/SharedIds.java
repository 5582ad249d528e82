package org.tallystick.gateway.produce;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecoveryLimit;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.batch.PinnedBatch;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;

/**
 * The expiring publisher IDs that all of an app's idempotent producers share. A partition has room for only so many, and
 * Kafka's producers come in any number. So in each partition an ID passes from one {@link SequenceRun} to the next, as soon as all of
 * the earlier one is acknowledged. Nobody is ever refused for lack of one.
 *
 * <p>IDs are drawn afresh at half their life, so whatever is sent under one can be sent again for as long. Its thread does all.
 */
final class SharedIds {

    /** An ID under which a batch has failed is not passed on, and this bounds its replacements. */
    private static final int MAX_REPLACEMENTS = 56;

    /** A quorum of members must stop their nodes, report, sign and enact. */
    private static final Duration SHORTER_THAN_A_RECOVERY = Duration.ofSeconds(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    record Id(long instance, long expiresAtMillis) {
        /** No member's clock can still take it for valid. */
        boolean isLongExpiredAt(long nowMillis) {
            return nowMillis > expiresAtMillis + RowRemoval.GRACE_MILLIS;
        }
    }

    /** One ID in one partition. */
    private final class Slot {
        final Id id;
        final StepQueue takers = new StepQueue(thread);
        int waiting;
        long usedAt;
        long handovers;

        long heldSinceNanos;
        boolean differsFromTheLog;

        @Nullable
        SequenceRun holder;

        Slot(Id id) {
            this.id = id;
        }

        boolean isUsable() {
            return holder == null
                    || (holder.isCertain() && !differsFromTheLog && !isKept() && handovers < RunSessions.MAX_HANDOVERS);
        }

        boolean isKept() {
            return holder != null && holder.keepsItsId;
        }

        /** An ID that nobody has taken yet goes to anyone, which saves a row. */
        boolean isFreeFor(boolean isNewcomer) {
            return isIdle() && (isNewcomer || holder == null);
        }

        boolean isIdle() {
            return waiting == 0 && (holder == null || holder.isSettled());
        }
    }

    private final GatewayApp app;
    private final TallyClient client;
    private final ServingClaim claim;
    private final RecoveryLimit recoveryLimit;
    private final Executor thread;
    private final long halfLifeMillis;
    private final IdAllowances allowances;
    private final IdPreferences preferences = new IdPreferences();
    private final Map<Id, Publisher> publishers = new HashMap<>();

    /** No list is empty. A partition's further IDs follow from its first, which is {@link #first} unless it is dated ahead. */
    private final Map<TopicPartition, List<Slot>> slots = new HashMap<>();

    private final Set<TopicPartition> askedForTime = new HashSet<>();
    private Id first = new Id(0, 0);
    private long uses;

    SharedIds(GatewayApp app, ServingClaim claim, RecoveryLimit recoveryLimit, Executor thread, Duration halfLife) {
        this.app = app;
        this.client = app.client();
        this.claim = claim;
        this.recoveryLimit = recoveryLimit;
        this.thread = thread;
        this.allowances = new IdAllowances(app, thread);
        this.halfLifeMillis = halfLife.toMillis();
    }

    long nowMillis() {
        return claim.clock().millis();
    }

    /** How far {@link #nowMillis} is behind the certified time. */
    long lagMillis() {
        return claim.clock().latestMillis() - nowMillis();
    }

    boolean isPastHalfLife(Id id) {
        return nowMillis() > id.expiresAtMillis - halfLifeMillis;
    }

    /** A successor may send under an ID until it expires, and such a batch too must be recognised when it comes again. */
    long forgottenAtMillis(Id id) {
        return id.expiresAtMillis + halfLifeMillis;
    }

    /**
     * Whether a batch that arrived then can be one that was sent under the run. An ID outlives by the longest delivery timeout all
     * that is sent in the first half of its life.
     */
    boolean mayComeAgain(SequenceRun run, long arrivedAtMillis) {
        return arrivedAtMillis
                <= (run.wasSentLate(run.firstPosition) ? forgottenAtMillis(run.id) : run.id.expiresAtMillis);
    }

    /** No earlier try of a batch that arrived then was sent before this time, however long the outage was, and nothing at all under the run's ID. */
    long firstUseMillis(long arrivedAtMillis, @Nullable SequenceRun run) {
        long firstTryMillis = Math.min(arrivedAtMillis, claim.lastUndoubtedMillis()) - halfLifeMillis;
        return run == null ? firstTryMillis : Math.min(firstTryMillis, run.id.expiresAtMillis - 2 * halfLifeMillis);
    }

    /** Whether the topic can trim a batch while its producer may still send it again. */
    boolean mayTrimSoon(Retention retention) {
        return retention.bytes() < Retention.UNLIMITED || retention.millis() <= 3 * halfLifeMillis;
    }

    boolean isLongExpired(Id id) {
        return id.isLongExpiredAt(nowMillis());
    }

    /**
     * The log can prove how far an expired ID came only for as long as it keeps the checkpoint that followed. An app that may not
     * read the topic is not told how far it is trimmed, and assumes the most that its retention allows.
     */
    CompletableFuture<Boolean> isTrimmedPastExpiry(Id id, TopicPartition partition) {
        return Futures.on(
                thread,
                app.topic(partition.topic())
                        .thenCompose(topic -> app.allows(topic, Right.READ)
                                ? client.spanOfOffsets(partition)
                                        .thenApply(span -> span.start().batch().timeMillis() >= id.expiresAtMillis)
                                : CompletableFuture.completedFuture(isLongExpired(id)
                                        && (mayTrimSoon(topic.retention())
                                                || nowMillis() - id.expiresAtMillis
                                                        > topic.retention().millis()))));
    }

    /**
     * Finds numbers for a run.
     *
     * @param isNewcomer most new producers are short-lived, so they take over an idle ID where others get a further one
     * @param begin stores the run and sends its first batch. Until then nobody else takes the ID
     */
    <T> CompletableFuture<T> beginRun(
            long producerId,
            Topic topic,
            TopicPartition partition,
            long position,
            boolean isNewcomer,
            Function<SequenceRun, CompletableFuture<T>> begin) {
        if (isPastHalfLife(first) || isPastHalfLife(firstIn(partition))) {
            renew();
        }
        Slot slot = preferred(partition, preferences.of(topic, producerId, isNewcomer))
                .orElseGet(() -> choose(partition, isNewcomer));
        slot.waiting++;
        slot.usedAt = ++uses;
        return slot.takers
                .then(() -> {
                    if (slot.isKept() || slot.handovers == RunSessions.MAX_HANDOVERS) {
                        return beginRun(producerId, topic, partition, position, isNewcomer, begin);
                    }
                    SequenceRun last = slot.holder;
                    CompletableFuture<Void> free = last == null
                            ? CompletableFuture.completedFuture(null)
                            : last.end().thenCompose(_ -> checkAgainstTheLog(partition, slot, last));
                    return free.thenCompose(_ -> {
                        if (slot.differsFromTheLog) {
                            return beginRun(producerId, topic, partition, position, isNewcomer, begin);
                        }
                        if (!slot.isUsable()) {
                            throw tryAgain();
                        }
                        return markHandover(partition, slot).thenCompose(_ -> {
                            slot.heldSinceNanos = System.nanoTime();
                            slot.holder = new SequenceRun(
                                    slot.id, position, last == null ? 0 : last.sequenceAt(last.sentUpTo()), true);
                            return begin.apply(slot.holder);
                        });
                    });
                })
                .whenComplete((_, _) -> slot.waiting--);
    }

    private CompletableFuture<Void> markHandover(TopicPartition partition, Slot slot) {
        Publisher publisher = publisherOf(slot.id, true);
        if (slot.holder == null) {
            return CompletableFuture.completedFuture(null);
        }
        slot.handovers++;
        return Futures.on(thread, publisher.beginSession(partition));
    }

    /**
     * P8: a recovery may have lost the last run's slices. A run that followed them would skip numbers, and could not move to another ID
     * before this one expires, as a liar may yet have them all logged. A successor whose takeover is lost may have
     * gone on under it, and so used it up. An ID that is passed on quickly is spared the question.
     */
    private CompletableFuture<Void> checkAgainstTheLog(TopicPartition partition, Slot slot, SequenceRun last) {
        if (!slot.isUsable() || System.nanoTime() - slot.heldSinceNanos < SHORTER_THAN_A_RECOVERY.toNanos()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.on(thread, publisherOf(slot.id).nextSequence(partition))
                .exceptionallyCompose(error -> KafkaErrors.is(Failure.FENCED, error)
                        ? CompletableFuture.completedFuture(-1L)
                        : CompletableFuture.failedFuture(error))
                .thenAccept(next -> slot.differsFromTheLog = next != last.sequenceAt(last.sentUpTo()));
    }

    /** Whether the run may keep its ID for good. Half of a partition's IDs remain for all other producers. */
    boolean maySpare(TopicPartition partition, SequenceRun run) {
        List<Slot> all = slots.getOrDefault(partition, List.of());
        return all.stream().noneMatch(slot -> slot.id.equals(run.id))
                || all.stream().filter(Slot::isKept).count() < IdAllowances.LEAST / 2;
    }

    /** It takes the ID from any producer that has borrowed it. The IDs before it use no row until somebody sends under them. */
    private Optional<Slot> preferred(TopicPartition partition, OptionalInt place) {
        if (place.isEmpty() || place.getAsInt() >= allowances.in(partition)) {
            return Optional.empty();
        }
        if (!slots.containsKey(partition)) {
            startAfresh(partition, first);
        }
        List<Slot> all = Objects.requireNonNull(slots.get(partition));
        while (all.size() <= place.getAsInt()) {
            addTo(all);
        }
        return Optional.of(all.get(place.getAsInt())).filter(Slot::isUsable);
    }

    private Slot choose(TopicPartition partition, boolean isNewcomer) {
        List<Slot> all = slots.get(partition);
        if (all == null) {
            return startAfresh(partition, first);
        }
        Optional<Slot> best = all.stream()
                .filter(Slot::isUsable)
                .min(Comparator.comparing((Slot slot) -> !slot.isIdle()).thenComparingLong(slot -> slot.usedAt));
        if (best.isPresent()
                && (best.get().isFreeFor(isNewcomer) || (isNewcomer && all.size() >= IdAllowances.LEAST))) {
            return best.get();
        }
        int allowed = allowances.in(partition);
        if (best.isPresent() && all.size() >= allowed) {
            allowances.askForMore(partition);
            return best.get();
        }
        if (all.size() >= allowed + MAX_REPLACEMENTS) {
            throw tryAgain();
        }
        return addTo(all);
    }

    private Slot addTo(List<Slot> all) {
        Id itsFirst = all.getFirst().id;
        all.add(new Slot(new Id(itsFirst.instance + all.size(), itsFirst.expiresAtMillis)));
        return all.getLast();
    }

    private Id firstIn(TopicPartition partition) {
        List<Slot> all = slots.get(partition);
        return all == null ? first : all.getFirst().id;
    }

    /** P4: the partition must never have used this ID, because its numbers begin at 0. */
    private Slot startAfresh(TopicPartition partition, Id id) {
        var slot = new Slot(id);
        slots.put(partition, new ArrayList<>(List.of(slot)));
        return slot;
    }

    /**
     * P8: a chain's time never falls, so a partition that wrong clocks once dated far ahead takes only IDs that are dated from that
     * time. It is read from a certified head, so no member's word moves it. Only new runs take the new ID. An app that may not
     * read the topic learns it only from the proof that its ID has expired.
     */
    void onBatchFailed(TopicPartition partition, @Nullable Throwable failure) {
        if (failure instanceof ClientException known) {
            known.certifiedTimeMillis().ifPresent(timeMillis -> onCertifiedTime(partition, timeMillis));
        }
        if (askedForTime.add(partition)) {
            var _ = Futures.attempt(() -> client.spanOfOffsets(partition))
                    .whenCompleteAsync(
                            (span, error) -> {
                                askedForTime.remove(partition);
                                if (error == null) {
                                    onCertifiedTime(
                                            partition, span.end().batch().timeMillis());
                                }
                            },
                            thread);
        }
    }

    private void onCertifiedTime(TopicPartition partition, long timeMillis) {
        if (timeMillis > nowMillis() && timeMillis >= firstIn(partition).expiresAtMillis) {
            startAfresh(partition, newIdAt(timeMillis));
        }
    }

    private Id newIdAt(long timeMillis) {
        return new Id(
                RANDOM.nextLong(PublisherId.INSTANCES - Limits.MAX_ROWS_PER_MEMBER), timeMillis + 2 * halfLifeMillis);
    }

    private static NotEnoughReplicasException tryAgain() {
        return new NotEnoughReplicasException(
                "Another producer's batch has failed ahead of this one, which was not sent.");
    }

    private void renew() {
        long now = nowMillis();
        first = newIdAt(now);
        allowances.forget();
        preferences.forget();
        // An ID that is dated ahead keeps its row until true time has caught up, so it is not replaced before then.
        slots.values().removeIf(all -> isPastHalfLife(all.getFirst().id));
        publishers.keySet().stream()
                .filter(id -> now > forgottenAtMillis(id))
                .toList()
                .forEach(id -> Objects.requireNonNull(publishers.remove(id)).abort());
    }

    /** Its session follows from the claim and not from the clock, so a gateway that has been replaced can never outbid its successor. */
    Publisher publisherOf(Id id) {
        return publisherOf(id, false);
    }

    /** @param hasDrawnIt counts only at the first call, which for such an ID comes before its first run */
    private Publisher publisherOf(Id id, boolean hasDrawnIt) {
        return publishers.computeIfAbsent(id, _ -> {
            Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withId(
                    id.instance, id.expiresAtMillis, RunSessions.firstOf(claim.term(), hasDrawnIt)));
            publisher.limitRecoveries(recoveryLimit);
            return publisher;
        });
    }

    PinnedBatch pin(Id id, TopicPartition partition, long firstSequence, List<Content> contents) {
        List<Slot> all = slots.getOrDefault(partition, List.of());
        long index = id.instance - firstIn(partition).instance;
        if (index >= 0 && index < all.size()) {
            all.get((int) index).usedAt = ++uses;
        }
        return new PinnedBatch(client, publisherOf(id), partition, firstSequence, contents);
    }

    /** If so, no slice of an earlier gateway can follow it under that ID in that partition. */
    boolean isOwn(Receipt receipt) {
        return RunSessions.termOf(receipt.proof().header().session()) == claim.term();
    }
}
