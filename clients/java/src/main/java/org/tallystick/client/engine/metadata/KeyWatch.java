package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.metadata.GovernanceReader.Assurance;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.GroupTree;

/** One encrypted topic's keys, as of the furthest that the client has read the governance log. */
public final class KeyWatch {
    static final long LONG_AGO = Long.MIN_VALUE / 2;

    public final KeyLease lease;

    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final Topic topic;
    private final boolean takesUnconfirmed;

    private TopicKeys keys;
    private long readHeight;
    private int readRecovery;
    private boolean isLost;

    /** When the last reading began that a quorum of group 0 has confirmed. */
    private long confirmedAtMicros = LONG_AGO;

    /** @param takesUnconfirmed whether it learns from a log that may be forged, which could hide a later key for ever */
    KeyWatch(Scheduler scheduler, TopicDirectory topics, Topic topic, Catalog catalog, boolean takesUnconfirmed) {
        this.takesUnconfirmed = takesUnconfirmed;
        this.scheduler = scheduler;
        this.topics = topics;
        this.topic = topic;
        this.keys = new TopicKeys(topic, catalog, topics.keyHolder);
        this.lease = new KeyLease(scheduler, topics, topic, this);
        learn(catalog);
    }

    /** For a log that is still being read. */
    void learn(GovernanceReader reader) {
        if (takesUnconfirmed || !reader.isUnconfirmed()) {
            learn(reader.catalog());
        }
    }

    /** It never goes back, though a following group's copy of the log may be behind. */
    void learn(Catalog catalog) {
        if (!hasRead(catalog.recovery(), catalog.head().height())) {
            readRecovery = catalog.recovery();
            readHeight = catalog.head().height();
            isLost = catalog.isLost(topic.firstPartition());
            keys = keys.isAsIn(catalog) ? keys : new TopicKeys(topic, catalog, topics.keyHolder);
        }
    }

    /** Whether a log that has this height after that recovery of group 0 holds nothing newer than the keys. */
    boolean hasRead(long recovery, long height) {
        return recovery < readRecovery || (recovery == readRecovery && height <= readHeight);
    }

    int readRecovery() {
        return readRecovery;
    }

    /** Whether a recovery has lost the topic. */
    boolean isLost() {
        return isLost;
    }

    /** False if it learns from a log that may be forged. */
    public boolean isConfirmed() {
        return !takesUnconfirmed;
    }

    public TopicKeys keys() {
        return keys;
    }

    /** It seals under the present key, and compares under any that the client has learnt by then. */
    public RecordSealer sealer() {
        TopicKeys present = keys;
        return new RecordSealer() {
            @Override
            public byte[] seal(RecordOrigin origin, byte[] plain) {
                return present.seal(origin, plain);
            }

            @Override
            public byte @Nullable [] match(RecordOrigin origin, byte[] plain, Digest logged) {
                byte[] record = present.match(origin, plain, logged);
                return record != null || present.equals(keys) ? record : keys.match(origin, plain, logged);
            }
        };
    }

    /** Calls back once a quorum of group 0 has shown that the log held no further key at this call. */
    public void confirm(Runnable then, Consumer<ClientException> failed) {
        confirm(() -> true, then, failed);
    }

    /** It calls nobody once it is not wanted. */
    void confirm(BooleanSupplier isWanted, Runnable then, Consumer<ClientException> failed) {
        long startMicros = scheduler.now();
        GovernanceReader root = topics.governance;
        root.await(
                catalog -> !isWanted.getAsBoolean(),
                Assurance.QUORUM,
                Scheduler.NEVER,
                (catalog, isConfirmed) -> {
                    if (!isWanted.getAsBoolean()) {
                        return;
                    }
                    if (catalog.recovery() < root.knownRecovery()) {
                        // What the recovery has kept is all there is, but the keys are outdated once the log says so.
                        root.await(
                                later -> later.recovery() >= root.knownRecovery(),
                                Assurance.NONE,
                                Scheduler.NEVER,
                                (later, any) -> confirm(isWanted, then, failed),
                                failed);
                    } else {
                        learn(catalog);
                        confirmedAtMicros = Math.max(confirmedAtMicros, startMicros);
                        then.run();
                    }
                },
                failed);
    }

    /** The first grant follows the topic's creation by a moment. Calls back when it is there, or overdue. */
    void awaitFirstGrant(Runnable then) {
        topics.governance.await(
                catalog -> {
                    learn(topics.governance);
                    return keys.hasAnyGrant();
                },
                Assurance.NONE,
                scheduler.now() + CONFIRMATION_MICROS,
                (catalog, isConfirmed) -> then.run(),
                error -> then.run());
    }

    /** Completes with keys that {@linkplain TopicKeys#knowsTheOrder know the order} of the partitions. */
    public CompletableFuture<TopicKeys> awaitTheOrder(long deadlineMicros) {
        if (keys.knowsTheOrder()) {
            return CompletableFuture.completedFuture(keys);
        }
        var known = new CompletableFuture<TopicKeys>();
        Runnable conclude = () -> {
            if (keys.knowsTheOrder()) {
                known.complete(keys);
            } else {
                known.completeExceptionally(new ClientException(
                        Failure.NO_KEY,
                        "The order of the partitions of " + topic.name() + " is secret: " + keys.objectionToSealing()
                                + "."));
            }
        };
        topics.governance.await(
                catalog -> {
                    learn(topics.governance);
                    return keys.knowsTheOrder();
                },
                Assurance.QUORUM,
                deadlineMicros,
                (catalog, isConfirmed) -> {
                    if (keys.hasAnyGrant()) {
                        conclude.run();
                    } else {
                        awaitFirstGrant(conclude);
                    }
                },
                known::completeExceptionally);
        return known;
    }

    /** True if the record's key is at hand, or a quorum has shown since the record came that the app cannot get it. */
    public boolean isSettled(SealedRecord record, long cameAtMicros) {
        return !keys.lacksKeyOf(record) || confirmedAtMicros >= cameAtMicros;
    }

    /** Calls back once it {@link #isSettled}. P5: any one member of the record's group, or of group 0, can supply the key. */
    public void awaitKey(
            SealedRecord record,
            int group,
            long deadlineMicros,
            BooleanSupplier isWanted,
            Consumer<@Nullable ClientException> then) {
        long startMicros = scheduler.now();
        var done = new CompletableFuture<@Nullable ClientException>();
        Consumer<@Nullable ClientException> end = error -> {
            if (done.complete(error)) {
                then.accept(error);
            }
        };
        Consumer<Catalog> ifUnconfirmed = takesUnconfirmed ? catalog -> end.accept(null) : null;
        Predicate<GovernanceReader> isOver = reader -> {
            learn(reader);
            return done.isDone() || !isWanted.getAsBoolean() || !keys.lacksKeyOf(record);
        };
        topics.governance.await(
                catalog -> isOver.test(topics.governance),
                Assurance.QUORUM,
                deadlineMicros,
                (catalog, isConfirmed) -> {
                    if (!isOver.test(topics.governance) && isConfirmed) {
                        confirmedAtMicros = Math.max(confirmedAtMicros, startMicros);
                    }
                    end.accept(null);
                },
                ifUnconfirmed,
                end);
        if (group != GroupTree.ROOT) {
            topics.follower(group)
                    .await(
                            catalog -> isOver.test(topics.follower(group)),
                            Assurance.NONE,
                            deadlineMicros,
                            (catalog, isConfirmed) -> end.accept(null),
                            ifUnconfirmed,
                            end);
        }
    }
}
