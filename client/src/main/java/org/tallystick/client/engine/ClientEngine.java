package org.tallystick.client.engine;

import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.Topic;

/**
 * One client. One thread drives it: {@link #setTime}, any number of inputs, {@link #finishTurn}, and again. An input is a
 * call to this class, to a publisher or subscriber that it made, or to a {@link Network.Receiver}. Futures complete and
 * listeners are called on that thread.
 */
public final class ClientEngine {
    /** What {@link #finishTurn} returns when only an input can give the client work. */
    public static final long NEVER = Long.MAX_VALUE;

    public ClientEngine(Identity identity, ClientOptions options, Network network, RandomGenerator random) {}

    /** The monotonic time drives timers. The wall clock only numbers a publisher's session. */
    public void setTime(long monotonicMicros, long wallMillis) {}

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        return NEVER;
    }

    public PublisherEngine newPublisher(PublisherOptions options) {
        throw new UnsupportedOperationException();
    }

    public SubscriberEngine newSubscriber(MessageHandler handler) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Topic> topic(String name) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<TopicList> listTopics() {
        throw new UnsupportedOperationException();
    }

    public void disconnect() {}

    public void reconnect() {}

    public void close() {}
}
