package org.tallystick.node.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.Monitoring;
import org.tallystick.node.monitor.ReplicaLoad;

/**
 * What the configured node says at {@code /ready}.
 *
 * @param obstacle why a candidate could not vote in its seat, or empty
 */
record RunningNode(
        boolean isReady,
        boolean isHealthy,
        boolean isHalted,
        String problem,
        String obstacle,
        long openFileLimit,
        String cold,
        long replicaPercent,
        boolean refusesItsSecret) {
    private static final int PATIENCE_MILLIS = 5000;
    private static final int MAX_ANSWER_BYTES = 4096;

    /** Empty if nothing answers, or something other than this node does. */
    static Optional<RunningNode> find(NodeConfig config) {
        if (config.httpListen() == null) {
            return Optional.empty();
        }
        try {
            JsonNode answer = ask(config, config.seat().groupId());
            boolean isThisNode = isOfTheMember(answer, config)
                    && answer.path("group").asInt() == config.seat().groupId();
            var node = new RunningNode(
                    answer.path("ok").asBoolean(),
                    answer.path("healthy").asBoolean(),
                    answer.path("halted").asBoolean(),
                    answer.path("problem").asText(),
                    answer.path("obstacle").asText(""),
                    answer.path("openFileLimit").asLong(),
                    answer.path("cold").asText(),
                    answer.path("replicaPercent").asLong(),
                    answer.path("refusesItsSecret").asBoolean());
            return isThisNode ? Optional.of(node) : Optional.empty();
        } catch (IOException | IllegalArgumentException noAnswer) {
            return Optional.empty();
        }
    }

    /** For a group that was not found. It is a problem if the process answers for another group of the same file. */
    static Optional<Finding> absenceOf(NodeConfig config, List<Integer> groups) {
        if (config.httpListen() == null) {
            return Optional.empty();
        }
        try {
            for (int other : groups) {
                if (other != config.seat().groupId() && isOfTheMember(ask(config, other), config)) {
                    return Optional.of(Finding.problem(
                            "node",
                            "It is running without this group. "
                                    + ask(config, config.seat().groupId())
                                            .path("problem")
                                            .asText(),
                            "Until it runs, your member counts as failed there. See the node's log."));
                }
            }
            return Optional.empty();
        } catch (IOException | IllegalArgumentException noAnswer) {
            return Optional.empty();
        }
    }

    private static boolean isOfTheMember(JsonNode answer, NodeConfig config) {
        return answer.path("exchange")
                        .asText()
                        .equals(config.seat().roster().exchange().toString())
                && answer.path("member").asText().equals(config.memberName());
    }

    Finding finding() {
        if (!obstacle.isEmpty()) {
            return Finding.problem(
                    "node",
                    "It is running, but could not vote in its seat. " + obstacle,
                    "Mend that before you accept the seat.");
        }
        if (!isHealthy) {
            return Finding.problem(
                    "node", "It is running, but stuck. " + problem, "See its log and its disk, and restart it.");
        }
        if (isHalted || problem.equals(HealthSampler.CUT_OFF_PROBLEM)) {
            return Finding.problem(
                    "node",
                    "It is running, but not ready. " + problem,
                    "Restarting it does not help. See `tally status`, and TallystickGroupHalted in docs/guides/operations.md.");
        }
        return isReady
                ? Finding.ok("node", "It is running, and ready.")
                : Finding.warning(
                        "node", "It is running, but not ready. " + problem, "See its log, and `tally status`.");
    }

    Optional<Finding> load() {
        return ReplicaLoad.warningAt(replicaPercent).map(text -> Finding.warning("load", text, ReplicaLoad.ADVICE));
    }

    /** For a store that works with the files as they are now. The node may have been started with others. */
    Optional<Finding> doubtAboutItsStore() {
        return switch (cold) {
            case Monitoring.COLD_IS_FAILING ->
                Optional.of(Finding.problem(
                        "cold store",
                        "It works from here, but the running node's last upload or request has failed.",
                        "See its log, and run this again. Restart it if \"cold\" or the seal has changed since its start,"
                                + " or if the file of credentials is mounted by itself."));
            case Monitoring.COLD_IS_OFF ->
                Optional.of(Finding.warning(
                        "cold store",
                        "It writes, reads, lists and deletes, but the running node was started without it.",
                        "Restart the node."));
            default -> Optional.empty();
        };
    }

    private static JsonNode ask(NodeConfig config, int group) throws IOException {
        URI uri = URI.create("http://" + config.httpListen() + "/ready?group=" + group);
        var http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        http.setConnectTimeout(PATIENCE_MILLIS);
        http.setReadTimeout(PATIENCE_MILLIS);
        try (InputStream body = http.getResponseCode() == 200 ? http.getInputStream() : http.getErrorStream()) {
            return new ObjectMapper().readTree(body == null ? new byte[0] : body.readNBytes(MAX_ANSWER_BYTES));
        }
    }
}
