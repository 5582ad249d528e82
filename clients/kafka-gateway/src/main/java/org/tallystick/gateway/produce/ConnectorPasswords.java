package org.tallystick.gateway.produce;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.client.model.Content;
import org.tallystick.ledger.governance.Topic;

/** Connect and MirrorMaker publish their connectors' settings as they are. Every member stores a plain topic, so passwords are kept out of one. */
final class ConnectorPasswords {
    private static final byte[] SETTINGS = Utils.utf8("{\"properties\":{");

    /** A value with a dollar and a brace only names the place from which the worker takes the secret. */
    private static final Pattern PASSWORD = Pattern.compile(
            "(password|secret|secret\\.access\\.key|keystore\\.key|jaas\\.config)\":\"((?:[^\"\\\\]++|\\\\.)++)");

    private ConnectorPasswords() {}

    static Topic requireNoneIn(List<Content> records, Topic topic) {
        if (topic.isCompacted() && !topic.isEncrypted() && records.stream().anyMatch(ConnectorPasswords::holdsOne)) {
            throw new PolicyViolationException(
                    "A connector's settings hold a password, which every member could read in the plain topic '"
                            + topic.name()
                            + "'. Take it from a file with config.providers, or keep the settings in an encrypted topic.");
        }
        return topic;
    }

    private static boolean holdsOne(Content record) {
        byte[] value = record.value();
        return value != null
                && Arrays.mismatch(value, SETTINGS) == SETTINGS.length
                && PASSWORD.matcher(Utils.utf8(value))
                        .results()
                        .anyMatch(setting -> !setting.group(2).contains("${"));
    }
}
