package org.tallystick.gateway.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Failure;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.roster.Names;

/** Creates and describes topics, and proposes to delete them, under the exchange's own rules. */
public final class TopicAdmin {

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
                "No app can delete records or change a topic by itself. Ask your member to propose it with `tally propose`; a quorum of members must approve whatever could destroy or expose data.");
    }

    static ApiException noAssignments() {
        return new InvalidReplicaAssignmentException(
                "Every member holds every partition, so replicas cannot be assigned.");
    }

    /** The answer is an error even if a proposal is opened, because a client would take success to mean that the topic is gone. */
    public static CompletableFuture<DeleteTopicsResponseData> proposeDeletion(
            GatewayApp app, DeleteTopicsRequest request) {
        return Futures.forEach(
                        request.topicNames().stream().distinct().toList(),
                        name -> app.topic(name)
                                .thenCompose(_ -> app.client().governance().requestDeletion(name))
                                .handle((proposal, error) ->
                                        error == null ? awaitsVotes(name, proposal) : notProposed(error))
                                .thenApply(answer -> new DeletableTopicResult()
                                        .setName(name)
                                        .setErrorCode(KafkaErrors.codeOf(answer))
                                        .setErrorMessage(answer.getMessage())))
                .thenApply(results ->
                        new DeleteTopicsResponseData().setResponses(new DeletableTopicResultCollection(results)));
    }

    private static ApiException awaitsVotes(String topic, Decision proposal) {
        return new PolicyViolationException("Proposal " + proposal.number() + " to delete " + topic
                + " is open. The topic stays until a quorum of members, yours among them, has run `tally proposal approve "
                + proposal.number() + "`.");
    }

    private static ApiException notProposed(Throwable error) {
        return KafkaErrors.is(Failure.NO_EFFECT, error)
                ? new PolicyViolationException(KafkaErrors.causeOf(error).getMessage())
                : KafkaErrors.asKafkas(error);
    }

    public static CompletableFuture<CreateTopicsResponseData> create(
            GatewayApp app, String user, String clientId, CreateTopicsRequest request) {
        CompletableFuture<Verdicts> dryRun = request.data().validateOnly() ? dryRun(app, user, request) : null;
        return Futures.forEach(
                        request.data().topics(),
                        asked -> Futures.attempt(() -> {
                                    TopicSafeguards.requireNoCopiedLimit(asked, clientId, app);
                                    return create(app, user, asked, dryRun);
                                })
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
            GatewayApp app, String user, CreatableTopic asked, @Nullable CompletableFuture<Verdicts> dryRun) {
        CreateTopic command = commandOf(asked, app.policy(), user);
        var result = new CreatableTopicResult()
                .setNumPartitions(command.partitionCount())
                .setReplicationFactor((short) app.client().roster().generation().size())
                .setErrorMessage(null);
        CompletableFuture<Boolean> existed = TopicSafeguards.applyTo(command, asked, app)
                .thenCompose(safe -> dryRun != null
                        ? dryRun.thenApply(verdicts -> verdicts.exists(command.name()))
                        : app.client().createTopic(safe).thenApply(creation -> {
                            result.setTopicId(ClusterMetadata.idOf(creation.topic(), false));
                            return creation.alreadyExisted();
                        }));
        return existed.exceptionallyCompose(error -> KafkaErrors.is(Failure.TOPIC_DIFFERS, error)
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(withItsReason(error, command)))
                .thenCompose(
                        isTaken -> isTaken ? refuseAsTaken(app, asked) : CompletableFuture.completedFuture(result));
    }

    /** Connect passes over a refusal for want of rights in silence, and then waits for the topic. */
    private static Throwable withItsReason(Throwable error, CreateTopic command) {
        return KafkaErrors.is(Failure.NO_KEY, error)
                ? new PolicyViolationException("The topic '" + command.name() + "' is to be encrypted. "
                        + KafkaErrors.causeOf(error).getMessage())
                : error;
    }

    /** Frameworks take "it exists" for success, so a topic that the app cannot use, or that would show its secrets, gets the error that says why. */
    private static CompletableFuture<CreatableTopicResult> refuseAsTaken(GatewayApp app, CreatableTopic asked) {
        return app.usableTopic(asked.name()).thenApply(topic -> {
            String terms = "It belongs to " + topic.owner() + ", and has " + topic.terms() + ".";
            if (new TopicSettings(asked.configs(), app.policy().timestampLead()).askForEncryption()
                    && !app.keepsSecrets(topic)) {
                throw new PolicyViolationException("The name '" + topic.name()
                        + "' is that of a topic which would not keep this app's records secret. " + terms
                        + " Choose another name.");
            }
            throw new TopicExistsException("Topic '" + topic.name() + "' already exists. " + terms);
        });
    }

    /** Applies the members' own rules, to all of the request's topics together. */
    private static CompletableFuture<Verdicts> dryRun(GatewayApp app, String user, CreateTopicsRequest request) {
        var commands = new ArrayList<CreateTopic>();
        for (CreatableTopic asked : request.data().topics()) {
            try {
                commands.add(commandOf(asked, app.policy(), user));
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
    static CreateTopic commandOf(CreatableTopic asked, TopicPolicy policy, String user) {
        if (!asked.assignments().isEmpty()) {
            throw noAssignments();
        }
        if (ReceiptTopics.isReceiptsTopic(asked.name())) {
            throw new InvalidTopicException("The gateway keeps names that begin so for receipts.");
        }
        int partitions = asked.numPartitions() == CreateTopicsRequest.NO_NUM_PARTITIONS
                ? policy.usualPartitions()
                : asked.numPartitions();
        if (!Names.isValid(asked.name())) {
            throw GatewayApp.invalidName();
        }
        if (partitions < 1 || partitions > CreateTopic.MAX_PARTITIONS) {
            throw Errors.INVALID_PARTITIONS.exception("A topic has 1 to 10,000 partitions.");
        }
        return new TopicSettings(asked.configs(), policy.timestampLead())
                .commandFor(
                        asked.name(),
                        partitions,
                        policy.publishersFor(user),
                        policy.readersFor(user),
                        policy.encrypts());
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
        return switch (ConfigResource.Type.forId(asked.resourceType())) {
            case TOPIC ->
                app.usableTopic(asked.resourceName())
                        .thenApply(topic -> shown(TopicSettings.of(topic), asked, ConfigSource.TOPIC_CONFIG));
            case BROKER ->
                CompletableFuture.completedFuture(
                        shown(TopicSettings.defaultsUnder(app.policy()), asked, ConfigSource.STATIC_BROKER_CONFIG));
            default -> CompletableFuture.completedFuture(new DescribeConfigsResult());
        };
    }

    private static DescribeConfigsResult shown(
            Map<String, String> settings, DescribeConfigsResource asked, ConfigSource source) {
        List<String> wanted = asked.configurationKeys();
        return new DescribeConfigsResult()
                .setConfigs(settings.entrySet().stream()
                        .filter(setting -> wanted == null || wanted.isEmpty() || wanted.contains(setting.getKey()))
                        .map(setting -> new DescribeConfigsResourceResult()
                                .setName(setting.getKey())
                                .setValue(setting.getValue())
                                .setReadOnly(true)
                                .setConfigSource(source.id()))
                        .toList());
    }
}
