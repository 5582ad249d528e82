package org.tallystick.gateway.admin;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrowthRules;

/** Adds partitions to topics, under the exchange's own rules. */
public final class PartitionAdmin {
    private PartitionAdmin() {}

    public static CompletableFuture<CreatePartitionsResponseData> grow(
            GatewayApp app, CreatePartitionsRequest request) {
        return Futures.forEach(
                        request.data().topics(),
                        asked -> app.usableTopic(asked.name())
                                .thenApply(topic -> commandOf(asked, topic))
                                .thenCompose(command ->
                                        request.data().validateOnly() ? dryRun(app, command) : grow(app, command))
                                .handle((_, error) -> resultOf(asked.name(), error)))
                .thenApply(new CreatePartitionsResponseData()::setResults);
    }

    private static GrowTopic commandOf(CreatePartitionsTopic asked, Topic topic) {
        if (asked.assignments() != null && !asked.assignments().isEmpty()) {
            throw TopicAdmin.noAssignments();
        }
        requireMore(topic.partitionCount(), asked.count());
        return new GrowTopic(topic.name(), asked.count());
    }

    private static void requireMore(int present, int asked) {
        if (asked <= present || asked > CreateTopic.MAX_PARTITIONS) {
            throw Errors.INVALID_PARTITIONS.exception(
                    "The topic has " + present + " partitions. That can only rise, up to 10,000.");
        }
    }

    private static CompletableFuture<Void> grow(GatewayApp app, GrowTopic command) {
        return app.client().growTopic(command).thenAccept(growth -> {
            app.topics().learn(growth.topic());
            requireMore(growth.countBefore(), command.partitionCount());
        });
    }

    private static CompletableFuture<Void> dryRun(GatewayApp app, GrowTopic command) {
        return app.client()
                .governance()
                .read(catalog -> Optional.ofNullable(
                        TopicGrowthRules.byApp(command, app.id(), catalog).objection()))
                .thenAccept(objection -> {
                    if (objection.possiblyStale()) {
                        throw Errors.REQUEST_TIMED_OUT.exception(
                                "Too few members answered to tell whether the topic could grow.");
                    }
                    if (objection.value().isPresent()) {
                        throw Errors.POLICY_VIOLATION.exception("Topic '" + command.topic() + "' cannot grow: "
                                + objection.value().get() + ".");
                    }
                });
    }

    private static CreatePartitionsTopicResult resultOf(String topic, @Nullable Throwable error) {
        var result = new CreatePartitionsTopicResult().setName(topic);
        if (error == null) {
            return result;
        }
        ApiException cause = KafkaErrors.asKafkas(error);
        return result.setErrorCode(KafkaErrors.codeOf(cause)).setErrorMessage(cause.getMessage());
    }
}
