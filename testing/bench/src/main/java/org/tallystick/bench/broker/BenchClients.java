package org.tallystick.bench.broker;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the clients of one process. Each has its own identity and connections. Partitions are named by the runner's
 * numbers: see {@link TopicSpec}.
 */
public interface BenchClients extends AutoCloseable {
    /**
     * @param threads how many network threads this process's clients should share, if they can
     * @param publisherBufferBytes the most that one publisher may hold unacknowledged
     */
    record Options(
            List<TopicSpec> topics,
            boolean encrypted,
            boolean shareVerification,
            int threads,
            int publisherBufferBytes) {}

    /** @param home the member at whose site the client sits */
    record Identity(String name, int home) {}

    /** Creates all topics of the options, and waits until they can be used. */
    void createTopics() throws IOException, InterruptedException;

    /**
     * Completes once the publisher is connected and has nothing left to look up.
     *
     * @param partitionBytesPerSecond the most that it will send to one partition, for a library that must be tuned to that
     */
    CompletableFuture<BenchPublisher> publisher(Identity identity, TopicSpec topic, double partitionBytesPerSecond);

    /** Completes once the subscriber is connected. It reads partitions {@code from} to {@code to - 1} from offset 0. */
    CompletableFuture<BenchSubscriber> subscriber(
            Identity identity, int from, int to, BenchSubscriber.Listener listener);

    /** The same on threads of its own, as an app in a process of its own has them. */
    default CompletableFuture<BenchSubscriber> subscriberApart(
            Identity identity, int from, int to, BenchSubscriber.Listener listener) {
        return subscriber(identity, from, to, listener);
    }

    /**
     * Reads partitions from offset 0, from one member and no other, and returns when each has reached its end.
     *
     * @param ends by partition, the offset after the last message that any client saw
     * @return false if the member stopped making progress before that
     */
    boolean readBack(int member, long[] ends, BenchSubscriber.Listener listener)
            throws IOException, InterruptedException;

    /** Each time so far that a client began to use a member, by {@link System#nanoTime}. Empty if the library does not tell. */
    default List<MemberUse> memberUses() {
        return List.of();
    }

    @Override
    void close();
}
