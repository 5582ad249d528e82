package org.tallystick.gateway.wire;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** The requests that the gateway takes. A client that needs another learns so from ApiVersions, and fails at once. */
public final class Apis {
    /** The newest version of each. Later ones name topics by ID, or belong to protocols that the gateway does not speak. */
    private static final Map<ApiKeys, Integer> NEWEST = new EnumMap<>(Map.ofEntries(
            Map.entry(ApiKeys.PRODUCE, 12),
            Map.entry(ApiKeys.FETCH, 12),
            Map.entry(ApiKeys.LIST_OFFSETS, 8),
            Map.entry(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 4),
            Map.entry(ApiKeys.METADATA, 12),
            Map.entry(ApiKeys.OFFSET_COMMIT, 8),
            Map.entry(ApiKeys.OFFSET_FETCH, 8),
            Map.entry(ApiKeys.FIND_COORDINATOR, 4),
            Map.entry(ApiKeys.JOIN_GROUP, 9),
            Map.entry(ApiKeys.HEARTBEAT, 4),
            Map.entry(ApiKeys.LEAVE_GROUP, 5),
            Map.entry(ApiKeys.SYNC_GROUP, 5),
            Map.entry(ApiKeys.DESCRIBE_GROUPS, 5),
            Map.entry(ApiKeys.LIST_GROUPS, 5),
            Map.entry(ApiKeys.DELETE_GROUPS, 2),
            Map.entry(ApiKeys.SASL_HANDSHAKE, 1),
            Map.entry(ApiKeys.SASL_AUTHENTICATE, 2),
            Map.entry(ApiKeys.API_VERSIONS, 5),
            Map.entry(ApiKeys.CREATE_TOPICS, 7),
            Map.entry(ApiKeys.DELETE_TOPICS, 5),
            Map.entry(ApiKeys.CREATE_PARTITIONS, 3),
            Map.entry(ApiKeys.INIT_PRODUCER_ID, 4),
            Map.entry(ApiKeys.DESCRIBE_CONFIGS, 4),
            Map.entry(ApiKeys.DESCRIBE_CLUSTER, 1),
            // Taken only to say why they are refused.
            Map.entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1),
            Map.entry(ApiKeys.DESCRIBE_ACLS, 3),
            Map.entry(ApiKeys.DELETE_RECORDS, 2),
            Map.entry(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 1)));

    private Apis() {}

    public static Set<ApiKeys> all() {
        return Collections.unmodifiableSet(NEWEST.keySet());
    }

    public static boolean takes(ApiKeys api, int version) {
        return version >= api.oldestVersion() && version <= NEWEST.getOrDefault(api, -1);
    }

    static ApiVersionsResponseData versions() {
        var answer = new ApiVersionsResponseData();
        NEWEST.keySet().forEach(api -> answer.apiKeys().add(rangeOf(api)));
        return answer;
    }

    /** P8: it lists only the handshake, as Kafka's does. Given the whole list, franz-go would not ask again, and so never give its name. */
    static ApiVersionsResponseData unsupportedHandshake() {
        var answer = new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        answer.apiKeys().add(rangeOf(ApiKeys.API_VERSIONS));
        return answer;
    }

    /** Older librdkafka compresses only if Produce starts at 0, so Kafka's own brokers claim that too. */
    private static ApiVersion rangeOf(ApiKeys api) {
        return new ApiVersion()
                .setApiKey(api.id)
                .setMinVersion(api == ApiKeys.PRODUCE ? 0 : api.oldestVersion())
                .setMaxVersion(Objects.requireNonNull(NEWEST.get(api)).shortValue());
    }
}
