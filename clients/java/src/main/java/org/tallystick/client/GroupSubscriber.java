package org.tallystick.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupMembership;
import org.tallystick.client.positions.PartitionLeases;

/**
 * Reads a share of one topic's partitions, while the app's other subscribers of the same group read the rest. A partition moves when one
 * joins, leaves or falls silent, and goes on from its last saved position. So save what a poll has brought before the next poll.
 * Thread-safe, but poll from one thread.
 */
public final class GroupSubscriber implements AutoCloseable {
    /** A poll that waits looks this often whether its partitions have changed. */
    private static final Duration LOOK = Duration.ofMillis(100);

    /** A lasting error is thrown again this often. */
    private static final Duration RESTART = Duration.ofSeconds(2);

    private final TallyClient client;
    private final GroupMembership membership;
    private final Subscriber subscriber;
    private final Map<TopicPartition, PartitionLeases.Lease> reading = new ConcurrentHashMap<>();

    /** For each partition that is being read, what follows the last thing that the application was given. */
    private final Map<TopicPartition, Start> next = new HashMap<>();

    private OptionalLong stoppedAtNanos = OptionalLong.empty();

    /** What came while the leases could not be renewed. */
    private final List<Message> withheld = new ArrayList<>();

    private @Nullable ClientException withheldError;

    GroupSubscriber(TallyClient client, GroupMembership membership) {
        this.client = client;
        this.membership = membership;
        this.subscriber = client.newSubscriber();
    }

    /**
     * Waits for messages. While the subscriber cannot reach a quorum it gets none, as another may have its partitions by then.
     *
     * @throws ClientException as {@link Subscriber#poll} does, or with the reason why it cannot be in the group. A partition that an error has stopped is tried again after two seconds
     */
    public List<Message> poll(Duration wait) {
        long beganAtNanos = System.nanoTime();
        long waitNanos = client.mayBlock() ? TimeUnit.NANOSECONDS.convert(wait) : 0;
        while (true) {
            membership.onPoll();
            follow(membership.leases.toRead());
            restartIfDue();
            long leftNanos = waitNanos - (System.nanoTime() - beganAtNanos);
            fetch(Math.max(0, Math.min(leftNanos, LOOK.toNanos())));
            if (membership.leases.cover(reading) && hasNews()) {
                return handOver();
            }
            if (leftNanos <= LOOK.toNanos() || Thread.currentThread().isInterrupted()) {
                return List.of();
            }
        }
    }

    private void follow(Map<TopicPartition, PartitionLeases.Lease> leased) {
        for (TopicPartition partition : List.copyOf(reading.keySet())) {
            if (!Objects.equals(reading.get(partition), leased.get(partition))) {
                reading.remove(partition);
                next.remove(partition);
                subscriber.unsubscribe(partition);
                withheld.removeIf(message -> message.topicPartition().equals(partition));
                if (withheldError != null && partitionOf(withheldError).equals(Optional.of(partition))) {
                    withheldError = null;
                }
            }
        }
        leased.forEach((partition, lease) -> {
            if (reading.put(partition, lease) == null) {
                next.put(partition, lease.start);
                // If it fails, a poll throws.
                subscriber.seek(partition, lease.start);
            }
        });
    }

    /** No other subscriber can read a partition while this one has its lease. An error does not say which has stopped, so all start again. */
    private void restartIfDue() {
        if (stoppedAtNanos.isPresent()
                && System.nanoTime() - stoppedAtNanos.getAsLong() >= RESTART.toNanos()
                && !hasNews()) {
            stoppedAtNanos = OptionalLong.empty();
            next.forEach(subscriber::seek);
        }
    }

    private static Optional<TopicPartition> partitionOf(ClientException error) {
        return error.gap().map(Gap::topicPartition).or(() -> error.unreadable().map(Message::topicPartition));
    }

    private boolean hasNews() {
        return !withheld.isEmpty() || withheldError != null;
    }

    private void fetch(long waitNanos) {
        if (!hasNews()) {
            try {
                withheld.addAll(subscriber.poll(Duration.ofNanos(waitNanos)));
            } catch (ClientException e) {
                if (e.failure() == Failure.UNCONFIRMED) {
                    throw e;
                }
                if (partitionOf(e).isEmpty()) {
                    stoppedAtNanos = OptionalLong.of(stoppedAtNanos.orElseGet(System::nanoTime));
                    throw e;
                }
                withheldError = e;
            }
        } else if (!membership.leases.cover(reading)) {
            LockSupport.parkNanos(waitNanos);
        }
    }

    private List<Message> handOver() {
        ClientException error = withheldError;
        if (error != null) {
            withheldError = null;
            error.gap().ifPresent(gap -> noteGiven(gap.resumeAt()));
            error.unreadable().ifPresent(this::noteGiven);
            throw error;
        }
        List<Message> messages = List.copyOf(withheld);
        withheld.clear();
        messages.forEach(this::noteGiven);
        return messages;
    }

    private void noteGiven(Message message) {
        noteGiven(message.positionAfter());
    }

    private void noteGiven(Position after) {
        TopicPartition partition = after.topicPartition();
        next.put(partition, after);
        membership.leases.onGiven(Objects.requireNonNull(reading.get(partition)), after.nextOffset());
    }

    /**
     * Completes once these positions, or later ones, are certified. The subscribers take turns, so that can take a second or more. There is no need
     * to wait for it: a partition is given back only once it is saved. It fails with {@link Failure#FENCED} if they have gone to another since they were read.
     * If somebody outside the group has moved one of them, the subscriber also leaves the group, and its polls fail likewise.
     */
    public CompletableFuture<Void> save(Collection<Position> positions) {
        return membership.save(positions);
    }

    /** Completes once the group has a position in every partition, so that it gets all that is published from then on. */
    public CompletableFuture<Void> whenStarted() {
        return membership.started.copy();
    }

    /** Those that it read at the last poll, if it may still read them. */
    public Set<TopicPartition> partitions() {
        return membership.leases.cover(reading) ? Set.copyOf(reading.keySet()) : Set.of();
    }

    /** Like {@link Subscriber#isHeldUp}. It is also true while partitions are moving, or another subscriber of the group may have died. */
    public CompletableFuture<Boolean> isHeldUp() {
        boolean isSettled = membership.isSettled() && membership.leases.areJust(reading.keySet());
        return isSettled ? subscriber.isHeldUp() : CompletableFuture.completedFuture(true);
    }

    /** Waits up to ten seconds to finish the saves and to give the partitions back. A client's thread does not wait. */
    @Override
    public void close() {
        subscriber.close();
        CompletableFuture<Void> left = membership.leave();
        if (client.mayBlock()) {
            CloseWait.atMost(left, GroupMembership.LEAVE_WAIT.plus(LOOK));
        }
    }
}
