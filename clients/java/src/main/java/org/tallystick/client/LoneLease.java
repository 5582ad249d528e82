package org.tallystick.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Register.Version;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.TopicLayout;

/**
 * Keeps a lone reader and the other kinds of reader of its name out of each other's way. The reader has an entry in the topic's {@link
 * GroupAssignment} that holds every partition, which shared groups and the gateway heed. A lone successor replaces that entry at once.
 *
 * <p>P5 lets a lone reader go on without a quorum, so it needs no lease to read. Only the sight of a rival stops it.
 */
final class LoneLease {
    private static final System.Logger LOG = System.getLogger(SavedPositions.class.getName());

    private static final Duration LENGTH = Duration.ofSeconds(20);

    /** Subscribers of format level 2 take every lease for one of {@link PartitionLeases#LENGTH}. */
    private static final Duration BEAT = Duration.ofSeconds(6);

    /** For each question and write. Nodes that take longer renew no shared group's leases either. */
    private static final Duration PATIENCE = PartitionLeases.LENGTH;

    private static final Duration LOOK = Duration.ofMillis(500);

    private final TallyClient client;
    private final RollCall.Reading reading;
    private final int partitionCount;
    private final Subscriber subscriber;
    private final Register register;

    /** Turns follow each other, and only they use the next three fields. */
    private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);

    private @Nullable Version written;
    private long writtenAtNanos;

    /** Whether its last renewal failed at first, as it does while another lone reader renews the entry too. */
    private boolean isContested;

    private volatile boolean isEnded;

    /** Tells a rival apart from a failure to find out. */
    private static final class RivalSeen extends RuntimeException {
        private static final long serialVersionUID = 1;

        final ClientException refusal;

        RivalSeen(ClientException refusal) {
            this.refusal = refusal;
        }
    }

    LoneLease(TallyClient client, String group, TopicLayout topic, Subscriber subscriber) {
        this.client = client;
        this.reading = new RollCall.Reading(group, topic.name());
        this.partitionCount = topic.partitionCount();
        this.subscriber = subscriber;
        this.register = GroupMembership.registerOf(client, group, topic.name());
    }

    /** Fails only if another kind of reader is at work. Otherwise the entry is renewed for as long as the subscriber reads the topic. */
    CompletableFuture<Void> take() {
        return inTurn().thenRun(this::beatLater);
    }

    boolean isFor(String topic) {
        return reading.topic().equals(topic);
    }

    private void beatLater() {
        after(BEAT, () -> subscriber.isReading(reading.topic()))
                .thenAccept(isReading -> (isReading ? inTurn() : CompletableFuture.<Void>completedFuture(null))
                        .whenComplete((renewed, error) -> onBeat(error)));
    }

    private void onBeat(@Nullable Throwable error) {
        if (isEnded) {
            return;
        }
        if (error != null && error.getCause() instanceof ClientException refusal) {
            subscriber.stopReading(reading.topic(), refusal);
        }
        if (error != null || subscriber.isClosed()) {
            giveBack();
        } else {
            beatLater();
        }
    }

    private synchronized CompletableFuture<Void> inTurn() {
        CompletableFuture<Void> next = turn.thenCompose(free -> renew()).exceptionally(error -> {
            if (error.getCause() instanceof RivalSeen rival) {
                throw rival.refusal;
            }
            LOG.log(System.Logger.Level.DEBUG, "The reader '" + reading.group() + "' goes on without a lease.", error);
            return null;
        });
        turn = next.exceptionally(error -> null);
        return next;
    }

    private CompletableFuture<Void> renew() {
        if (isEnded) {
            return CompletableFuture.completedFuture(null);
        }
        Version last = written;
        if (last != null && System.nanoTime() - writtenAtNanos < LENGTH.toNanos()) {
            isContested = false;
            return writeAfter(last).exceptionallyCompose(error -> {
                isContested = true;
                // Another lone reader may have replaced the entry and given it back, which lets any kind in.
                return callTheRollAndEnter();
            });
        }
        return callTheRollAndEnter();
    }

    private CompletableFuture<Void> callTheRollAndEnter() {
        return RollCall.isReadByKafkasConsumers(client, reading)
                .orTimeout(PATIENCE.plus(RollCall.PATIENCE).toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(isRead -> {
                    if (isRead) {
                        throw new RivalSeen(reading.refusalForKafkasConsumers());
                    }
                    return enter(null, 0);
                });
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
                    throw new RivalSeen(new ClientException(
                            Failure.FENCED,
                            "Subscribers share " + reading.topic() + " as the group '" + reading.group()
                                    + "'. Let one kind of reader use the name: stop them, or join them."));
                }
                long seenAtNanos = watched == null ? System.nanoTime() : sinceNanos;
                if (System.nanoTime() - seenAtNanos <= found.silence().toNanos()) {
                    return after(LOOK, () -> enter(found, seenAtNanos));
                }
            }
            return writeAfter(version)
                    .exceptionallyCompose(error -> PositionStore.isOvertaken(error)
                            ? after(LOOK, () -> enter(watched, sinceNanos))
                            : CompletableFuture.failedFuture(error));
        });
    }

    private CompletableFuture<Void> writeAfter(Version last) {
        long beganAtNanos = System.nanoTime();
        long beat = GroupAssignment.Entry.beatOf(last.writes() + 1, LENGTH);
        return patiently(register.replace(
                        last,
                        GroupAssignment.ofALoneReader(partitionCount, beat).encode()))
                .thenAccept(own -> {
                    written = own;
                    writtenAtNanos = beganAtNanos;
                });
    }

    /** It never fails, since an entry that is left behind lapses. It leaves the entry to any other lone reader that renews it. */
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
            turn = turn.thenCompose(free -> {
                        Version last = written;
                        return last == null || isContested || !freesTheName
                                ? CompletableFuture.completedFuture(null)
                                : patiently(register.replace(last, GroupAssignment.EMPTY.encode()));
                    })
                    .exceptionally(error -> null)
                    .thenRun(register::close);
        }
        return turn;
    }

    private static <T> CompletableFuture<T> patiently(CompletableFuture<T> call) {
        return call.orTimeout(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static <T> CompletableFuture<T> after(Duration pause, Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.supplyAsync(
                        step, CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS))
                .thenCompose(begun -> begun);
    }
}
