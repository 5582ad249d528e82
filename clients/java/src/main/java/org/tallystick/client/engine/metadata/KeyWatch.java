package org.tallystick.client.engine.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.LoggedRecord;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.roster.GroupTree;

/**
 * Keeps one encrypted topic's keys up to date. A publisher may seal only while it has recent proof that the governance log holds no
 * later key, so no node can keep it on one that a removed reader has. A quorum's heads are such proof. So is each acknowledgement,
 * whose batch names the governance height that it was judged under, and a busy publisher therefore asks nobody.
 */
public final class KeyWatch {
    private static final long LEASE_MICROS = 60_000 * Scheduler.MILLIS;

    /** Between readings that nothing waits for, so that a run of governance commands does not set every client reading at each. */
    private static final long LEAST_GAP_MICROS = 5_000 * Scheduler.MILLIS;

    /** A recovery of group 0 gives out governance heights again, which the acknowledgements of another group do not show. */
    private static final long LONGEST_GAP_MICROS = 10 * LEASE_MICROS;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final Scheduler scheduler;

    private final GovernanceReader root;
    private final IntFunction<GovernanceReader> followers;
    private final KeyHolder holder;
    private final Topic topic;

    private TopicKeys keys;
    private @Nullable String objection;
    private long readHeight;
    private int readRecovery;
    private long acknowledgedRecovery;

    /** When the last reading began that a quorum has confirmed. */
    private long confirmedAtMicros = LONG_AGO;

    private long provenAtMicros = LONG_AGO;
    private boolean isReadingAhead;

    KeyWatch(
            Scheduler scheduler,
            GovernanceReader root,
            IntFunction<GovernanceReader> followers,
            KeyHolder holder,
            Topic topic,
            Catalog catalog) {
        this.scheduler = scheduler;
        this.root = root;
        this.followers = followers;
        this.holder = holder;
        this.topic = topic;
        this.keys = new TopicKeys(topic, catalog, holder);
        learn(catalog);
    }

    /** It never goes back, though a following group's copy of the log may be behind. */
    void learn(Catalog catalog) {
        if (catalog.recovery() > readRecovery
                || (catalog.recovery() == readRecovery && catalog.head().height() > readHeight)) {
            readRecovery = catalog.recovery();
            readHeight = catalog.head().height();
            keys = keys.isAsIn(catalog) ? keys : new TopicKeys(topic, catalog, holder);
            objection = keys.objectionToSealing();
        }
    }

    public TopicKeys keys() {
        return keys;
    }

    public boolean maySeal() {
        return objection == null && scheduler.now() - provenAtMicros < LEASE_MICROS;
    }

    /** Calls back once it {@link #maySeal}, or a quorum has shown why not. */
    public void awaitSealing(Runnable ready, Consumer<ClientException> failed) {
        Runnable conclude = () -> {
            if (objection != null) {
                failed.accept(new ClientException(
                        Failure.NO_KEY,
                        "Nothing was published to the encrypted topic " + topic.name() + ": " + objection + "."));
            } else if (maySeal()) {
                ready.run();
            } else {
                awaitSealing(ready, failed);
            }
        };
        confirm(
                catalog -> {
                    if (catalog.keys().grantsOf(topic).isEmpty()) {
                        awaitFirstGrant(conclude);
                    } else {
                        conclude.run();
                    }
                },
                failed);
    }

    /** It follows the topic's creation by a moment. */
    private void awaitFirstGrant(Runnable then) {
        root.await(
                catalog -> !catalog.keys().grantsOf(topic).isEmpty(),
                GovernanceReader.Assurance.NONE,
                scheduler.now() + LEAST_GAP_MICROS,
                (catalog, isConfirmed) -> {
                    learn(catalog);
                    then.run();
                },
                error -> then.run());
    }

    private void confirm(Consumer<Catalog> then, Consumer<ClientException> failed) {
        long startMicros = scheduler.now();
        root.await(
                catalog -> false,
                GovernanceReader.Assurance.QUORUM,
                Scheduler.NEVER,
                (catalog, isConfirmed) -> {
                    if (catalog.recovery() < root.knownRecovery()) {
                        root.await(
                                later -> later.recovery() >= root.knownRecovery(),
                                GovernanceReader.Assurance.NONE,
                                Scheduler.NEVER,
                                (later, any) -> confirm(then, failed),
                                failed);
                    } else {
                        onConfirmed(catalog, startMicros);
                        then.accept(catalog);
                    }
                },
                failed);
    }

    private void onConfirmed(Catalog catalog, long startMicros) {
        learn(catalog);
        confirmedAtMicros = Math.max(confirmedAtMicros, startMicros);
        provenAtMicros = Math.max(provenAtMicros, startMicros);
    }

    /** A message that the application handed over at that time has been acknowledged. */
    public void onLogged(LoggedRecord logged, long acceptedAtMicros, boolean mayBeOlder) {
        BatchHeader batch = logged.batch();
        boolean isNews = batch.governanceHeight() > readHeight || logged.recovery() > acknowledgedRecovery;
        if (!isNews) {
            // A message with a fixed number may get the receipt of a copy that was logged long before.
            long ageMicros = mayBeOlder ? (scheduler.wallMillis() - batch.timeMillis()) * Scheduler.MILLIS : 0;
            provenAtMicros = Math.max(provenAtMicros, Math.min(acceptedAtMicros, scheduler.now() - ageMicros));
        }
        if (!isReadingAhead && scheduler.now() - confirmedAtMicros > (isNews ? LEAST_GAP_MICROS : LONGEST_GAP_MICROS)) {
            isReadingAhead = true;
            confirm(
                    catalog -> {
                        isReadingAhead = false;
                        acknowledgedRecovery = Math.max(acknowledgedRecovery, logged.recovery());
                    },
                    error -> isReadingAhead = false);
        }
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
        Predicate<Catalog> isOver = catalog -> {
            learn(catalog);
            return done.isDone() || !isWanted.getAsBoolean() || !keys.lacksKeyOf(record);
        };
        root.await(
                isOver,
                GovernanceReader.Assurance.QUORUM,
                deadlineMicros,
                (catalog, isConfirmed) -> {
                    if (!isOver.test(catalog)) {
                        onConfirmed(catalog, startMicros);
                    }
                    end.accept(null);
                },
                end::accept);
        if (group != GroupTree.ROOT) {
            followers
                    .apply(group)
                    .await(
                            isOver,
                            GovernanceReader.Assurance.NONE,
                            deadlineMicros,
                            (catalog, isConfirmed) -> end.accept(null),
                            end::accept);
        }
    }
}
