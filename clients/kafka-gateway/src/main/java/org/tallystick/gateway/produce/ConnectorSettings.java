package org.tallystick.gateway.produce;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.wire.TopicPolicy;
import org.tallystick.ledger.governance.Topic;

/** Connect and MirrorMaker publish their connectors' settings as they are. Every member stores a plain topic, so passwords are kept out of one. */
final class ConnectorSettings {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final byte[] OPENING = Utils.utf8("{\"properties\":{");

    /** It only names the place from which the worker takes a value. */
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{[^{}]*+}");

    private static final String SECRET = "(pass(word|wd|phrase)|pwd|secret|token|credentials?(.json)?|user.info"
            + "|(access|account|api|keystore|private|secret)[._-]?key)";
    private static final Pattern NAME_OF_A_SECRET = Pattern.compile(SECRET + "$", Pattern.CASE_INSENSITIVE);
    private static final Pattern NO_SECRET = Pattern.compile("[\\s:]*+|true|false");

    /** As a parameter, before an address's host, in Oracle's form, or in a header of HTTP. */
    private static final Pattern SECRET_INSIDE = Pattern.compile(
            SECRET + "[\"']?\\s*+[=:]\\s*+(\"[^\"]|'[^']|(?!(true|false)([&;,\\s]|$))[^\"'&;,\\s])"
                    + "|://[^/:@\\s]*+:[^/?;@\\s]++@"
                    + "|:(thin|oci):\\w*+/[^/@\\s]++@"
                    + "|authorization\\s*+:\\s*+(basic|bearer) ++\\w",
            Pattern.CASE_INSENSITIVE);

    private ConnectorSettings() {}

    /** @throws PolicyViolationException if one of the records holds settings that must not be logged there */
    static void requireSafe(List<Content> records, Topic topic, TopicPolicy policy) {
        if (!topic.isCompacted()) {
            return;
        }
        for (Content record : records) {
            Map<String, String> settings = settingsIn(record);
            requireAChoiceOfIsolation(settings);
            settings.forEach((name, value) -> {
                if (policy.keepsSecretsFrom(topic) && holdsASecret(name, value)) {
                    throw new PolicyViolationException(
                            "The connector's setting " + name
                                    + " holds a password, which every member could read in the plain topic '"
                                    + topic.name()
                                    + "'. Take it from a file with config.providers, or keep the settings in an encrypted topic.");
                }
            });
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

    private static boolean holdsASecret(String name, String value) {
        String literal = PLACEHOLDER.matcher(value).replaceAll("");
        return NAME_OF_A_SECRET.matcher(name).find()
                ? !NO_SECRET.matcher(literal).matches()
                : SECRET_INSIDE.matcher(literal).find();
    }
}
