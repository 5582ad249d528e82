package org.tallystick.client.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.GovernanceReader.Assurance;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;

/** Finds, lists and creates topics. */
final class Topics {
    private final Context context;
    private final Routes routes;
    private final GovernanceReader governance;
    private final Map<String, Topic> used = new HashMap<>(2);
    private @Nullable PublisherEngine commands;

    Topics(Context context, Routes routes) {
        this.context = context;
        this.routes = routes;
        this.governance = new GovernanceReader(context, routes.main(0));
    }

    @Nullable
    Topic known(String name) {
        return used.get(name);
    }

    /** Calls back at the end of a turn, never from within this call. */
    void find(String name, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        Topic known = used.get(name);
        if (known != null) {
            context.agenda.later(() -> found.accept(known));
            return;
        }
        governance.await(
                catalog -> catalog.topic(name).isPresent(),
                Assurance.QUORUM,
                deadlineMicros,
                (catalog, isConfirmed) ->
                        catalog.topic(name).map(this::use).ifPresentOrElse(found, () -> failed.accept(missing(name))),
                failed);
    }

    private Topic use(Topic topic) {
        used.put(topic.name(), topic);
        return topic;
    }

    private ClientException missing(String name) {
        String who = context.options.homeOnly() ? context.roster.memberName(context.home) : "a quorum of members";
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "There is no topic '" + name + "', according to " + who + ". Check the name, or create it first.");
    }

    static ClientException noSuchPartition(Topic topic, int partition) {
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "Topic '" + topic.name() + "' has no partition " + partition + ". Its partitions are 0 to "
                        + (topic.partitionCount() - 1) + ".");
    }

    CompletableFuture<TopicList> list() {
        var result = new CompletableFuture<TopicList>();
        governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                context.requestDeadline(),
                (catalog, isConfirmed) -> result.complete(new TopicList(catalog.topics(), !isConfirmed)),
                result::completeExceptionally);
        return result;
    }

    /** Looks first, because a pointless command would stay in the log for every client to replay. */
    CompletableFuture<TopicCreation> create(CreateTopic command) {
        var result = new CompletableFuture<TopicCreation>();
        governance.await(
                catalog -> catalog.topic(command.name()).isPresent(),
                Assurance.ONE_MEMBER,
                context.requestDeadline(),
                (catalog, isConfirmed) -> catalog.topic(command.name())
                        .ifPresentOrElse(
                                topic -> result.complete(new TopicCreation(use(topic), true)),
                                () -> publish(command, result)),
                result::completeExceptionally);
        return result;
    }

    private void publish(CreateTopic command, CompletableFuture<TopicCreation> result) {
        if (commands == null) {
            // An instance of its own, so that two processes of one app can create topics without fencing each other.
            PublisherOptions options = PublisherOptions.DEFAULT
                    .withInstance(context.random.nextInt(1 << 30, Integer.MAX_VALUE))
                    .withDeliveryTimeout(context.options.requestTimeout());
            commands = new PublisherEngine(context, routes, this, options, bytes -> {});
        }
        commands.sendCommand(command).whenComplete((receipt, error) -> {
            if (error == null) {
                readOutcome(command, receipt.proof().batch().header().height(), result);
            } else {
                result.completeExceptionally(error);
            }
        });
    }

    private void readOutcome(CreateTopic command, long height, CompletableFuture<TopicCreation> result) {
        governance.expect(height);
        governance.await(
                catalog -> catalog.head().height() >= height,
                Assurance.QUORUM,
                context.requestDeadline(),
                (catalog, isConfirmed) -> {
                    Topic topic = catalog.topic(command.name()).orElse(null);
                    if (topic == null) {
                        result.completeExceptionally(new ClientException(
                                Failure.TOPIC_LIMIT,
                                "Topic '" + command.name() + "' was not created: no group has room for "
                                        + command.partitionCount() + " more partitions. Ask for fewer."));
                    } else {
                        boolean isOurs = topic.createdAtHeight() == height
                                && topic.partitionCount() == command.partitionCount()
                                && topic.retention().equals(command.retention());
                        result.complete(new TopicCreation(use(topic), !isOurs));
                    }
                },
                result::completeExceptionally);
    }

    void close() {
        if (commands != null) {
            commands.close();
        }
        governance.failAll(Context.closed());
    }
}
