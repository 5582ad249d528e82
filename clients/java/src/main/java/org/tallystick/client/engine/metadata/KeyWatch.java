package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
    final KeyFetcher fetcher;

    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final Topic topic;
    private final boolean takesUnconfirmed;

    private TopicKeys keys;
    private long readHeight;
    private int readRecovery;
    private boolean isLost;
    private boolean isReadingOn;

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
        this.fetcher = new KeyFetcher(scheduler, topics, this::keys, () -> keys = keys.renewed(), this::readOn);
        learn(catalog);
        fetchAhead();
    }

    /** P5: the readers' nodes may be out of reach by the time that a message needs the key. */
    private void fetchAhead() {
        if (keys.owed() != null) {
            fetcher.tryOnce(error -> {});
        }
    }

    private void readOn() {
        if (!isReadingOn) {
            isReadingOn = true;
            topics.governance.readAll(
                    Assurance.BEST_EFFORT,
                    (catalog, isConfirmed) -> {
                        isReadingOn = false;
                        learn(topics.governance);
                    },
                    error -> isReadingOn = false);
        }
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
            TopicKeys before = keys;
            keys = keys.asIn(catalog);
            if (!keys.equals(before)) {
                fetchAhead();
            }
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
    void confirm(Runnable then, Consumer<ClientException> failed) {
        confirm(() -> true, then, failed);
    }

    /** Like {@link #confirm}, and the app then has every key that it is owed. */
    public void gatherAllKeys(Runnable then, Consumer<ClientException> failed) {
        confirm(() -> fetch(topics.routeTo(GroupTree.ROOT).requestDeadline(), () -> true, then, failed), failed);
    }

    private void fetch(long deadlineMicros, BooleanSupplier isWanted, Runnable then, Consumer<ClientException> failed) {
        fetcher.persist(isWanted, deadlineMicros, error -> {
            if (error == null) {
                then.run();
            } else {
                failed.accept(error);
            }
        });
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
        Runnable fetch =
                () -> fetch(deadlineMicros, () -> !keys.knowsTheOrder(), conclude, known::completeExceptionally);
        if (keys.owed() != null) {
            fetch.run();
            return known;
        }
        topics.governance.await(
                catalog -> {
                    learn(topics.governance);
                    return keys.knowsTheOrder() || keys.owed() != null;
                },
                Assurance.QUORUM,
                deadlineMicros,
                (catalog, isConfirmed) -> {
                    if (keys.hasAnyGrant()) {
                        fetch.run();
                    } else {
                        awaitFirstGrant(fetch);
                    }
                },
                known::completeExceptionally);
        return known;
    }

    /** True if the record's key is at hand, or a quorum has shown since the record came that the app cannot get it. */
    public boolean isSettled(SealedRecord record, long cameAtMicros) {
        return !keys.lacksKeyOf(record) || (confirmedAtMicros >= cameAtMicros && keys.owed() == null);
    }

    /**
     * Calls back once it {@link #isSettled}. P5: any one member of the record's group, or of group 0, can supply the grant. A key that the app
     * has not stored takes a reader's node.
     */
    public void awaitKey(
            SealedRecord record,
            int group,
            long deadlineMicros,
            BooleanSupplier isWanted,
            Consumer<@Nullable ClientException> then) {
        new KeyWait(record, deadlineMicros, isWanted, then).start(group);
    }

    /** Reads the log and asks the nodes side by side, since either may be what is missing. */
    private final class KeyWait {
        private final long startMicros = scheduler.now();
        private final SealedRecord record;
        private final long deadlineMicros;
        private final BooleanSupplier isWanted;
        private final Consumer<@Nullable ClientException> then;
        private boolean isFetching;
        private boolean hasReadEnough;
        private boolean isDone;

        KeyWait(
                SealedRecord record,
                long deadlineMicros,
                BooleanSupplier isWanted,
                Consumer<@Nullable ClientException> then) {
            this.record = record;
            this.deadlineMicros = deadlineMicros;
            this.isWanted = isWanted;
            this.then = then;
        }

        void start(int group) {
            fetchIfOwed();
            Consumer<Catalog> ifUnconfirmed = takesUnconfirmed ? catalog -> onRead() : null;
            topics.governance.await(
                    catalog -> isOverWith(topics.governance),
                    Assurance.QUORUM,
                    deadlineMicros,
                    (catalog, isConfirmed) -> {
                        if (!isOverWith(topics.governance) && isConfirmed) {
                            confirmedAtMicros = Math.max(confirmedAtMicros, startMicros);
                        }
                        onRead();
                    },
                    ifUnconfirmed,
                    this::end);
            if (group != GroupTree.ROOT) {
                topics.follower(group)
                        .await(
                                catalog -> isOverWith(topics.follower(group)),
                                Assurance.NONE,
                                deadlineMicros,
                                (catalog, isConfirmed) -> onRead(),
                                ifUnconfirmed,
                                this::end);
            }
        }

        private boolean lacksIt() {
            return !isDone && isWanted.getAsBoolean() && keys.lacksKeyOf(record);
        }

        private boolean isOverWith(GovernanceReader reader) {
            learn(reader);
            fetchIfOwed();
            return !lacksIt();
        }

        private void onRead() {
            hasReadEnough = true;
            goOn();
        }

        private void goOn() {
            fetchIfOwed();
            if (!lacksIt() || (hasReadEnough && !isFetching)) {
                end(null);
            }
        }

        private void fetchIfOwed() {
            if (!isFetching && keys.owed() != null && lacksIt()) {
                isFetching = true;
                fetch(
                        deadlineMicros,
                        this::lacksIt,
                        () -> {
                            isFetching = false;
                            goOn();
                        },
                        this::end);
            }
        }

        private void end(@Nullable ClientException error) {
            if (!isDone) {
                isDone = true;
                then.accept(error);
            }
        }
    }
}
