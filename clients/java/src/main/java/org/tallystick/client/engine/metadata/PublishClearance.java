package org.tallystick.client.engine.metadata;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.ledger.governance.TopicLayout;

/** What a client must know of a topic before it gives a message a partition there, and seals it or leaves it plain. */
public final class PublishClearance {

    private final TopicDirectory topics;

    PublishClearance(TopicDirectory topics) {

        this.topics = topics;
    }

    /** @param goesByKey whether the count of partitions decides where the message goes */
    public boolean isGiven(TopicLayout topic, boolean goesByKey) {
        return (!topic.isEncrypted() || topics.keysOf(topic).lease.maySeal())
                && (!goesByKey || topics.growth.isUpToDate(topic));
    }

    /** Calls back once it {@link #isGiven}, however long that takes. */
    public void await(
            String name, BooleanSupplier goesByKey, Consumer<TopicLayout> given, Consumer<ClientException> failed) {
        Runnable again = () -> await(name, goesByKey, given, failed);
        topics.find(
                name,
                Scheduler.NEVER,
                topic -> {
                    KeyWatch watch = topic.isEncrypted() ? topics.keysOf(topic) : null;
                    if (watch != null && !watch.lease.maySeal()) {
                        watch.lease.await(
                                () -> {
                                    if (watch.isLost()) {
                                        topics.onLost(topic.firstPartition());
                                    }
                                    again.run();
                                },
                                failed);
                    } else if (!topics.growth.isUpToDate(topic) && goesByKey.getAsBoolean()) {
                        topics.growth.catchUp(topic, again, failed);
                    } else {
                        given.accept(topic);
                    }
                },
                failed);
    }
}
