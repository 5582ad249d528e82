package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.FIRST_PAUSE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.ToClient;

/** Gets the key that an app is {@linkplain TopicKeys#owed owed} for one topic, from the node of any member that reads it. */
final class KeyFetcher {
    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final Supplier<TopicKeys> keys;
    private final Runnable onHanded;
    private final Runnable readTheLog;
    private CompletableFuture<Void> errand = CompletableFuture.completedFuture(null);

    /** The key that was last asked for in vain, and when to report that. */
    private @Nullable TopicKeyId awaited;

    private long reportAtMicros;

    /** @param readTheLog is run while no node helps, since the owner may have listed further members */
    KeyFetcher(
            Scheduler scheduler,
            TopicDirectory topics,
            Supplier<TopicKeys> keys,
            Runnable onHanded,
            Runnable readTheLog) {
        this.readTheLog = readTheLog;
        this.scheduler = scheduler;
        this.topics = topics;
        this.keys = keys;
        this.onHanded = onHanded;
    }

    /** Asks each node once, unless that is under way. Afterwards the app may be owed a later key. */
    void tryOnce(Consumer<@Nullable ClientException> then) {
        TopicGrants view = keys.get().view;
        TopicGrants.Grant owed = keys.get().owed();
        if (errand.isDone()) {
            errand = owed == null ? CompletableFuture.completedFuture(null) : start(view, owed);
        }
        errand.whenComplete((none, error) -> scheduler.later(() -> then.accept((ClientException) error)));
    }

    /** Calls back once the app is owed nothing or the key is not wanted, or with the last error if trying again is of no use. */
    void persist(BooleanSupplier isWanted, long deadlineMicros, Consumer<@Nullable ClientException> then) {
        persist(isWanted, deadlineMicros, then, FIRST_PAUSE_MICROS);
    }

    private void persist(
            BooleanSupplier isWanted, long deadlineMicros, Consumer<@Nullable ClientException> then, long pauseMicros) {
        if (keys.get().owed() == null || !isWanted.getAsBoolean()) {
            then.accept(null);
        } else if (topics.isClosed()) {
            then.accept(ClientException.closed());
        } else {
            tryOnce(error -> {
                if (error != null && (error.failure() != Failure.UNAVAILABLE || scheduler.now() >= deadlineMicros)) {
                    then.accept(error);
                } else {
                    if (error != null) {
                        reportALongWait(error);
                        if (pauseMicros >= RETRY_MICROS) {
                            readTheLog.run();
                        }
                    }
                    long next = Math.min(2 * pauseMicros, SLOW_RETRY_MICROS);
                    scheduler
                            .alarm(() -> persist(isWanted, deadlineMicros, then, next))
                            .setIn(error == null ? 0 : scheduler.jittered(pauseMicros));
                }
            });
        }
    }

    /** A subscriber waits without a deadline, and the exchange may look well meanwhile. */
    private void reportALongWait(ClientException error) {
        TopicGrants.Grant owed = keys.get().owed();
        if (owed != null && !owed.presentKey().equals(awaited)) {
            awaited = owed.presentKey();
            reportAtMicros = scheduler.now() + CONFIRMATION_MICROS;
        } else if (owed != null && scheduler.now() >= reportAtMicros) {
            reportAtMicros = Scheduler.NEVER;
            topics.routeTo(GroupTree.ROOT).onAwaitingKey(String.valueOf(error.getMessage()));
        }
    }

    private CompletableFuture<Void> start(TopicGrants view, TopicGrants.Grant owed) {
        Topic topic = view.topic();
        return KeyErrand.run(
                scheduler,
                "This app needs the present key of " + topic.name() + " from the node of a member that reads it.",
                keepersOf(view, owed),
                id -> topics.keyHolder.askForKey(id, owed.terms()),
                answer -> {
                    if (!(answer instanceof ToClient.HandedKey handed)) {
                        return false;
                    }
                    topics.keyHolder.take(handed, owed.terms(), topic);
                    onHanded.run();
                    return handed.step() >= owed.presentKey().step();
                });
    }

    /** In each group its own member comes first. The others share the load of one that is down. */
    private List<KeyErrand.Keeper> keepersOf(TopicGrants view, TopicGrants.Grant grant) {
        List<String> seats = view.members().roster().memberNames();
        String own = topics.keyHolder.judge.member();
        var holders = new ArrayList<>(grant.terms().holders());
        Collections.rotate(holders, scheduler.random().nextInt(holders.size()));
        return Stream.concat(view.topic().groups().stream(), Stream.of(GroupTree.ROOT))
                .distinct()
                .flatMap(group -> Stream.concat(Stream.of(own), holders.stream())
                        .distinct()
                        .filter(seats::contains)
                        .map(name -> new KeyErrand.Keeper(topics.routeTo(group), seats.indexOf(name), name)))
                .toList();
    }
}
