package org.tallystick.gateway.wire;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Names;

/** One credential's access to the exchange, shared by all connections that log in as it. */
public record App(TallyClient client, String member, String name) {

    /** Fails with Kafka's error if there is no such topic. */
    public CompletableFuture<Topic> topic(@Nullable String topic) {
        if (topic == null || !Names.isValid(topic)) {
            return CompletableFuture.failedFuture(new InvalidTopicException(
                    "A topic's name is 1 to 249 letters, digits, dots, dashes and underscores."));
        }
        return client.topic(topic).thenApply(found -> {
            if (found.isDeleted()) {
                throw new UnknownTopicOrPartitionException("The members have deleted " + topic + ".");
            }
            return found;
        });
    }

    /** Fails with Kafka's error unless the partition exists and the governance log lets this app use it so. */
    public CompletableFuture<TopicPartition> partition(@Nullable String topic, int index, Right right) {
        return topic(topic).thenApply(found -> {
            if (index < 0 || index >= found.partitionCount()) {
                throw new UnknownTopicOrPartitionException(topic + " has no partition " + index + ".");
            }
            if (!found.access().of(right).includes(member, name)) {
                throw new TopicAuthorizationException("App " + member + "/" + name + " may not "
                        + right.name().toLowerCase(Locale.ROOT) + " in " + topic
                        + ". A member can propose to let it, and a quorum of them must approve.");
            }
            return new TopicPartition(found.name(), index);
        });
    }
}
