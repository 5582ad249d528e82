package org.tallystick.gateway.produce;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.ledger.governance.Topic;

/**
 * Connect and MirrorMaker publish a failed connector's trace, which can quote its passwords. Without that record the connector would be
 * listed as running. So a plain topic gets it with a notice in place of the trace, and its batch is not acknowledged.
 */
final class ConnectorTraces {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<byte[]> KEY_OPENINGS =
            List.of(Utils.utf8("status-connector-"), Utils.utf8("status-task-"));
    private static final String REASON =
            "A connector's trace can quote passwords, and every member can read this plain topic."
                    + " Give status.storage.topic a new name that ends in .connect-status, or list the topic in the gateway's --plain-topics.";
    private static final String NOTICE = "The gateway has left out the trace, which is in the worker's log. " + REASON;

    private ConnectorTraces() {}

    static boolean wouldLeakFrom(List<Content> records, Topic topic, TopicPolicy policy) {
        return topic.isCompacted()
                && policy.keepsSecretsFrom(topic)
                && records.stream().anyMatch(record -> failureIn(record).isPresent());
    }

    static List<Content> leftOutOf(List<Content> records) {
        return records.stream()
                .map(record -> failureIn(record)
                        .map(status -> new Content(
                                record.key(),
                                Utils.utf8(status.put("trace", NOTICE).toString()),
                                record.headers(),
                                record.timestampMillis()))
                        .orElse(record))
                .toList();
    }

    static UnknownServerException loggedWithout() {
        return new UnknownServerException("The batch is logged, but not as it was sent. " + NOTICE);
    }

    /** For an idempotent producer, whose retries are compared with the log. The frameworks use none for this. */
    static PolicyViolationException refused() {
        return new PolicyViolationException(REASON);
    }

    /** Empty for any other record. */
    private static Optional<ObjectNode> failureIn(Content record) {
        byte[] key = record.key();
        byte[] value = record.value();
        if (key == null
                || value == null
                || KEY_OPENINGS.stream().noneMatch(opening -> Arrays.mismatch(key, opening) == opening.length)) {
            return Optional.empty();
        }
        try {
            return JSON.readTree(value) instanceof ObjectNode status
                            && status.path("trace").isTextual()
                            && status.has("state")
                            && status.has("worker_id")
                            && status.has("generation")
                    ? Optional.of(status)
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
