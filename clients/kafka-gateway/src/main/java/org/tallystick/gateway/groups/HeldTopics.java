package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.positions.KafkaLease;
import org.tallystick.client.positions.KafkaLease.Reading;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;

/**
 * Keeps the app's {@link KafkaLease}. A group takes a topic before a member is given partitions of it, and holds it until an assignment
 * leaves it out or the last member goes. Only the coordinator's thread calls it.
 */
final class HeldTopics {
    /** The list would expire like any register. */
    private static final long REWRITE_MILLIS = TimeUnit.DAYS.toMillis(1);

    private record Held(String group, String topic) {}

    private final ServingClaim claim;
    private final ScheduledExecutorService thread;
    private final KafkaLease lease;
    private final NativeLeases natives;
    private final Consumer<String> onLost;

    /** Each tells whether no native reader had the topic, once it was in the list. */
    private final Map<Held, CompletableFuture<Boolean>> held = new HashMap<>();

    /** By group, the longest that any of its members has had. */
    private final Map<String, Integer> sessionsMillis = new HashMap<>();

    /** Of the groups that come from the last gateway, until they assign their partitions here. Null until the list has been read. */
    private @Nullable Map<Reading, Integer> inherited;

    /** Null if it must be read again. */
    private @Nullable Version stored;

    private boolean hasChanged = true;
    private long storedAtMillis = GroupCoordinator.now();
    private CompletableFuture<Void> storing = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Void> nextStore;

    private CompletableFuture<?> renewing = CompletableFuture.completedFuture(null);
    private long triedAtMillis = GroupCoordinator.now();
    private long renewedAtMillis = triedAtMillis;

    /** @param onLost takes a group in one of whose topics a native reader has begun while the lease had lapsed */
    HeldTopics(GatewayApp app, ServingClaim claim, Consumer<String> onLost, ScheduledExecutorService thread) {
        this.claim = claim;
        this.thread = thread;
        this.onLost = onLost;
        this.lease = new KafkaLease(app.forPositions());
        this.natives = new NativeLeases(app.name(), lease, thread);
    }

    /** False while a native reader of that name has one of them. */
    CompletableFuture<Boolean> take(String group, Set<String> topics, int sessionMillis) {
        // A group that waits stays out of the list, where it would keep that reader's successor out.
        List<String> taken =
                topics.stream().filter(topic -> natives.wasTaken(group, topic)).toList();
        return Futures.on(thread, natives.areFree(group, taken))
                .thenCompose(areFree ->
                        areFree ? enter(group, topics, sessionMillis) : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> enter(String group, Set<String> topics, int sessionMillis) {
        List<String> fresh = topics.stream()
                .filter(topic -> !held.containsKey(new Held(group, topic)))
                .toList();
        if (held.size() + fresh.size() + (inherited == null ? 0 : inherited.size()) > KafkaLease.MAX_READINGS) {
            throw new GroupMaxSizeReachedException("The app's groups read too many topics.");
        }
        if (!topics.isEmpty() && sessionMillis > sessionsMillis.getOrDefault(group, 0)) {
            sessionsMillis.put(group, sessionMillis);
            hasChanged = true;
        }
        var outcome = new CompletableFuture<Boolean>();
        fresh.forEach(topic -> held.put(new Held(group, topic), outcome));
        List<CompletableFuture<Boolean>> outcomes = topics.stream()
                .map(topic -> Objects.requireNonNull(held.get(new Held(group, topic))))
                .toList();
        if (!fresh.isEmpty()) {
            hasChanged = true;
            var _ = store().thenCompose(_ -> natives.areFree(group, fresh))
                    .whenCompleteAsync(
                            (areFree, error) -> {
                                if (error != null || !areFree) {
                                    hasChanged |= held.values().removeIf(outcome::equals);
                                }
                                var _ = error == null
                                        ? outcome.complete(areFree)
                                        : outcome.completeExceptionally(error);
                            },
                            thread);
        }
        return Futures.forEach(outcomes, each -> each)
                .thenCombine(
                        topics.isEmpty() ? CompletableFuture.completedFuture(null) : store(),
                        (each, _) -> !each.contains(false));
    }

    /** @param isInherited by the hash of a group's name */
    void keepOnly(BiPredicate<String, String> isInUse, LongPredicate isInherited) {
        hasChanged |= held.keySet().removeIf(its -> !isInUse.test(its.group, its.topic));
        hasChanged |= inherited != null && inherited.keySet().removeIf(reading -> !isInherited.test(reading.group()));
        sessionsMillis
                .keySet()
                .retainAll(held.keySet().stream().map(Held::group).collect(Collectors.toSet()));
    }

    /** Completes once the list is stored as it is now. One write is under way at a time, and the next has all changes since. */
    CompletableFuture<Void> store() {
        if (nextStore == null && hasChanged) {
            nextStore = storing.exceptionally(_ -> null)
                    .thenComposeAsync(
                            _ -> {
                                nextStore = null;
                                return write();
                            },
                            thread);
            storing = nextStore;
        }
        return storing;
    }

    /** A gateway that was frozen may have been replaced before it read the list, so it looks at its claim after that. */
    private CompletableFuture<Void> write() {
        Version known = stored;
        stored = null;
        hasChanged = false;
        if (known == null) {
            lease.list.close();
        }
        return (known != null
                        ? CompletableFuture.completedFuture(known)
                        : Futures.attempt(lease.list::latest)
                                .thenCompose(last -> claim.confirmed().thenApply(_ -> last)))
                .thenComposeAsync(this::writeAfter, thread)
                .whenCompleteAsync(
                        (written, error) -> {
                            stored = written;
                            hasChanged |= error != null;
                        },
                        thread)
                .thenApply(_ -> null);
    }

    private CompletableFuture<Version> writeAfter(Version last) {
        Map<Reading, Integer> listed = KafkaLease.readingsIn(last);
        if (inherited == null) {
            inherited = new HashMap<>(listed);
        }
        var all = new HashMap<>(inherited);
        held.keySet()
                .forEach(its -> all.merge(
                        Reading.of(its.group, its.topic), sessionsMillis.getOrDefault(its.group, 0), Math::max));
        if (all.equals(listed) && !isDueForRewriting()) {
            return CompletableFuture.completedFuture(last);
        }
        storedAtMillis = GroupCoordinator.now();
        return lease.list.replace(last, KafkaLease.encode(all));
    }

    /** Also in place of a beat, while the nodes of the brief registers do not take those. */
    private boolean isDueForRewriting() {
        long nowMillis = GroupCoordinator.now();
        boolean lacksBeats = nowMillis - renewedAtMillis > 2 * KafkaLease.BEAT.toMillis();
        return !isEmpty() && nowMillis - storedAtMillis > (lacksBeats ? KafkaLease.BEAT.toMillis() : REWRITE_MILLIS);
    }

    private boolean isEmpty() {
        return held.isEmpty() && (inherited == null || inherited.isEmpty());
    }

    /** A recovery may lose the list. */
    void onOutage() {
        natives.onOutage();
        stored = null;
        hasChanged = true;
    }

    /** Call it every second, while the claim is valid. */
    void keepUp() {
        long nowMillis = GroupCoordinator.now();
        hasChanged |= isDueForRewriting();
        var _ = store();
        if (isEmpty()) {
            renewedAtMillis = nowMillis;
        } else if (renewing.isDone() && nowMillis - triedAtMillis >= KafkaLease.BEAT.toMillis()) {
            triedAtMillis = nowMillis;
            renewing = Futures.attempt(lease::renew)
                    .thenComposeAsync(_ -> checkIfLapsed(), thread)
                    .thenRunAsync(() -> renewedAtMillis = nowMillis, thread);
        }
    }

    private CompletableFuture<?> checkIfLapsed() {
        if (GroupCoordinator.now() - renewedAtMillis < KafkaLease.LENGTH.toMillis()) {
            return CompletableFuture.completedFuture(null);
        }
        Map<String, Set<String>> byGroup = held.keySet().stream()
                .collect(Collectors.groupingBy(Held::group, Collectors.mapping(Held::topic, Collectors.toSet())));
        return store().thenCompose(_ -> Futures.forEach(
                byGroup.entrySet(),
                its -> natives.areFree(its.getKey(), its.getValue())
                        .thenAcceptAsync(areFree -> loseUnless(areFree, its.getKey()), thread)));
    }

    private void loseUnless(boolean isKept, String group) {
        if (!isKept) {
            hasChanged |= held.keySet().removeIf(its -> its.group.equals(group));
            onLost.accept(group);
        }
    }

    void close() {
        lease.close();
    }
}
