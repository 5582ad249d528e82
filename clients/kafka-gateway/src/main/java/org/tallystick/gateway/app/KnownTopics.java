package org.tallystick.gateway.app;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Failure;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.roster.GroupTree;

/**
 * The topics that one app's clients have named. The client library keeps a topic as it first found it, while the members may grow it,
 * change its access or delete it.
 *
 * <p>P1, P2: a Kafka client that is told of fewer partitions than before sends keys to the wrong ones, and may use its sequence numbers
 * again. It may have its count from another gateway. So only a <i>look</i> at the governance log that began after its request, and that a
 * quorum has answered, shows a count to be high enough. Thread-safe.
 */
public final class KnownTopics {
    /** A connection's answers go out in order, so a longer wait for group 0 would hold up the partitions of other groups. */
    private static final long PATIENCE_MILLIS = 1500;

    private static final long FIRST_LOOK_NANOS = TimeUnit.SECONDS.toNanos(7);

    /**
     * @param grownAtHeight the last at which any topic got partitions
     * @param confirmedAtNanos when the last look began that a quorum has answered
     */
    public record Sight(long grownAtHeight, OptionalLong confirmedAtNanos) {}

    /** Those that are not deleted, for an outage in which no member can be asked. */
    private record AllTopics(@Nullable ChainHead head, Map<String, Topic> byName) {}

    /** @param awaited completes early if the answer is slow */
    private record HostsQuestion(CompletableFuture<Void> answered, CompletableFuture<Void> awaited) {}

    private final TallyClient client;
    private final boolean isOfAGuest;
    private final Consumer<Throwable> onFailedLook;
    private final Map<String, Topic> byName = new ConcurrentHashMap<>();

    /** A topic is first found on one member's word, which may be from before a growth. */
    private final Map<String, CompletableFuture<Boolean>> firstConfirmations = new ConcurrentHashMap<>();

    /** The last question to each topic's own groups. A topic has one from when a client is given its count until a quorum answers a look. */
    private final Map<String, HostsQuestion> hostsQuestions = new ConcurrentHashMap<>();

    private final AtomicLong growthsShownByHosts = new AtomicLong();
    private volatile Sight sight = new Sight(0, OptionalLong.empty());
    private volatile AllTopics lastSeen = new AllTopics(null, Map.of());
    private final Set<Runnable> watchers = ConcurrentHashMap.newKeySet();
    private final long startedAtNanos = System.nanoTime();

    /** Whether a member has answered a look, if only to refuse the app. */
    private volatile boolean hasHeard;

    private boolean isLooking;

    /** Completes with the look after the one that is under way. Null if nobody waits for that. */
    private @Nullable CompletableFuture<Boolean> nextLook;

    /** From when a caller has waited in vain until a quorum answers. */
    private volatile boolean isInOutage;

    KnownTopics(TallyClient client, boolean isOfAGuest, Consumer<Throwable> onFailedLook) {
        this.onFailedLook = onFailedLook;
        this.isOfAGuest = isOfAGuest;
        this.client = client;
    }

    @Nullable
    Topic get(String name) {
        return byName.get(name);
    }

    public boolean has(String name) {
        return firstConfirmations.containsKey(name) || lastSeen.byName.containsKey(name);
    }

    /** As of the last look that any member has answered. */
    public List<Topic> lastSeen(Predicate<Topic> isWanted) {
        return lastSeen.byName.values().stream().filter(isWanted).toList();
    }

    boolean hasSeenTheList() {
        return lastSeen.head != null;
    }

    @Nullable
    Topic lastSeen(String name) {
        return byName.getOrDefault(name, lastSeen.byName.get(name));
    }

    private CompletableFuture<Topic> firstCopyOf(String name) {
        Topic seen = isInOutage ? lastSeen.byName.get(name) : null;
        return seen == null ? client.topic(name) : CompletableFuture.completedFuture(seen);
    }

    public boolean isKnownToExist(String name) {
        Topic known = byName.get(name);
        return known != null && !known.isDeleted();
    }

    CompletableFuture<Topic> find(String name) {
        CompletableFuture<Boolean> known = firstConfirmations.get(name);
        return (known != null ? known : firstCopyOf(name).thenCompose(this::add)).thenApply(_ -> byName.get(name));
    }

    private CompletableFuture<Boolean> add(Topic found) {
        learn(found);
        CompletableFuture<Boolean> confirmation = confirm();
        firstConfirmations.putIfAbsent(found.name(), confirmation);
        return confirmation;
    }

    /** Takes a copy of any age, if that has more partitions than the known one. */
    public void learn(Topic copy) {
        byName.merge(copy.name(), copy, KnownTopics::unlessSmaller);
    }

    /** How much of the governance log its copies rest on. */
    public Sight sight() {
        return sight;
    }

    /** Whether it has long tried in vain to reach its first member. */
    public boolean isStranded() {
        return !hasHeard && System.nanoTime() - startedAtNanos > FIRST_LOOK_NANOS;
    }

    /** Whether a quorum has answered one of the last few looks. */
    public boolean isConfirmedLately() {
        return sight.confirmedAtNanos.stream().anyMatch(nanos -> System.nanoTime() - nanos < FIRST_LOOK_NANOS);
    }

    /** Completes if that sight turns out to lack a growth, and is cancelled if a quorum bears it out. Cancel it to stop waiting. */
    public CompletableFuture<Void> whenOutdated(Sight earlier) {
        var grown = new CompletableFuture<Void>();
        long shownByHosts = growthsShownByHosts.get();
        Runnable watcher = () -> {
            if (sight.grownAtHeight > earlier.grownAtHeight || growthsShownByHosts.get() > shownByHosts) {
                grown.complete(null);
            } else if (!sight.confirmedAtNanos.equals(earlier.confirmedAtNanos)) {
                grown.cancel(false);
            }
        };
        watchers.add(watcher);
        var _ = grown.whenComplete((_, _) -> watchers.remove(watcher));
        return grown;
    }

    /** That copy, or the known one if it has more partitions. */
    public Topic atLeastAsKnown(Topic copy) {
        return unlessSmaller(copy, byName.getOrDefault(copy.name(), copy));
    }

    private static Topic unlessSmaller(Topic preferred, Topic other) {
        return preferred.partitionCount() < other.partitionCount() ? other : preferred;
    }

    /** Like {@link #look}, but it waits only briefly, and in an outage only once. */
    public CompletableFuture<Boolean> confirm() {
        CompletableFuture<Boolean> look = look();
        if (isInOutage) {
            return CompletableFuture.completedFuture(false);
        }
        return look.copy()
                .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(isConfirmed -> {
                    isInOutage = !isConfirmed;
                    return isConfirmed;
                });
    }

    /** Call it every few seconds, so that an outage finds no old copy even where no client has asked for long. */
    public void keepUp() {
        var _ = look();
        hostsQuestions.keySet().forEach(this::askHostsOf);
    }

    /**
     * For when no quorum answers a look. P2: the topic's other groups may still take records, and know of a growth that this gateway has
     * missed. It waits for them only briefly, and in their outage only once.
     */
    public CompletableFuture<Topic> asItsHostsShow(Topic known) {
        byName.putIfAbsent(known.name(), known);
        return known.groups().equals(List.of(GroupTree.ROOT))
                ? CompletableFuture.completedFuture(atLeastAsKnown(known))
                : askHostsOf(known.name()).awaited.thenApply(_ -> atLeastAsKnown(known));
    }

    private HostsQuestion askHostsOf(String name) {
        var next = new HostsQuestion(new CompletableFuture<>(), new CompletableFuture<>());
        HostsQuestion open = hostsQuestions.merge(name, next, (last, _) -> last.answered.isDone() ? next : last);
        if (open.equals(next)) {
            next.awaited.completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
            var _ = Futures.attempt(() -> client.layoutAtItsHosts(name))
                    .thenAccept(this::learnFromHosts)
                    .whenComplete((_, _) -> {
                        next.answered.complete(null);
                        next.awaited.complete(null);
                    });
        }
        return open;
    }

    private void learnFromHosts(TopicLayout shown) {
        Topic known = byName.get(shown.name());
        if (known != null && shown.partitionCount() > known.partitionCount() && shown.startsWith(known)) {
            learn(known.withPlacements(shown.placements()));
            growthsShownByHosts.incrementAndGet();
            watchers.forEach(Runnable::run);
        }
    }

    /** Completes with whether a quorum has answered a look that began after this call. It never fails. */
    CompletableFuture<Boolean> look() {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
            awaited = nextLook == null ? new CompletableFuture<>() : nextLook;
            nextLook = awaited;
        }
        lookIfAwaited();
        return awaited;
    }

    private void lookIfAwaited() {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
            awaited = nextLook;
            if (isLooking || awaited == null) {
                return;
            }
            isLooking = true;
            nextLook = null;
        }
        var _ = Futures.attempt(this::readTheLog).whenComplete((hasQuorum, error) -> {
            boolean isConfirmed = error == null && hasQuorum;
            if (error != null) {
                onFailedLook.accept(error);
            }
            if (!KafkaErrors.is(Failure.UNAVAILABLE, error)) {
                hasHeard = true;
            }
            synchronized (this) {
                isLooking = false;
            }
            if (isConfirmed) {
                isInOutage = false;
                hostsQuestions.values().removeIf(question -> question.answered.isDone());
            }
            awaited.complete(isConfirmed);
            watchers.forEach(Runnable::run);
            lookIfAwaited();
        });
    }

    /** Only a quorum can take partitions away, by showing that a recovery has lost a growth. */
    private CompletableFuture<Boolean> readTheLog() {
        long beganAtNanos = System.nanoTime();
        return client.governance().read(this::copiesIn).thenCompose(read -> {
            if (!read.possiblyStale()) {
                read.value().topics.forEach(topic -> byName.put(topic.name(), topic));
                lastSeen = read.value().all;
                if (isOfAGuest) {
                    // It is shown only the topics in which it still has a right.
                    byName.replaceAll((name, known) ->
                            read.value().all.byName.containsKey(name) ? known : known.with(Access.CLOSED));
                }
                sight = new Sight(read.value().grownAtHeight, OptionalLong.of(beganAtNanos));
                return CompletableFuture.completedFuture(true);
            }
            // That log may rest on retired keys alone.
            return client.governance().readProven(this::copiesIn).thenApply(copies -> {
                copies.topics.forEach(
                        copy -> byName.merge(copy.name(), copy, (known, _) -> unlessSmaller(copy, known)));
                lastSeen = copies.all;
                sight = new Sight(Math.max(sight.grownAtHeight, copies.grownAtHeight), sight.confirmedAtNanos);
                return false;
            });
        });
    }

    private record Copies(List<Topic> topics, long grownAtHeight, AllTopics all) {}

    private AllTopics allIn(Catalog catalog) {
        AllTopics known = lastSeen;
        return catalog.head().equals(known.head)
                ? known
                : new AllTopics(
                        catalog.head(),
                        catalog.topics().stream().collect(Collectors.toMap(Topic::name, topic -> topic)));
    }

    private Copies copiesIn(Catalog catalog) {
        return new Copies(
                byName.keySet().stream()
                        .flatMap(name -> catalog.everCreated(name).stream())
                        .toList(),
                catalog.placements().lastGrowthUpTo(catalog.head().height()),
                allIn(catalog));
    }
}
