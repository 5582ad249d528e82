package org.tallystick.node.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Optional;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.Monitoring;
import org.tallystick.node.monitor.ReplicaLoad;

/** What the configured node says at {@code /ready}. */
record RunningNode(
        boolean isReady,
        boolean isHealthy,
        boolean isHalted,
        String problem,
        long openFileLimit,
        String cold,
        long replicaPercent) {
    private static final int PATIENCE_MILLIS = 5000;
    private static final int MAX_ANSWER_BYTES = 4096;

    /** Empty if nothing answers, or something other than this node does. */
    static Optional<RunningNode> find(NodeConfig config) {
        if (config.httpListen() == null) {
            return Optional.empty();
        }
        try {
            JsonNode answer = ask(URI.create("http://" + config.httpListen() + "/ready?group="
                    + config.seat().groupId()));
            Seat seat = config.seat();
            boolean isThisNode = answer.path("exchange")
                            .asText()
                            .equals(seat.roster().exchange().toString())
                    && answer.path("member").asText().equals(seat.roster().memberName(seat.member()))
                    && answer.path("group").asInt() == seat.groupId();
            var node = new RunningNode(
                    answer.path("ok").asBoolean(),
                    answer.path("healthy").asBoolean(),
                    answer.path("halted").asBoolean(),
                    answer.path("problem").asText(),
                    answer.path("openFileLimit").asLong(),
                    answer.path("cold").asText(),
                    answer.path("replicaPercent").asLong());
            return isThisNode ? Optional.of(node) : Optional.empty();
        } catch (IOException | IllegalArgumentException noAnswer) {
            return Optional.empty();
        }
    }

    Finding finding() {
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

    private static JsonNode ask(URI uri) throws IOException {
        var http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        http.setConnectTimeout(PATIENCE_MILLIS);
        http.setReadTimeout(PATIENCE_MILLIS);
        try (InputStream body = http.getResponseCode() == 200 ? http.getInputStream() : http.getErrorStream()) {
            return new ObjectMapper().readTree(body == null ? new byte[0] : body.readNBytes(MAX_ANSWER_BYTES));
        }
    }
}
