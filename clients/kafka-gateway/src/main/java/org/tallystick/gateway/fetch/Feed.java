package org.tallystick.gateway.fetch;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.ledger.log.Limits;

/** A subscriber that fills some of a connection's {@link PartitionBuffer}s. They are paused together. Apart from the handler, the connection's thread does all. */
final class Feed implements MessageHandler {
    /** A subscriber's connections, and what may still arrive once it is paused. */
    static final long SUBSCRIBER_BYTES = 256L * Limits.KIB;

    private static final long WINDOW_BYTES = 4L * Limits.MIB;

    record Unreadable(Message message, String why) {}

    private final GatewayApp app;
    private final Executor thread;
    private final Consumer<Feed> drain;

    /** Messages, gaps and errors from the client's thread, in order. */
    private final Queue<Object> arrived = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isDrainDue = new AtomicBoolean();
    private @Nullable Subscriber subscriber;
    private boolean isPaused;
    private long pauseEndedAtNanos = System.nanoTime();

    /** What its buffers hold. */
    long bytes;

    /** @param drain must {@link #poll} until nothing is left */
    Feed(GatewayApp app, Executor thread, Consumer<Feed> drain) {
        this.app = app;
        this.thread = thread;
        this.drain = drain;
    }

    boolean isOpen() {
        return subscriber != null;
    }

    void seek(TopicPartition partition, Start start) {
        if (subscriber == null) {
            subscriber = app.client().newSubscriber(this);
        }
        subscriber.seek(partition, start);
    }

    void unsubscribe(TopicPartition partition) {
        if (subscriber != null) {
            subscriber.unsubscribe(partition);
        }
    }

    /** The memory that it takes besides its buffers. */
    long reserveBytes(boolean ifPaused) {
        return subscriber == null ? 0 : SUBSCRIBER_BYTES + (ifPaused ? WINDOW_BYTES : 0);
    }

    boolean isPaused() {
        return isPaused;
    }

    void setPaused(boolean pauses) {
        if (subscriber != null && isPaused != pauses) {
            isPaused = pauses;
            pauseEndedAtNanos = System.nanoTime();
            if (pauses) {
                subscriber.pauseAll();
            } else {
                subscriber.resumeAll();
            }
        }
    }

    /** The last moment at which it was not reading. */
    long lastPausedAtNanos() {
        return isPaused ? System.nanoTime() : pauseEndedAtNanos;
    }

    @Nullable
    Object poll() {
        return arrived.poll();
    }

    @Override
    public void onMessage(Message message) {
        pass(message);
    }

    @Override
    public void onGap(Gap gap) {
        pass(gap);
    }

    @Override
    public void onUnreadable(ClientException error) {
        pass(new Unreadable(error.unreadable().orElseThrow(), String.valueOf(error.getMessage())));
    }

    @Override
    public void onError(ClientException error) {
        app.onError(error);
        pass(error);
    }

    private void pass(Object news) {
        arrived.add(news);
        if (!isDrainDue.get() && isDrainDue.compareAndSet(false, true)) {
            thread.execute(() -> {
                isDrainDue.set(false);
                drain.accept(this);
            });
        }
    }

    /** A later {@link #seek} opens it again. */
    void close() {
        if (subscriber != null) {
            subscriber.close();
        }
        subscriber = null;
        pauseEndedAtNanos = System.nanoTime();
        isPaused = false;
    }
}
