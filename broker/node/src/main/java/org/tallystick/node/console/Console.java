package org.tallystick.node.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.monitor.ReplicaLoad;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.serving.Serving;

/** Serves the console's page and answers its questions, to this machine only. docs/guides/console.md lists the paths. */
public final class Console {
    private static final String JSON = "application/json";
    private static final String DOWNLOAD = "application/octet-stream";
    private static final String EVIDENCE = "/console/evidence/";

    /** Built from {@code clients/console/}. The verifier is sent as a download, since it is meant to be kept. */
    private static final Map<String, String> FILE_TYPES = Map.of(
            "index.html", "text/html; charset=utf-8",
            "console.js", "text/javascript; charset=utf-8",
            "console.css", "text/css; charset=utf-8",
            "verifier.html", DOWNLOAD);

    /** What the console looks at. */
    public record Sources(
            Supplier<Roster> roster,
            History history,
            Supplier<List<ProvenOffence>> evidence,
            ReplicaInbox replica,
            HealthSampler health,
            TrafficHistory traffic,
            MeterRegistry meters,
            Serving serving) {}

    /** Loaded at the first question, so that a node that nobody looks at does not pay for it. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper();
    }

    private final Seat seat;
    private final Sources sources;
    private final OwnNodes ownNodes;
    private final LeaderCache leaders;
    private final GovernanceView governanceView;
    private final ChainPages chainPages;
    private final MessageCounts messageCounts;

    public Console(Seat seat, ConsoleAccess consoleAccess, List<Address> ownAddresses, Sources sources) {
        this.seat = seat;
        this.sources = sources;
        ownNodes = new OwnNodes(seat, ownAddresses);
        leaders = new LeaderCache(sources.replica);
        governanceView = new GovernanceView(seat, sources.history);
        chainPages = new ChainPages(sources.history, sources.roster, consoleAccess);
        messageCounts = new MessageCounts(sources.history);
    }

    public void addTo(HttpRoutes routes) {
        routes.getLocally(
                        "/",
                        uri -> file(
                                uri.getPath().equals("/")
                                        ? "index.html"
                                        : uri.getPath().substring(1)))
                .getLocally("/roster.json", _ -> json(new RosterFile(sources.roster.get(), List.of()).toJson()))
                .getLocally("/console/overview", this::overview)
                .getLocally("/console/nodes", _ -> nodes())
                .getLocally("/console/governance", _ -> fromStore(() -> json(governanceView.summary())))
                .getLocally(
                        "/console/chain", uri -> fromStore(() -> ifReadable(uri, partition -> chain(partition, uri))))
                .getLocally("/console/counts", uri -> fromStore(() -> ifReadable(uri, this::countsBeside)))
                .getLocally("/console/evidence", _ -> cases())
                .getLocally(EVIDENCE, uri -> caseFile(uri.getPath().substring(EVIDENCE.length())));
    }

    private Response overview(URI uri) {
        var counters = Meters.counters(sources.meters);
        counters.putAll(sources.serving.counters());
        List<TrafficHistory.Second> seconds =
                sources.traffic.since(number(uri, "since").orElse(0L));
        int cases = sources.evidence.get().size();
        return json(
                Overview.of(seat, sources.roster.get(), sources.health, cases, leaders.latest(), seconds, counters));
    }

    private Response nodes() {
        HealthSampler health = sources.health;
        String problem = health.whyNotReady().orElse(null);
        var state = OwnNodes.State.of(
                health.whyUnhealthy().isEmpty(), health.whyHalted().isPresent(), problem == null);
        var own = new OwnNodes.Row(seat.groupId(), null, state, problem)
                .withLoad(Math.round(
                        sources.meters.get(ReplicaLoad.PERCENT).gauge().value()));
        return json(ownNodes.all(sources.roster.get().groups().size(), own, Json.MAPPER));
    }

    /** Answers {@code /stages}, which is there even if the console is off. */
    public static Response stages(StageTimes times, URI uri) {
        return json(times.since(number(uri, "since").orElse(0L)));
    }

    private Response chain(int partition, URI uri) {
        return json(chainPages.upTo(partition, number(uri, "upTo").orElse(Long.MAX_VALUE)));
    }

    /** For all of that partition's topic that this group hosts. */
    private Response countsBeside(int partition) {
        return json(messageCounts.of(governanceView.hostedBeside(partition)));
    }

    private Response ifReadable(URI uri, IntFunction<Response> answer) {
        Optional<Integer> partition =
                number(uri, "partition").filter(id -> id <= Integer.MAX_VALUE).map(Long::intValue);
        if (partition.isEmpty()) {
            return Response.text(400, "Give a partition's ID: /console/chain?partition=1");
        }
        if (sources.health.status().standing() == Standing.CATCHING_UP) {
            return Response.text(503, "This node is catching up, and may not know the latest access rules yet.");
        }
        if (!governanceView.exists(partition.get())) {
            return Response.text(404, "This partition does not exist. Its topic is deleted, or was never created.");
        }
        if (!governanceView.mayRead(partition.get())) {
            return Response.text(
                    403,
                    "The console may not read this partition. It reads only topics whose readers include "
                            + sources.roster.get().memberName(seat.member()) + "/" + GovernanceView.APP + ".");
        }
        return answer.apply(partition.get());
    }

    private Response cases() {
        return json(sources.evidence.get().stream()
                .map(found -> Map.of("id", found.fileName(), "charge", found.charge()))
                .toList());
    }

    private Response caseFile(String name) {
        return sources.evidence.get().stream()
                .filter(found -> found.fileName().equals(name))
                .findAny()
                .map(found -> new Response(200, DOWNLOAD, found.toFile(sources.roster.get())))
                .orElseGet(() -> Response.text(404, "This node holds no such evidence."));
    }

    private static Response fromStore(Supplier<Response> read) {
        try {
            return read.get();
        } catch (DamagedHistoryException e) {
            return Response.text(
                    503,
                    e.isOutage()
                            ? "This node cannot read that part of its history for now. Other members hold it too."
                            : "This node's copy is damaged here, and its scrub will repair it. Other members hold good ones.");
        }
    }

    private static Optional<Long> number(URI uri, String name) {
        Matcher found = Pattern.compile("(?:^|&)" + name + "=([0-9]{1,18})(?:&|$)")
                .matcher(Objects.requireNonNullElse(uri.getRawQuery(), ""));
        return found.find() ? Optional.of(Long.parseLong(found.group(1))) : Optional.empty();
    }

    private static Response json(Object value) {
        try {
            return new Response(200, JSON, Json.MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Response file(String name) {
        String type = FILE_TYPES.get(name);
        if (type == null) {
            return Response.text(404, "There is nothing here. Try /, /health, /metrics, /ready or /stages.");
        }
        try (InputStream in = Objects.requireNonNull(Console.class.getResourceAsStream(name), name)) {
            return new Response(200, type, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
