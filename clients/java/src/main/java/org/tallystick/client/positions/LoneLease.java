package org.tallystick.client.positions;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.positions.KafkaWatch.RivalSeen;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.ledger.governance.TopicLayout;

/**
 * Keeps a lone reader and the other kinds of reader of its name out of each other's way. The reader has an entry in the topic's {@link
 * GroupAssignment} that holds every partition, which shared groups and the gateway heed. A lone successor replaces that entry at once.
 *
 * <p>Its subscriber hands nothing of the topic over while the lease has lapsed, since another kind may have begun by then.
 */
public final class LoneLease {
    private static final System.Logger LOG = System.getLogger(PositionKeeper.LOGGER);

    private static final Duration LENGTH = Duration.ofSeconds(20);

    private static final Duration BEAT = Duration.ofSeconds(6);

    /** For each question and write of a renewal. Nodes that take longer renew no shared group's leases either. */
    private static final Duration PATIENCE = PartitionLeases.LENGTH;

    private static final Duration LOOK = Duration.ofMillis(500);

    private final String group;
    private final String topic;
    private final KafkaWatch kafkas;
    private final int partitionCount;
    private final PositionsReader subscriber;
    private final StoredValue register;

    /** Turns follow each other, and only they use the next three fields. */
    private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);

    private @Nullable Version written;

    /** When it last replaced another lone reader's entry. That one counts on its lease until it renews it. */
    private long replacedAtNanos = System.nanoTime() - LENGTH.toNanos();

    private boolean hasWarned;

    private volatile @Nullable Moment renewedAt;
    private volatile boolean hasFailed;
    private volatile boolean isEnded;

    /** The monotonic clock stands still while the machine is suspended, and the wall clock can be set back. So both must agree. */
    private record Moment(long nanos, long millis) {
        boolean isWithinALease() {
            return System.nanoTime() - nanos < LENGTH.toNanos()
                    && System.currentTimeMillis() - millis < LENGTH.toMillis();
        }
    }

    LoneLease(PositionsClient client, String group, TopicLayout topic, PositionsReader subscriber) {
        this.group = group;
        this.topic = topic.name();
        this.kafkas = new KafkaWatch(client, group, topic.name());
        this.partitionCount = topic.partitionCount();
        this.subscriber = subscriber;
        this.register = GroupMembership.registerOf(client, group, topic.name());
    }

    /** Fails if another kind of reader is at work. Otherwise the entry is renewed for as long as the subscriber reads the topic. */
    CompletableFuture<Void> take() {
        return inTurn(this::renew).thenRun(this::onTaken);
    }

    /** One that has ended meanwhile would hold its subscriber back for good. */
    private synchronized void onTaken() {
        if (!isEnded) {
            subscriber.readOnlyUnder(this);
            beatLater();
        }
    }

    /** Call it once the reader has saved. The gateway heeds no lease of a name that has never been saved under. */
    CompletableFuture<Void> confirm() {
        return inTurn(kafkas::awaitAbsence);
    }

    public boolean isFor(String name) {
        return topic.equals(name);
    }

    public String topic() {
        return topic;
    }

    public boolean isValid() {
        Moment last = renewedAt;
        return last != null && last.isWithinALease();
    }

    private void beatLater() {
        after(isValid() && !hasFailed ? BEAT : LOOK, () -> subscriber.isReading(topic))
                .thenAccept(isReading -> (isReading
                                ? inTurn(() -> renew().exceptionallyCompose(this::unlessPassing))
                                : CompletableFuture.<Void>completedFuture(null))
                        .whenComplete((renewed, error) -> onBeat(error)));
    }

    private CompletableFuture<Void> unlessPassing(Throwable error) {
        if (error.getCause() instanceof RivalSeen) {
            return CompletableFuture.failedFuture(error);
        }
        boolean warns = !hasWarned && !isValid();
        hasWarned |= warns;
        hasFailed = true;
        LOG.log(
                warns ? System.Logger.Level.WARNING : System.Logger.Level.DEBUG,
                "The reader '" + group + "' cannot renew its lease on " + topic + ", and reads only while it has one: "
                        + Objects.requireNonNullElse(error.getCause(), error));
        return CompletableFuture.completedFuture(null);
    }

    private void onBeat(@Nullable Throwable error) {
        if (isEnded) {
            return;
        }
        if (error != null && error.getCause() instanceof ClientException refusal) {
            subscriber.stopReading(topic, refusal);
        }
        if (error != null || subscriber.isClosed()) {
            giveBack();
        } else {
            beatLater();
        }
    }

    private synchronized CompletableFuture<Void> inTurn(Supplier<CompletableFuture<Void>> step) {
        CompletableFuture<Void> next = turn.thenCompose(free -> step.get())
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error.getCause() instanceof RivalSeen rival ? rival.refusal : error));
        turn = next.exceptionally(error -> null);
        return next;
    }

    private CompletableFuture<Void> renew() {
        if (isEnded) {
            return CompletableFuture.completedFuture(null);
        }
        Version last = written;
        return last != null && isValid()
                ? writeAfter(last)
                        .exceptionallyCompose(error -> error.getCause() instanceof RivalSeen
                                ? CompletableFuture.failedFuture(error)
                                : enter(null, 0))
                // A reader that is bound to be refused writes nothing, which would hold up Kafka's consumers.
                : kafkas.awaitAbsence().thenCompose(absent -> enter(null, 0));
    }

    /** @param watched the subscribers' entries as they were first seen, if it is waiting to learn whether those have died */
    private CompletableFuture<Void> enter(@Nullable GroupAssignment watched, long sinceNanos) {
        register.close();
        if (isEnded) {
            return CompletableFuture.completedFuture(null);
        }
        return patiently(register.latest()).thenCompose(version -> {
            GroupAssignment found = GroupAssignment.decode(version.value());
            if (found.loneReader().isEmpty() && !found.entries().isEmpty()) {
                if (watched != null && !watched.entries().containsAll(found.entries())) {
                    throw new RivalSeen("Subscribers share " + topic + " as the group '" + group
                            + "'. Let one kind of reader use the name: stop them, or join them.");
                }
                long seenAtNanos = watched == null ? System.nanoTime() : sinceNanos;
                if (System.nanoTime() - seenAtNanos <= found.silence().toNanos()) {
                    return after(LOOK, () -> enter(found, seenAtNanos));
                }
            }
            if (found.loneReader().isPresent() && (written == null || written.writes() != version.writes())) {
                replacedAtNanos = System.nanoTime();
            }
            return writeAfter(version)
                    .exceptionallyCompose(error -> PositionStore.isOvertaken(error)
                            ? after(LOOK, () -> enter(watched, sinceNanos))
                            : CompletableFuture.failedFuture(error));
        });
    }

    private CompletableFuture<Void> writeAfter(Version last) {
        var began = new Moment(System.nanoTime(), System.currentTimeMillis());
        long beat = GroupAssignment.Entry.beatOf(last.writes() + 1, LENGTH);
        return patiently(register.replace(
                        last,
                        GroupAssignment.ofALoneReader(partitionCount, beat).encode()))
                .thenCompose(own -> {
                    written = own;
                    return isValid() ? CompletableFuture.completedFuture(null) : kafkas.awaitAbsence();
                })
                .thenRun(() -> {
                    renewedAt = began;
                    hasWarned = false;
                    hasFailed = false;
                    subscriber.onLeaseChanged();
                });
    }

    /** It never fails, since an entry that is left behind lapses. It leaves one on which another lone reader may still count. */
    CompletableFuture<?> giveBack() {
        return end(true);
    }

    /** Leaves the entry to another lease of the same reader, whichever of the two has written it last. */
    CompletableFuture<?> handOn() {
        return end(false);
    }

    private synchronized CompletableFuture<?> end(boolean freesTheName) {
        if (!isEnded) {
            isEnded = true;
            subscriber.readWithout(this);
            turn = turn.thenCompose(free -> {
                        Version last = written;
                        boolean isContested = System.nanoTime() - replacedAtNanos < LENGTH.toNanos();
                        return last == null || isContested || !freesTheName
                                ? CompletableFuture.completedFuture(null)
                                : patiently(register.replace(last, GroupAssignment.EMPTY.encode()));
                    })
                    .exceptionally(error -> null)
                    .thenRun(register::close);
        }
        return turn;
    }

    /** The first entry has as long as the client gives any request. */
    private <T> CompletableFuture<T> patiently(CompletableFuture<T> call) {
        return written == null ? call : call.orTimeout(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static <T> CompletableFuture<T> after(Duration pause, Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.supplyAsync(
                        step, CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS))
                .thenCompose(begun -> begun);
    }
}
