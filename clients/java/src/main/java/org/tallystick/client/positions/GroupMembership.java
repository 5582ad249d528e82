package org.tallystick.client.positions;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;

/**
 * Keeps one subscriber in its group, on a thread of its own. There is no coordinator: each subscriber renews its entry in the {@link
 * GroupAssignment} by compare-and-set, and its {@link PartitionLeases} with that.
 *
 * <p>No two read one partition at once, because an entry is dropped only once it has been seen unchanged for longer than its leases last.
 * Nor can a former holder's save undo its successor's. A save checks the leases after it has read the positions, and replaces only
 * what it has read. The successor writes the positions before it reads them, so such a save either came first or fails.
 */
public final class GroupMembership {
    /** For finishing the saves and giving the partitions back. */
    public static final Duration LEAVE_WAIT = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger("org.tallystick.client.GroupSubscriber");
    private static final SecureRandom RANDOM = new SecureRandom();

    private static final Duration BEAT = Duration.ofSeconds(2);

    /** The pause between two writes, for each other subscriber. It leaves them the time to read a register and write it. */
    private static final Duration TURN = Duration.ofMillis(250);

    /** An application that has not polled for so long is stuck, and leaves the group until it does. It is Kafka's default too. */
    private static final Duration MAX_POLL_GAP = Duration.ofMinutes(5);

    /** These come of an outage, or of another subscriber's write. */
    private static final Set<Failure> PASSING = Set.of(
            Failure.UNAVAILABLE,
            Failure.TIMED_OUT,
            Failure.OUTCOME_UNKNOWN,
            Failure.SEQUENCE_CONFLICT,
            Failure.SEQUENCE_GAP,
            Failure.RECEIPT_EXPIRED,
            Failure.FENCED);

    /** A save that is under way. The beats go on meanwhile. */
    private record Write(PartitionLeases.Save save, CompletableFuture<Void> written) {}

    public final PartitionLeases leases = new PartitionLeases();
    public final CompletableFuture<Void> started = new CompletableFuture<>();

    private final long id = RANDOM.nextLong();
    private final PositionsClient client;
    private final String group;
    private final String topic;
    private final Start otherwise;
    private final StoredValue register;
    private final PositionKeeper positions;
    private final LeaseLength leaseLength = new LeaseLength();
    private final KafkaWatch kafkas;
    private final Thread thread;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Runnable stop;

    private volatile long polledAtNanos = System.nanoTime();
    private volatile boolean hasStarts;
    private volatile boolean isLeaving;
    private volatile boolean isSettled;

    private volatile @Nullable ClientException failure;

    // The rest belongs to the thread.
    private final Map<GroupAssignment.Entry, Long> firstSeenAtNanos = new HashMap<>();

    /** Entries whose subscribers may have died: they have not been seen to change, or not lately. */
    private final Set<GroupAssignment.Entry> unheard = new HashSet<>();

    private long lookedAtNanos = System.nanoTime();
    private long beatAtNanos = System.nanoTime();
    private long saveAtNanos = System.nanoTime();
    private @Nullable Write writing;

    /** Whether another's long lease is half over. It then gets the next turns, until it is nearly over. */
    private boolean isAnotherOverdue;

    private long beats;
    private int others;

    private GroupMembership(
            PositionsClient client,
            String group,
            String topic,
            Start otherwise,
            @Nullable Consumer<PositionWarning> onWarning) {
        this.client = client;
        this.group = group;
        this.topic = topic;
        this.otherwise = otherwise;
        register = registerOf(client, group, topic);
        positions = new PositionKeeper(client, group, onWarning, this::requireLeases);
        kafkas = new KafkaWatch(client, group, topic);
        thread = new Thread(this::run, "tallystick-group");
        thread.setDaemon(true);
        stop = thread::interrupt;
    }

    static StoredValue registerOf(PositionsClient client, String group, String topic) {
        return client.register(client.app(), "subscribers/" + topic + "/" + group, StoredValue.Kind.BRIEF_AND_APP_WIDE);
    }

    public static GroupMembership begin(
            PositionsClient client,
            String group,
            String topic,
            Start otherwise,
            @Nullable Consumer<PositionWarning> onWarning) {
        var membership = new GroupMembership(client, group, topic, otherwise, onWarning);
        membership.thread.start();
        client.whenClosed(membership.stop);
        return membership;
    }

    /** @throws ClientException if it has ended */
    public void onPoll() {
        polledAtNanos = System.nanoTime();
        ClientException known = failure;
        if (known != null) {
            throw known;
        }
    }

    public CompletableFuture<Void> save(Collection<Position> reached) {
        CompletableFuture<Void> saved = leases.save(reached);
        LockSupport.unpark(thread);
        return saved;
    }

    /** Whether it has its share, and all the others have lately been seen to renew theirs. */
    public boolean isSettled() {
        return isSettled && leases.areValid();
    }

    /** Saves what waits, and then gives the partitions back. It gives up after a while. */
    public CompletableFuture<Void> leave() {
        isLeaving = true;
        LockSupport.unpark(thread);
        ended.copy()
                .completeOnTimeout(null, LEAVE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(stop);
        return ended;
    }

    private void run() {
        ClientException why = ClientException.closed();
        try {
            while (!isLeaving || leases.nextSave() != null) {
                step();
            }
            why = Objects.requireNonNullElse(failure, why);
            while (beats > 0 && !succeeds(this::withdraw)) {
                TimeUnit.NANOSECONDS.sleep(pauseNanos(1));
            }
        } catch (InterruptedException e) {
            // The client has closed, or leaving takes too long. The others will notice the silence.
        } catch (ClientException e) {
            why = e;
        } catch (RuntimeException e) {
            LOG.log(System.Logger.Level.ERROR, "A subscriber has left the group '" + group + "'.", e);
            why = new ClientException(
                    e instanceof MalformedException ? Failure.BAD_DATA : Failure.CLOSED,
                    "This subscriber has left the group '" + group + "': " + e.getMessage());
        } finally {
            failure = why;
            started.completeExceptionally(why);
            leases.loseAll(why);
            positions.close();
            register.close();
            client.forget(stop);
            ended.complete(null);
        }
    }

    private void step() throws InterruptedException {
        if (System.nanoTime() - beatAtNanos >= 0) {
            boolean isStuck = System.nanoTime() - polledAtNanos > MAX_POLL_GAP.toNanos();
            beatAtNanos = System.nanoTime() + beatNanos();
            if (!succeeds(isStuck ? this::withdraw : this::beat)) {
                beatAtNanos = System.nanoTime() + pauseNanos(1);
            }
        }
        Write underWay = writing;
        PartitionLeases.Save due = underWay == null && System.nanoTime() - saveAtNanos >= 0 ? leases.nextSave() : null;
        if (due != null) {
            writing = write(due);
        } else if (underWay != null && underWay.written.isDone()) {
            writing = null;
            boolean isSaved = succeeds(() -> finish(underWay));
            saveAtNanos = System.nanoTime() + pauseNanos(isSaved ? others : Math.max(1, others));
        } else if (!isLeaving || leases.nextSave() != null) {
            rest();
        }
    }

    /** A large group beats less often. If it asked for more writes than its register can take, chance would decide whose get in. */
    private long beatNanos() {
        return Math.max(BEAT.toNanos(), (others + 1) * TURN.toNanos());
    }

    private void rest() throws InterruptedException {
        long nowNanos = System.nanoTime();
        LockSupport.parkNanos(
                saveAtNanos - nowNanos > 0
                        ? Math.min(saveAtNanos - nowNanos, beatAtNanos - nowNanos)
                        : beatAtNanos - nowNanos);
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    /** At random, so that two who have collided do not again. */
    private static long pauseNanos(int turns) {
        return (long) (turns * TURN.toNanos() * (0.5 + RANDOM.nextDouble()));
    }

    private interface Attempt {
        void run() throws InterruptedException, ExecutionException;
    }

    /** False after a failure that may pass. Any other is thrown. */
    private boolean succeeds(Attempt attempt) throws InterruptedException {
        try {
            attempt.run();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ClientException cause
                    && PASSING.contains(cause.failure())
                    && !cause.isDueTo(Failure.OVER_QUOTA)
                    && !cause.isDueTo(Failure.NOT_AUTHENTIC)) {
                LOG.log(System.Logger.Level.DEBUG, "The group '" + group + "' will try again.", cause);
                return false;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }

    private void beat() throws InterruptedException, ExecutionException {
        Topic found = client.knownTopic(topic).get();
        if (!leases.areValid()) {
            // A subscriber that is bound to be refused writes nothing, which would hold up Kafka's consumers.
            requireNoKafkaConsumers();
        }
        if (!hasStarts) {
            positions.begin(found, otherwise).get();
            hasStarts = true;
            // Not on this thread, which the application must not hold up.
            started.completeAsync(() -> null);
        }
        long turnBeganAtNanos = System.nanoTime();
        StoredValue.Version version = look();
        leaseLength.onLook(System.nanoTime() - turnBeganAtNanos);
        GroupAssignment before = withoutTheSilent(GroupAssignment.decode(version.value()));
        BitSet listed = before.partitionsOf(id);
        if (leases.held().stream().anyMatch(index -> !listed.get(index))) {
            leases.loseAll(dropped());
            beatAtNanos = System.nanoTime();
            return;
        }
        if (awaitsALoneReader(before)) {
            return;
        }
        if (!before.hasRoomFor(id)) {
            if (!unheard.isEmpty()) {
                return;
            }
            throw new ClientException(
                    Failure.OVER_QUOTA,
                    "The group '" + group + "' has " + GroupAssignment.MAX_SUBSCRIBERS + " subscribers of " + topic
                            + " already. For more, use Kafka's consumers through the gateway.");
        }
        BitSet kept = leases.held();
        Duration lease = leaseLength.among(others + 1);
        GroupAssignment after =
                before.renewedBy(id, GroupAssignment.Entry.beatOf(++beats, lease), kept, found.partitionCount());
        if (leases.needNoRenewalFor(after.shareOf(id), lease)
                && after.partitionsOf(id).equals(listed)
                && kept.equals(listed)) {
            isSettled = kept.cardinality() == after.shareOf(id) && unheard.isEmpty();
            return;
        }
        if (isAnotherOverdue && (kept.isEmpty() || leases.areYoung())) {
            return;
        }
        long beganAtNanos = System.nanoTime();
        long beganAtMillis = System.currentTimeMillis();
        leases.endWithin(lease);
        register.replace(version, after.encode()).get();
        if (!leases.areValid()) {
            requireNoKafkaConsumers();
        }
        leases.renew(beganAtNanos, beganAtMillis, lease, after.shareOf(id));

        takeUp(
                found,
                after.partitionsOf(id).stream()
                        .filter(index -> !kept.get(index))
                        .mapToObj(index -> new TopicPartition(topic, index))
                        .toList());
        boolean hasItsShare = after.partitionsOf(id).cardinality() == after.shareOf(id);
        isSettled = hasItsShare && unheard.isEmpty();
        if (!hasItsShare) {
            beatAtNanos = System.nanoTime() + Math.min(BEAT.toNanos(), pauseNanos(Math.max(1, others)));
        }
    }

    private void requireNoKafkaConsumers() throws InterruptedException, ExecutionException {
        try {
            kafkas.awaitAbsence().get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof KafkaWatch.RivalSeen rival) {
                throw rival.refusal;
            }
            throw e;
        }
    }

    /** True while it is not known whether a lone reader that has an entry is still running. */
    private boolean awaitsALoneReader(GroupAssignment found) {
        if (found.loneReader().filter(entry -> !unheard.contains(entry)).isPresent()) {
            throw new ClientException(
                    Failure.FENCED,
                    "A lone reader is reading " + topic + " under the name '" + group
                            + "'. Let one kind of reader use the name: stop it, and join again.");
        }
        return found.loneReader().isPresent();
    }

    /** Another subscriber's write has fenced the register's publisher, so each write takes a new one. */
    private StoredValue.Version look() throws InterruptedException, ExecutionException {
        register.close();
        return register.latest().get();
    }

    /** An outage silences everyone, so the time counts anew after one. */
    private GroupAssignment withoutTheSilent(GroupAssignment found) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lookedAtNanos > PartitionLeases.LENGTH.toNanos()) {
            firstSeenAtNanos.clear();
        }
        lookedAtNanos = nowNanos;
        Set<Long> known = firstSeenAtNanos.keySet().stream()
                .map(GroupAssignment.Entry::subscriber)
                .collect(Collectors.toSet());
        List<GroupAssignment.Entry> theirs =
                found.without(entry -> entry.subscriber() == id).entries();
        others = theirs.size();
        firstSeenAtNanos.keySet().retainAll(theirs);
        isAnotherOverdue = false;
        var silent = new HashSet<GroupAssignment.Entry>();
        for (GroupAssignment.Entry entry : theirs) {
            long silenceNanos = nowNanos - firstSeenAtNanos.computeIfAbsent(entry, any -> nowNanos);
            isAnotherOverdue |= silenceNanos > entry.extension().toNanos() / 2
                    && silenceNanos < entry.extension().toNanos();
            if (silenceNanos > entry.silence().toNanos()) {
                silent.add(entry);
            } else if (!known.contains(entry.subscriber())
                    || silenceNanos > 2 * beatNanos() + entry.extension().toNanos()) {
                unheard.add(entry);
            }
        }
        unheard.retainAll(theirs);
        unheard.removeAll(silent);
        return found.without(silent::contains);
    }

    private void takeUp(Topic found, List<TopicPartition> gained) throws InterruptedException, ExecutionException {
        if (!gained.isEmpty()) {
            // The group has begun, so no later start will do where it lacks a position.
            GroupPositions stored =
                    positions.takeUp(found, gained, Start.beginning()).get();
            gained.forEach(partition -> leases.add(partition, stored.startIn(partition)));
        }
    }

    private Write write(PartitionLeases.Save due) {
        if (others > 0) {
            positions.expectOtherWrites();
        }
        CompletableFuture<Void> written = positions.save(due.positions());
        written.whenComplete((done, error) -> LockSupport.unpark(thread));
        return new Write(due, written);
    }

    private void finish(Write ended) throws InterruptedException, ExecutionException {
        try {
            ended.written.get();
            leases.onSaved(ended.save);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof ClientException moved) || moved.failure() != Failure.FENCED) {
                throw e;
            }
            // No subscriber of the group saves in another's partition, so it was a reset or another kind of reader.
            failure = moved;
            isLeaving = true;
            leases.loseAll(moved);
        }
    }

    private void requireLeases(Collection<TopicPartition> partitions) {
        if (!leases.areValidFor(partitions)) {
            throw new ClientException(
                    Failure.UNAVAILABLE, "This subscriber has not been able to renew its partitions.");
        }
    }

    private void withdraw() throws InterruptedException, ExecutionException {
        leases.loseAll(dropped());
        StoredValue.Version version = look();
        GroupAssignment before = GroupAssignment.decode(version.value());
        GroupAssignment after = before.without(entry -> entry.subscriber() == id);
        if (!after.equals(before)) {
            register.replace(version, after.encode()).get();
        }
    }

    private ClientException dropped() {
        return new ClientException(
                Failure.FENCED,
                "This subscriber was silent for too long, so the group '" + group
                        + "' has given its partitions to others. They read again what it had not saved.");
    }
}
