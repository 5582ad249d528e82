package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.metadata.KeyWatch.LONG_AGO;
import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.LoggedRecord;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.roster.GroupTree;

/**
 * A publisher may seal only while it has recent proof that its topic has no later key, so no node can keep it on one that a removed
 * reader or a revoked app has. A {@link NoLaterKeyCheck} is such proof. So is each acknowledgement, whose batch names the governance height that it was
 * judged under, and a busy publisher therefore asks nobody.
 *
 * <p>A leader can name a height that is 10 s old, and date a batch 30 s ahead. With the lease that is 100 s, and two minutes are promised.
 */
public final class KeyLease {
    private static final long LEASE_MICROS = MEMORY_MICROS;

    /** A following group that is rebuilt after a recovery of group 0 may come to name the same height for another log. With the lease, this makes the two minutes. */
    private static final long LONGEST_UNCHECKED_MICROS = LEASE_MICROS;

    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final Topic topic;
    private final KeyWatch watch;

    /** By following group, the governance height that it was at when it was last checked. */
    private final Map<Integer, Long> checkedHeights = new HashMap<>(0);

    private int lastGroup;
    private long provenAtMicros = LONG_AGO;
    private long checkedAtMicros = LONG_AGO;
    private long nextRefreshAtMicros = LONG_AGO;
    private long wokeAtMicros = LONG_AGO;
    private long clockOffsetMicros;

    KeyLease(Scheduler scheduler, TopicDirectory topics, Topic topic, KeyWatch watch) {
        this.scheduler = scheduler;
        this.topics = topics;
        this.topic = topic;
        this.watch = watch;
        this.lastGroup = topic.groups().get(0);
    }

    public boolean maySeal() {
        // The monotonic clock stands still while the machine is suspended, and the wall clock then leaps.
        long offsetMicros = scheduler.wallMillis() * Scheduler.MILLIS - scheduler.now();
        if (offsetMicros - clockOffsetMicros > CONFIRMATION_MICROS) {
            wokeAtMicros = scheduler.now();
        }
        clockOffsetMicros = offsetMicros;
        return watch.keys().canSeal()
                && provenAtMicros >= wokeAtMicros
                && scheduler.now() - provenAtMicros < LEASE_MICROS;
    }

    /** Calls back once it {@link #maySeal} or the topic is lost, or a quorum of group 0 has shown why neither is so. */
    void await(Runnable ready, Consumer<ClientException> failed) {
        Runnable conclude = () -> {
            String objection = watch.keys().objectionToSealing();
            if (watch.isLost() || maySeal()) {
                ready.run();
            } else if (objection == null && watch.keys().owed() != null) {
                watch.fetcher.tryOnce(error -> {
                    if (maySeal()) {
                        ready.run();
                    } else if (error == null) {
                        await(ready, failed);
                    } else {
                        failed.accept(error);
                    }
                });
            } else if (objection == null) {
                await(ready, failed);
            } else {
                failed.accept(new ClientException(
                        Failure.NO_KEY,
                        "Nothing was published to the encrypted topic " + topic.name() + ": " + objection + "."));
            }
        };
        Runnable onConfirmed = () -> {
            if (watch.keys().hasAnyGrant() || watch.isLost()) {
                conclude.run();
            } else {
                watch.awaitFirstGrant(conclude);
            }
        };
        check(
                group -> {
                    if (group == GroupTree.ROOT || watch.keys().objectionToSealing() == null) {
                        onConfirmed.run();
                    } else {
                        // A following group may have yet to hear of the grant that ends the objection.
                        watch.confirm(onConfirmed, failed);
                    }
                },
                failed);
    }

    private void check(Consumer<Integer> then, Consumer<ClientException> failed) {
        long startMicros = scheduler.now();
        topics.keepCatalogs();
        new NoLaterKeyCheck(
                        scheduler,
                        topics,
                        topic,
                        watch,
                        (group, height) -> {
                            lastGroup = group;
                            checkedHeights.put(group, height);
                            checkedAtMicros = Math.max(checkedAtMicros, startMicros);
                            provenAtMicros = Math.max(provenAtMicros, startMicros);
                            then.accept(group);
                        },
                        failed)
                .startWith(lastGroup);
    }

    /**
     * A message that the application handed over at that time has been acknowledged.
     *
     * @param mayBeOlder whether it may have got the receipt of a copy that was logged long before
     */
    public void onLogged(LoggedRecord logged, long acceptedAtMicros, boolean mayBeOlder) {
        BatchHeader batch = logged.batch();
        long ageMicros = mayBeOlder ? (scheduler.wallMillis() - batch.timeMillis()) * Scheduler.MILLIS : 0;
        long shownMicros = Math.min(acceptedAtMicros, scheduler.now() - ageMicros);
        if (batch.group() != GroupTree.ROOT) {
            onLoggedInAFollower(batch, shownMicros);
        } else if (watch.hasRead(logged.recovery(), batch.governanceHeight())) {
            provenAtMicros = Math.max(provenAtMicros, shownMicros);
        } else if (startsRefresh(CONFIRMATION_MICROS)) {
            readAhead(logged);
        }
    }

    /** The later acknowledgements will be the proof, so one member's copy of the log is enough. */
    private void readAhead(LoggedRecord logged) {
        if (logged.recovery() > watch.readRecovery()) {
            watch.confirm(this::endRefresh, error -> endRefresh());
        } else {
            topics.governance.readUpTo(
                    logged.batch().governanceHeight(),
                    (catalog, isConfirmed) -> {
                        watch.learn(catalog);
                        endRefresh();
                    },
                    error -> endRefresh());
        }
    }

    /** Its batches do not show a recovery of group 0, which gives out governance heights again. So any other height takes a check. */
    private void onLoggedInAFollower(BatchHeader batch, long shownMicros) {
        int group = batch.group();
        long height = batch.governanceHeight();
        long dueMicros = checkedAtMicros + LONGEST_UNCHECKED_MICROS;
        boolean isChecked = checkedHeights.getOrDefault(group, -1L) == height;
        if (isChecked) {
            provenAtMicros = Math.max(provenAtMicros, Math.min(shownMicros, dueMicros));
        }
        if ((!isChecked || scheduler.now() > dueMicros) && startsRefresh(2 * TIMEOUT_MICROS)) {
            lastGroup = group;
            check(
                    asked -> {
                        if (asked == group) {
                            checkedHeights.put(group, height);
                        }
                        endRefresh();
                    },
                    error -> endRefresh());
        }
    }

    /** Any member can make the log grow, and that must not set every client reading at each command, or all at once. */
    private boolean startsRefresh(long gapMicros) {
        if (nextRefreshAtMicros == Scheduler.NEVER) {
            return false;
        }
        if (nextRefreshAtMicros == LONG_AGO) {
            nextRefreshAtMicros = scheduler.now() + scheduler.random().nextLong(gapMicros);
        }
        boolean isDue = scheduler.now() >= nextRefreshAtMicros;
        nextRefreshAtMicros = isDue ? Scheduler.NEVER : nextRefreshAtMicros;
        return isDue;
    }

    private void endRefresh() {
        nextRefreshAtMicros = LONG_AGO;
    }
}
