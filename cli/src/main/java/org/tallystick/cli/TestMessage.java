package org.tallystick.cli;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

/** An ordinary publish, under the app's own rights and its member's own shares, that shows whether a group certifies. */
final class TestMessage {
    private static final Retention RETENTION = new Retention(Duration.ofHours(1).toMillis(), Retention.UNLIMITED);

    /** An app's runs in one such period share a publisher ID, so that no loop can use up its budget of them. */
    private static final long ID_PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();

    private TestMessage() {}

    /** Returns the topic's name once the group has acknowledged the message. The first use creates the topic. */
    static String publish(TallyClient client, String member, int group, Duration timeout) {
        // An added group takes a new topic, so that each group has the partition with its place in the list.
        int groups = client.roster().groups().size();
        String name = member + ".status-" + groups;
        try {
            long expiry = (TimeConverter.nowMillis(client, group) / ID_PERIOD_MILLIS + 2) * ID_PERIOD_MILLIS;
            PublisherOptions options = PublisherOptions.DEFAULT.withId(0, expiry);
            Topic topic = foundOrCreated(client, name, AppSet.of(member), groups);
            name = topic.name();
            if (!topic.groups().contains(group)) {
                throw notAcknowledged(group, name + " has no partition there.");
            }
            send(client, options, name, topic.groups().indexOf(group), timeout);
        } catch (CompletionException e) {
            throw notAcknowledged(group, String.valueOf(Tally.unwrap(e).getMessage()));
        }
        return name;
    }

    /** Only a receipt shows that the group certifies. The run that has fenced this one may be over, and dated by wrong clocks. */
    private static void send(
            TallyClient client, PublisherOptions options, String topic, int partition, Duration timeout) {
        long beganAtNanos = System.nanoTime();
        for (Duration left = timeout; ; ) {
            // With the same bytes as an earlier run's, it could be answered with that run's receipt.
            byte[] value = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
            Publisher publisher = client.newPublisher(options.withDeliveryTimeout(left));
            try {
                publisher
                        .send(OutgoingMessage.of(topic, value).withPartition(partition))
                        .join();
                return;
            } catch (CompletionException e) {
                left = timeout.minusNanos(System.nanoTime() - beganAtNanos);
                if (!is(Failure.FENCED, e) || left.toMillis() <= 0) {
                    throw e;
                }
            } finally {
                publisher.abort();
            }
        }
    }

    private static Topic foundOrCreated(TallyClient client, String name, AppSet own, int groups) {
        Optional<Topic> usual = found(client, name);
        if (usual.isPresent()) {
            return usual.get();
        }
        String usable = client.governance()
                .read(catalog -> firstNotDeleted(catalog, name))
                .join()
                .value();
        var creation = new CreateTopic(usable, groups, RETENTION, false, groups, new Access(own, own));
        return found(client, usable)
                .orElseGet(() -> client.createTopic(creation).join().topic());
    }

    private static Optional<Topic> found(TallyClient client, String name) {
        return client.topic(name)
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> is(Failure.NO_SUCH_TOPIC, error)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error))
                .join();
    }

    /** The name of a deleted topic can never be used again. */
    private static String firstNotDeleted(Catalog catalog, String usual) {
        String name = usual;
        for (int next = 2; catalog.everCreated(name).filter(Topic::isDeleted).isPresent(); next++) {
            name = usual + "-" + next;
        }
        return name;
    }

    private static boolean is(Failure failure, Throwable error) {
        return Tally.unwrap(error) instanceof ClientException known && known.failure() == failure;
    }

    private static CommandException notAcknowledged(int group, String why) {
        return new CommandException("A test message for group " + group
                + " was not acknowledged, so nothing shows that publishing works. " + why);
    }
}
