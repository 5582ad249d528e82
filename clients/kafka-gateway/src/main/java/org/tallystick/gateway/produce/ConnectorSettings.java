package org.tallystick.gateway.produce;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.ledger.governance.Topic;

/** Connect and MirrorMaker publish their connectors' settings as they are. Nothing marks a setting as secret, so all are kept out of plain topics. */
final class ConnectorSettings {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final byte[] OPENING = Utils.utf8("{\"properties\":{");

    private ConnectorSettings() {}

    /** @throws PolicyViolationException if one of the records holds settings that must not be logged there */
    static void requireSafe(List<Content> records, Topic topic, TopicPolicy policy) {
        if (!topic.isCompacted()) {
            return;
        }
        for (Content record : records) {
            Map<String, String> settings = settingsIn(record);
            requireAChoiceOfIsolation(settings);
            if (policy.keepsSecretsFrom(topic)
                    && (settings.containsKey("connector.class") || settings.containsKey("task.class"))) {
                throw new PolicyViolationException(
                        "A connector's settings can hold passwords, and every member can read the plain topic '"
                                + topic.name()
                                + "'. Give config.storage.topic a new name that ends in .connect-configs, which is then encrypted if the profile may use encrypted topics."
                                + " If they hold no secret, start the gateway with --plain-topics " + topic.name()
                                + ".");
            }
        }
    }

    /** By default MirrorMaker copies aborted records too. They look like any others here, and stay in the log for good. */
    private static void requireAChoiceOfIsolation(Map<String, String> settings) {
        if (settings.getOrDefault("connector.class", "").endsWith("MirrorSourceConnector")
                && !"false".equals(settings.get("enabled"))
                && settings.keySet().stream().noneMatch(name -> name.endsWith("isolation.level"))) {
            throw new PolicyViolationException("MirrorMaker would copy the records of aborted transactions."
                    + " Give its consumer of the source cluster isolation.level=read_committed.");
        }
    }

    /** Empty for any other record. */
    private static Map<String, String> settingsIn(Content record) {
        byte[] value = record.value();
        if (value == null || Arrays.mismatch(value, OPENING) != OPENING.length) {
            return Map.of();
        }
        try {
            var settings = new HashMap<String, String>();
            JSON.readTree(value)
                    .path("properties")
                    .properties()
                    .forEach(setting ->
                            settings.put(setting.getKey(), setting.getValue().asText()));
            return settings;
        } catch (IOException _) {
            return Map.of();
        }
    }
}
