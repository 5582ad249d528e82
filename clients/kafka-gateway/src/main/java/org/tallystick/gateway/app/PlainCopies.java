package org.tallystick.gateway.app;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/**
 * Keeps Kafka's apps from copying encrypted records into plain topics, which every member stores. A framework's own topic is
 * plain if it was made before its app could read an encrypted one.
 */
public final class PlainCopies {
    private static final Logger LOG = LoggerFactory.getLogger(PlainCopies.class);

    private static final String ENDING =
            "-(changelog|repartition|(?i:subscription-(registration|response)(-\\d+)?-topic))";
    private static final Pattern OF_ANY_JOB = Pattern.compile(".*" + ENDING);

    /** What follows a job's name in those of its topics. With further hyphens, one could belong to a job with a longer name. */
    private static final Pattern OF_STREAMS = Pattern.compile("-([^-]+|K(STREAM|TABLE)-.*)" + ENDING);

    /** The IDs of one Streams process's clients have the same beginning. */
    private static final Pattern STREAMS_CLIENT =
            Pattern.compile("(.+)-(StreamThread-.*|StateUpdater-.*|global-consumer)");

    private static final Pattern OF_SPRING = Pattern.compile("(.+)(-dlt|\\.DLT|-retry(-\\d+)?)");
    private static final String CONNECTS_DEAD_LETTERS = "connector-dlq-producer-";

    /** The headers in which a dead letter names the topic that it comes from. */
    private static final Set<String> ORIGINS = Set.of(
            "kafka_dlt-original-topic", "kafka_original-topic", "__connect.errors.topic", "__streams.errors.topic");

    private PlainCopies() {}

    /** Whether a Streams job with such a topic is about to read an encrypted one. Its group has its name, and first asks for its offsets. */
    public static boolean wouldBeMadeBy(OffsetFetchRequest request, String clientId, GatewayApp app) {
        return clientId.contains("-StreamThread-")
                && app.topics().hasSeenTheList()
                && request.groups().stream().anyMatch(job -> wouldCopy(job, app));
    }

    private static boolean wouldCopy(OffsetFetchRequestGroup job, GatewayApp app) {
        if (job.topics() == null || job.topics().stream().noneMatch(source -> isSecret(source.name(), app))) {
            return false;
        }
        List<Topic> copies = app.topics()
                .lastSeen(topic -> isExposed(topic, app)
                        && app.lists(topic)
                        && topic.name().startsWith(job.groupId())
                        && OF_STREAMS
                                .matcher(topic.name().substring(job.groupId().length()))
                                .matches());
        // Kafka's answer has no room for the reason.
        copies.forEach(topic -> LOG.warn("The job {} is refused. {}", job.groupId(), reasonAgainst(topic)));
        return !copies.isEmpty();
    }

    /** The Streams process of this client, if the answer holds records of an encrypted topic. */
    public static Optional<String> processGivenSecretsBy(FetchResponseData answer, String clientId, GatewayApp app) {
        return processOf(clientId, app)
                .filter(_ -> answer.responses().stream()
                        .filter(topic ->
                                topic.partitions().stream().anyMatch(part -> FetchResponse.recordsSize(part) > 0))
                        .anyMatch(topic -> isSecret(topic.topic(), app)));
    }

    /** The Streams process of this client, if the topic is a job's own, and plain. */
    public static Optional<String> processThatExposesItsStateIn(Topic topic, String clientId, GatewayApp app) {
        return processOf(clientId, app)
                .filter(_ -> isExposed(topic, app)
                        && OF_ANY_JOB.matcher(topic.name()).matches());
    }

    private static Optional<String> processOf(String clientId, GatewayApp app) {
        Matcher client = STREAMS_CLIENT.matcher(clientId);
        return app.hasItsMembersSecret() && client.matches() ? Optional.of(client.group(1)) : Optional.empty();
    }

    /**
     * The mark with which a gateway has served a record decides, whoever copies it. Only a copy that has lost its mark is judged by what
     * frameworks are known to call their dead letters, since a record may bear the headers of earlier failures, or a rival's.
     *
     * @param sources one for each record
     * @throws PolicyViolationException if the topic is plain, and one of them may be a copy of an encrypted record
     */
    public static void requireNoneIn(
            List<Content> records, List<CopySource> sources, Topic topic, String clientId, GatewayApp app) {
        if (!isExposed(topic, app)) {
            return;
        }
        Matcher derived = OF_SPRING.matcher(topic.name());
        boolean isDerivedFromASecret = derived.matches() && isSecret(derived.group(1), app);
        boolean isOfConnect = clientId.startsWith(CONNECTS_DEAD_LETTERS);
        for (int i = 0; i < records.size(); i++) {
            List<String> origins = originsOf(records.get(i));
            boolean isSecret = switch (sources.get(i)) {
                case PLAIN_TOPIC -> false;
                case ENCRYPTED_TOPIC -> true;
                case SOME_TOPIC -> isDerivedFromASecret || isAnySecret(origins, app);
                case UNKNOWN ->
                    isDerivedFromASecret
                            || isAnySecret(origins, app)
                            || (isOfConnect && origins.isEmpty() && mayReadSecrets(app));
            };
            if (isSecret) {
                throw refusalOf(topic);
            }
        }
    }

    private static List<String> originsOf(Content record) {
        return record.headers().isEmpty()
                ? List.of()
                : record.headers().stream()
                        .filter(header -> ORIGINS.contains(header.name()))
                        .map(header -> Utils.utf8(Objects.requireNonNullElse(header.value(), new byte[0])))
                        .toList();
    }

    private static boolean isAnySecret(List<String> names, GatewayApp app) {
        return !names.isEmpty() && names.stream().anyMatch(name -> isSecret(name, app));
    }

    private static boolean isSecret(String name, GatewayApp app) {
        Topic topic = app.topics().lastSeen(name);
        if (topic == null) {
            requireTheListOfTopics(app);
        }
        return topic != null && app.readsSecretsIn(topic);
    }

    private static boolean mayReadSecrets(GatewayApp app) {
        requireTheListOfTopics(app);
        return !app.topics().lastSeen(app::readsSecretsIn).isEmpty();
    }

    /** A gateway that has just started would otherwise take every topic for plain. */
    private static void requireTheListOfTopics(GatewayApp app) {
        if (app.hasItsMembersSecret() && !app.topics().hasSeenTheList()) {
            throw KafkaErrors.timedOut();
        }
    }

    private static boolean isExposed(Topic topic, GatewayApp app) {
        return app.policy().keepsSecretsFrom(topic) && app.allows(topic, Right.PUBLISH);
    }

    public static PolicyViolationException refusalOf(Topic topic) {
        return new PolicyViolationException(reasonAgainst(topic));
    }

    private static String reasonAgainst(Topic topic) {
        return "Records of an encrypted topic would be copied into '" + topic.name()
                + "', which is plain and lies with every member. Use a new, encrypted topic in its place, or start the gateway with --plain-topics "
                + topic.name() + ".";
    }
}
