package org.tallystick.node.monitor;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;

/**
 * A node's HTTP ports, each of which serves all the groups that name its address. {@code ?group=N} asks one group. Without it,
 * metrics, health and readiness cover them all, and anything else is the first group's. Thread-safe.
 */
public final class NodePorts {
    private static final Pattern GROUP = Pattern.compile("(?:^|&)group=([0-9]{1,9})(?:&|$)");
    private static final Pattern FAMILY_START = Pattern.compile("(?m)^(?=# HELP )");

    /** These are the same for every group, so a sum over the groups would count them many times. */
    private static final Pattern OF_THE_PROCESS =
            Pattern.compile("# HELP ((tallystick_)?jvm_|process_|tallystick_groups_not_running )");

    private record Port(HttpPort http, NavigableMap<Integer, HttpRoutes> byGroup) {}

    private final Map<Address, Port> ports = new HashMap<>();
    private final Supplier<Map<Integer, String>> absentees;

    /** @param absentees by group, why each that the node should host is not running */
    public NodePorts(Supplier<Map<Integer, String>> absentees) {
        this.absentees = absentees;
    }

    public NodePorts() {
        this(Map::of);
    }

    public int groupsNotRunning() {
        return absentees.get().size();
    }

    /** Returns what withdraws the group again. The port closes with its last group. */
    public synchronized Runnable serve(Address address, int group, HttpRoutes routes) {
        Port port = ports.get(address);
        if (port == null) {
            var byGroup = new ConcurrentSkipListMap<>(Map.of(group, routes));
            port = new Port(new HttpPort(address, (uri, isLocal) -> answer(byGroup.clone(), uri, isLocal)), byGroup);
            ports.put(address, port);
            port.http.start();
        }
        port.byGroup.put(group, routes);
        Port served = port;
        return () -> withdraw(address, served, group);
    }

    private synchronized void withdraw(Address address, Port port, int group) {
        port.byGroup.remove(group);
        if (port.byGroup.isEmpty()) {
            ports.remove(address);
            port.http.close();
        }
    }

    private Response answer(NavigableMap<Integer, HttpRoutes> byGroup, URI uri, boolean isLocal) {
        Matcher asked = GROUP.matcher(String.valueOf(uri.getRawQuery()));
        if (asked.find()) {
            int group = Integer.parseInt(asked.group(1));
            HttpRoutes routes = byGroup.get(group);
            return routes != null
                    ? routes.answer(uri, isLocal)
                    : absent(group, absentees.get().getOrDefault(group, "This node does not host it."));
        }
        if (byGroup.isEmpty()) {
            return Response.text(503, "This node is stopping.");
        }
        String path = String.valueOf(uri.getRawPath());
        if (!List.of("/metrics", "/health", "/ready").contains(path)) {
            return byGroup.firstEntry().getValue().answer(uri, isLocal);
        }
        List<Response> answers = byGroup.values().stream()
                .map(routes -> routes.answer(uri, isLocal))
                .toList();
        if (path.equals("/metrics")) {
            return merged(answers);
        }
        // A restart would not bring back a group that cannot start, so that one does not make the node unhealthy.
        Map<Integer, String> missing = path.equals("/ready") ? absentees.get() : Map.of();
        return answers.stream()
                .filter(answer -> answer.status() != 200)
                .findFirst()
                .or(() -> missing.entrySet().stream().findFirst().map(one -> absent(one.getKey(), one.getValue())))
                .orElse(answers.getFirst());
    }

    private static Response absent(int group, String why) {
        var body = JsonNodeFactory.instance
                .objectNode()
                .put("ok", false)
                .put("problem", "Group " + group + ": " + why)
                .put("group", group);
        return Response.of(503, "application/json", body + "\n");
    }

    /** Prometheus's format wants all samples of a metric together, under one heading. */
    private static Response merged(List<Response> scrapes) {
        var families = new LinkedHashMap<String, StringBuilder>();
        for (Response scrape : scrapes) {
            for (String family : FAMILY_START.split(new String(scrape.body(), StandardCharsets.UTF_8), -1)) {
                int samplesAt = family.indexOf('\n', family.indexOf("\n# TYPE ") + 1) + 1;
                String heading = family.substring(0, samplesAt);
                if (!families.containsKey(heading)
                        || !OF_THE_PROCESS.matcher(heading).lookingAt()) {
                    families.computeIfAbsent(heading, _ -> new StringBuilder(heading))
                            .append(family, samplesAt, family.length());
                }
            }
        }
        return Response.of(200, scrapes.getFirst().contentType(), String.join("", families.values()));
    }
}
