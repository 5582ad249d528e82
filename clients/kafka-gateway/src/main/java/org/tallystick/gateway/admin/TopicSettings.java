package org.tallystick.gateway.admin;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

/** Turns Kafka's topic settings into a topic's terms, and back. A setting that would change what is kept or read is honoured or refused. */
final class TopicSettings {
    private static final String PUBLISHERS = "tallystick.publishers";
    private static final String READERS = "tallystick.readers";
    private static final String ENCRYPTED = "tallystick.encrypted";
    private static final String LEAST_AGE = "tallystick.least.age.ms";

    private static final String DELETE = TopicConfig.CLEANUP_POLICY_DELETE;
    private static final String COMPACT = TopicConfig.CLEANUP_POLICY_COMPACT;
    private static final String CREATE_TIME = "CreateTime";

    // Kafka's defaults for the largest batch, old and new, lie between these.
    private static final long LEAST_USUAL_MESSAGE_BYTES = 1_000_000;
    private static final long MOST_USUAL_MESSAGE_BYTES = 1_048_588;

    /** These tune Kafka's files and replicas, or hold off a compaction that never comes here. No app can tell that they do nothing. */
    private static final Set<String> OF_KAFKAS_STORAGE = Set.of(
            "compression.gzip.level",
            "compression.lz4.level",
            "compression.type",
            "compression.zstd.level",
            "delete.retention.ms",
            "file.delete.delay.ms",
            "flush.messages",
            "flush.ms",
            "follower.replication.throttled.replicas",
            "index.interval.bytes",
            "leader.replication.throttled.replicas",
            "local.retention.bytes",
            "local.retention.ms",
            "message.downconversion.enable",
            "message.format.version",
            "min.cleanable.dirty.ratio",
            "min.compaction.lag.ms",
            "min.insync.replicas",
            "preallocate",
            "remote.copy.lag.bytes",
            "remote.copy.lag.ms",
            "remote.log.copy.disable",
            "remote.log.delete.on.disable",
            "remote.storage.enable",
            "segment.bytes",
            "segment.index.bytes",
            "segment.jitter.ms",
            "segment.ms",
            "unclean.leader.election.enable");

    private final Map<String, String> values = new HashMap<>();

    private final TimestampLead lead;

    TopicSettings(Iterable<CreatableTopicConfig> asked, TimestampLead lead) {
        this.lead = lead;
        for (CreatableTopicConfig setting : asked) {
            require(setting.value() != null, setting.name() + " has no value.");
            values.put(setting.name(), setting.value().strip());
            requireHonoured(setting.name(), setting.value().strip());
        }
    }

    private void requireHonoured(String name, String value) {
        switch (name) {
            case TopicConfig.CLEANUP_POLICY_CONFIG,
                    TopicConfig.RETENTION_MS_CONFIG,
                    TopicConfig.RETENTION_BYTES_CONFIG,
                    LEAST_AGE,
                    PUBLISHERS,
                    READERS -> {}
            case ENCRYPTED -> require(value.equals("true") || value.equals("false"), name + " must be true or false.");
            case TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG ->
                require(
                        value.equals(CREATE_TIME),
                        name
                                + " can only be CreateTime. The certified time is in each record's header tallystick.time.");
            case TopicConfig.MAX_MESSAGE_BYTES_CONFIG -> {
                long bytes = limit(name, 0);
                require(
                        bytes >= LEAST_USUAL_MESSAGE_BYTES && bytes <= MOST_USUAL_MESSAGE_BYTES,
                        name + " cannot be changed: in every topic a value may have " + Content.MAX_VALUE_BYTES
                                + " bytes.");
            }
            case TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG ->
                require(
                        limit(name, 0) == Retention.UNLIMITED,
                        name
                                + " cannot be honoured, because nothing is taken out of the middle of a certified log. Leave it out.");
            case TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG -> requireNoLimitOnAge(name);
            case TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG -> requireGatewaysLead(name);
            case "message.timestamp.difference.max.ms" -> {
                requireNoLimitOnAge(name);
                requireGatewaysLead(name);
            }
            default -> require(OF_KAFKAS_STORAGE.contains(name), "Unknown or unsupported topic setting: " + name + ".");
        }
    }

    private void requireNoLimitOnAge(String name) {
        require(
                limit(name, 0) == Retention.UNLIMITED,
                name + " cannot be honoured, because no record is refused as too old. Leave it out.");
    }

    private void requireGatewaysLead(String name) {
        require(
                limit(name, 0) == lead.millis(),
                name + " cannot differ from the gateway's --timestamp-lead, which holds for all topics. Leave it out.");
    }

    /** The two lists count where the settings name none. */
    CreateTopic commandFor(
            String topic, int partitions, @Nullable AppSet publishers, @Nullable AppSet readers, boolean mustEncrypt) {
        require(
                !(mustEncrypt && "false".equals(values.get(ENCRYPTED))),
                "This gateway encrypts every new topic. Leave out " + ENCRYPTED + ".");
        List<String> policy = Arrays.stream(values.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, DELETE)
                        .split(",", -1))
                .map(String::strip)
                .filter(word -> !word.isEmpty())
                .toList();
        require(List.of(DELETE, COMPACT).containsAll(policy), "cleanup.policy may name delete and compact.");
        // As in Kafka, the limits count only under 'delete'.
        Retention limits = retention();
        return new CreateTopic(
                topic,
                partitions,
                policy.contains(DELETE) ? limits : Retention.FOREVER,
                false,
                1,
                apps(PUBLISHERS, publishers),
                apps(READERS, readers),
                policy.contains(COMPACT),
                mustEncrypt || askForEncryption());
    }

    boolean limitBytes() {
        return limit(TopicConfig.RETENTION_BYTES_CONFIG, Retention.UNLIMITED) < Retention.UNLIMITED;
    }

    boolean sayWhoMayUseIt() {
        return values.containsKey(PUBLISHERS) || values.containsKey(READERS);
    }

    boolean sayWhetherToEncrypt() {
        return values.containsKey(ENCRYPTED);
    }

    boolean askForEncryption() {
        return "true".equals(values.get(ENCRYPTED));
    }

    /** Kafka too keeps more than a tiny limit asks for, so one is raised to the least that a topic can have. */
    private Retention retention() {
        try {
            return new Retention(
                    Math.max(
                            Retention.SHORTEST.millis(),
                            limit(TopicConfig.RETENTION_MS_CONFIG, Retention.DEFAULT.millis())),
                    Math.max(
                            Retention.SHORTEST.bytes(),
                            limit(TopicConfig.RETENTION_BYTES_CONFIG, Retention.DEFAULT.bytes())),
                    limit(LEAST_AGE, 0));
        } catch (MalformedException e) {
            throw new InvalidConfigurationException(LEAST_AGE + " is wrong: " + e.getMessage() + ".", e);
        }
    }

    private long limit(String name, long otherwise) {
        try {
            long value = values.containsKey(name) ? Long.parseLong(values.get(name)) : otherwise;
            return value < 0 ? Retention.UNLIMITED : Math.min(value, Retention.UNLIMITED);
        } catch (NumberFormatException e) {
            throw new InvalidConfigurationException(name + " must be a whole number.", e);
        }
    }

    private @Nullable AppSet apps(String name, @Nullable AppSet otherwise) {
        String value = values.get(name);
        try {
            return value == null ? otherwise : AppSet.parse(value);
        } catch (MalformedException e) {
            throw new InvalidConfigurationException(name + " is wrong: " + e.getMessage() + ".", e);
        }
    }

    private static void require(boolean isRight, String otherwise) {
        if (!isRight) {
            throw new InvalidConfigurationException(otherwise);
        }
    }

    /** What DescribeConfigs shows, by name. */
    static Map<String, String> of(Topic topic) {
        Retention retention = topic.retention();
        String compacted = retention.equals(Retention.FOREVER) ? COMPACT : COMPACT + "," + DELETE;
        var shown = new TreeMap<String, String>();
        shown.put(TopicConfig.CLEANUP_POLICY_CONFIG, topic.isCompacted() ? compacted : DELETE);
        shown.put(TopicConfig.RETENTION_MS_CONFIG, limitText(retention.millis()));
        shown.put(TopicConfig.RETENTION_BYTES_CONFIG, limitText(retention.bytes()));
        shown.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(Content.MAX_VALUE_BYTES));
        shown.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, CREATE_TIME);
        shown.put(ENCRYPTED, Boolean.toString(topic.isEncrypted()));
        shown.put(LEAST_AGE, limitText(retention.leastMillis()));
        shown.put(PUBLISHERS, String.join(",", topic.access().publishers().entries()));
        shown.put(READERS, String.join(",", topic.access().readers().entries()));
        return shown;
    }

    /** What a new topic gets, under the names of a broker's settings. Frameworks and consoles ask for these. */
    static Map<String, String> defaultsUnder(TopicPolicy policy) {
        return new TreeMap<>(Map.ofEntries(
                Map.entry("auto.create.topics.enable", Boolean.toString(policy.partitionsOnFirstUse() > 0)),
                Map.entry("delete.topic.enable", "false"),
                Map.entry("log.cleanup.policy", DELETE),
                Map.entry(
                        "log.message.timestamp.after.max.ms",
                        Long.toString(policy.timestampLead().millis())),
                Map.entry("log.message.timestamp.type", CREATE_TIME),
                Map.entry("log.retention.bytes", limitText(Retention.DEFAULT.bytes())),
                Map.entry("log.retention.ms", limitText(Retention.DEFAULT.millis())),
                Map.entry("message.max.bytes", Integer.toString(Content.MAX_VALUE_BYTES)),
                Map.entry("num.partitions", Integer.toString(policy.usualPartitions()))));
    }

    private static String limitText(long limit) {
        return Long.toString(limit == Retention.UNLIMITED ? -1 : limit);
    }
}
