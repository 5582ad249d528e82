package org.tallystick.gateway.admin;

import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.log.Retention;

/** Creates and describes topics, under the exchange's own rules. */
public final class TopicAdmin {
    private static final String DELETE = TopicConfig.CLEANUP_POLICY_DELETE;
    private static final byte SET_FOR_TOPIC = DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id();

    /** What a dry run has found, by the topics' names. */
    private record Verdicts(Set<String> existing, Map<String, String> objections, boolean possiblyStale) {
        boolean exists(String topic) {
            if (existing.contains(topic)) {
                return true;
            }
            if (possiblyStale) {
                throw new TimeoutException("Too few members answered to tell whether the topic could be created.");
            }
            if (objections.containsKey(topic)) {
                throw new PolicyViolationException(
                        "Topic '" + topic + "' cannot be created: " + objections.get(topic) + ".");
            }
            return false;
        }
    }

    private TopicAdmin() {}

    public static ApiException needsAProposal() {
        return new PolicyViolationException(
                "No app can delete or change a topic by itself. Ask your member to propose it with `tally proposal`; a quorum of members must approve whatever could destroy or expose data.");
    }

    /** Kafka's own way of refusing this request drops the reason. */
    public static ApiMessage refuse(DeleteTopicsRequest request) {
        var answer = (DeleteTopicsResponseData)
                request.getErrorResponse(needsAProposal()).data();
        answer.responses()
                .forEach(topic -> topic.setErrorMessage(needsAProposal().getMessage()));
        return answer;
    }

    public static CompletableFuture<CreateTopicsResponseData> create(GatewayApp app, CreateTopicsRequest request) {
        CompletableFuture<Verdicts> dryRun = request.data().validateOnly() ? dryRun(app, request) : null;
        return Futures.forEach(
                        request.data().topics(),
                        asked -> Futures.attempt(() -> create(app, commandOf(asked), dryRun))
                                .exceptionally(error -> {
                                    ApiException cause = KafkaErrors.asKafkas(error);
                                    return new CreatableTopicResult()
                                            .setErrorCode(KafkaErrors.codeOf(cause))
                                            .setErrorMessage(cause.getMessage());
                                })
                                .thenApply(result -> result.setName(asked.name())))
                .thenApply(results ->
                        new CreateTopicsResponseData().setTopics(new CreatableTopicResultCollection(results)));
    }

    private static CompletableFuture<CreatableTopicResult> create(
            GatewayApp app, CreateTopic command, @Nullable CompletableFuture<Verdicts> dryRun) {
        var result = new CreatableTopicResult()
                .setNumPartitions(command.partitionCount())
                .setReplicationFactor((short) app.client().roster().members().size())
                .setErrorMessage(null);
        CompletableFuture<Boolean> existed = dryRun != null
                ? dryRun.thenApply(verdicts -> verdicts.exists(command.name()))
                : app.client().createTopic(command).thenApply(creation -> {
                    result.setTopicId(ClusterMetadata.idOf(creation.topic(), false));
                    return creation.alreadyExisted();
                });
        return existed.thenApply(isTaken -> {
            if (isTaken) {
                throw new TopicExistsException("Topic '" + command.name() + "' already exists.");
            }
            return result;
        });
    }

    /** Applies the members' own rules, to all of the request's topics together. */
    private static CompletableFuture<Verdicts> dryRun(GatewayApp app, CreateTopicsRequest request) {
        var commands = new ArrayList<CreateTopic>();
        for (CreatableTopic asked : request.data().topics()) {
            try {
                commands.add(commandOf(asked));
            } catch (ApiException | MalformedException _) {
                // It gets this error as its answer, and takes nothing from the others.
            }
        }
        return app.client()
                .governance()
                .read(catalog -> new Verdicts(
                        commands.stream()
                                .map(CreateTopic::name)
                                .filter(name -> catalog.topic(name).isPresent())
                                .collect(Collectors.toSet()),
                        TopicCreationRules.objectionsTo(commands, app.id(), catalog),
                        false))
                .thenApply(result ->
                        new Verdicts(result.value().existing, result.value().objections, result.possiblyStale()));
    }

    /** Every member holds every partition, so the replication factor is not looked at. */
    private static CreateTopic commandOf(CreatableTopic asked) {
        if (!asked.assignments().isEmpty()) {
            throw new InvalidReplicaAssignmentException(
                    "Every member holds every partition, so replicas cannot be assigned.");
        }
        String policy = setting(asked, TopicConfig.CLEANUP_POLICY_CONFIG).orElse(DELETE);
        if (!policy.equals(DELETE)) {
            throw new InvalidConfigurationException(
                    "Tallystick has no compaction, because nothing may be taken out of the middle of a certified log. Use cleanup.policy=delete.");
        }
        if (ReceiptTopics.isReceiptsTopic(asked.name())) {
            throw new InvalidTopicException("The gateway keeps names that begin so for receipts.");
        }
        var retention = new Retention(
                limit(asked, TopicConfig.RETENTION_MS_CONFIG, Retention.DEFAULT.millis()),
                limit(asked, TopicConfig.RETENTION_BYTES_CONFIG, Retention.DEFAULT.bytes()));
        return new CreateTopic(
                asked.name(),
                asked.numPartitions() == CreateTopicsRequest.NO_NUM_PARTITIONS ? 1 : asked.numPartitions(),
                retention);
    }

    private static Optional<String> setting(CreatableTopic asked, String name) {
        return Optional.ofNullable(asked.configs().find(name)).map(CreatableTopicConfig::value);
    }

    private static long limit(CreatableTopic asked, String name, long otherwise) {
        try {
            long value = setting(asked, name).map(Long::parseLong).orElse(otherwise);
            return value < 0 ? Retention.UNLIMITED : Math.min(value, Retention.UNLIMITED);
        } catch (NumberFormatException e) {
            throw new InvalidConfigurationException(name + " must be a whole number.", e);
        }
    }

    public static CompletableFuture<DescribeConfigsResponseData> settings(
            GatewayApp app, DescribeConfigsRequest request) {
        return Futures.forEach(
                        request.data().resources(),
                        asked -> settings(app, asked)
                                .exceptionally(
                                        error -> new DescribeConfigsResult().setErrorCode(KafkaErrors.codeOf(error)))
                                .thenApply(result -> result.setResourceType(asked.resourceType())
                                        .setResourceName(asked.resourceName())))
                .thenApply(new DescribeConfigsResponseData()::setResults);
    }

    private static CompletableFuture<DescribeConfigsResult> settings(GatewayApp app, DescribeConfigsResource asked) {
        if (asked.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return CompletableFuture.completedFuture(new DescribeConfigsResult());
        }
        return app.topic(asked.resourceName())
                .thenApply(topic -> new DescribeConfigsResult()
                        .setConfigs(Stream.of(
                                        shown(TopicConfig.CLEANUP_POLICY_CONFIG, DELETE),
                                        shown(
                                                TopicConfig.RETENTION_MS_CONFIG,
                                                limitText(topic.retention().millis())),
                                        shown(
                                                TopicConfig.RETENTION_BYTES_CONFIG,
                                                limitText(topic.retention().bytes())),
                                        shown(
                                                TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                                                Integer.toString(Content.MAX_VALUE_BYTES)),
                                        shown(
                                                TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
                                                TimestampType.CREATE_TIME.name))
                                .filter(setting -> asked.configurationKeys() == null
                                        || asked.configurationKeys().isEmpty()
                                        || asked.configurationKeys().contains(setting.name()))
                                .toList()));
    }

    private static String limitText(long limit) {
        return Long.toString(limit == Retention.UNLIMITED ? -1 : limit);
    }

    private static DescribeConfigsResourceResult shown(String name, String value) {
        return new DescribeConfigsResourceResult()
                .setName(name)
                .setValue(value)
                .setReadOnly(true)
                .setConfigSource(SET_FOR_TOPIC);
    }
}
