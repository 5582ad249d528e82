package org.tallystick.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.engine.Identity;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Roster;

/** One app's access to an exchange. Thread-safe. Futures complete on the client's thread, so do not block in them. */
public final class TallyClient implements AutoCloseable {
    /** A client with a thread of its own. To run many, share a {@link ClientRuntime}. */
    public static TallyClient connect(Identity identity, ClientOptions options) {
        throw new UnsupportedOperationException();
    }

    public static TallyClient connect(Path profile, ClientOptions options) throws IOException {
        throw new UnsupportedOperationException();
    }

    public Roster roster() {
        throw new UnsupportedOperationException();
    }

    public Publisher newPublisher(PublisherOptions options) {
        throw new UnsupportedOperationException();
    }

    /** A subscriber to {@link Subscriber#poll}. */
    public Subscriber newSubscriber() {
        throw new UnsupportedOperationException();
    }

    /** A subscriber that needs no thread. */
    public Subscriber newSubscriber(MessageHandler handler) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        throw new UnsupportedOperationException();
    }

    /** Finds a topic, and connects to its group so that the first message need not wait. */
    public CompletableFuture<Topic> topic(String name) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<TopicList> listTopics() {
        throw new UnsupportedOperationException();
    }

    /** Asks every node about itself. */
    public CompletableFuture<List<MemberStatus>> status(boolean withViews) {
        throw new UnsupportedOperationException();
    }

    /** Closes every connection, and keeps all positions and unacknowledged messages until {@link #reconnect}. */
    public void disconnect() {}

    public void reconnect() {}

    /** Does not wait for acknowledgements: close the publishers first. */
    @Override
    public void close() {}
}
