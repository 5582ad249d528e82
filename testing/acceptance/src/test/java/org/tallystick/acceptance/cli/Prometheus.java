package org.tallystick.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.ChildProcess;
import org.tallystick.node.local.FreePorts;

/** A real Prometheus with the shipped configuration and rules. Only its targets and its pace differ. */
final class Prometheus implements AutoCloseable {
    static final Path SHIPPED = TallyProcess.ROOT.resolve("deploy/monitoring");

    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final Address address = FreePorts.next();
    private final ChildProcess process;

    Prometheus(Path folder, List<Address> targets) throws IOException {
        Path config = Files.writeString(
                folder.resolve("prometheus.yml"),
                Files.readString(SHIPPED.resolve("prometheus.yml"))
                        .replace("15s", "1s")
                        .replace("alerts.yml", SHIPPED.resolve("alerts.yml").toString())
                        .replace(
                                "127.0.0.1:7300",
                                targets.stream().map(Address::toString).collect(Collectors.joining("\", \""))));
        process = ChildProcess.start(
                List.of(
                        program(folder, "prometheus"),
                        "--config.file=" + config,
                        "--storage.tsdb.path=" + folder.resolve("series"),
                        "--web.listen-address=" + address),
                folder.resolve("prometheus.log"));
    }

    static TallyProcess promtool(Path folder, String... arguments) {
        var command = new ArrayList<>(List.of(program(folder, "promtool")));
        command.addAll(List.of(arguments));
        return TallyProcess.start(folder, Map.of(), command);
    }

    /** The series that the expression gives now. None while Prometheus is starting. */
    JsonNode query(String expression) {
        try {
            HttpResponse<String> answer = get(address, "/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8));
            return new ObjectMapper()
                    .readTree(answer.statusCode() == 503 ? "{}" : answer.body())
                    .at("/data/result");
        } catch (IOException starting) {
            return new ObjectMapper().createArrayNode();
        }
    }

    /** The health of each rule: "ok" once it has been evaluated without an error. */
    List<String> healthOfRules() {
        try {
            return new ObjectMapper()
                    .readTree(get(address, "/api/v1/rules").body())
                    .findValuesAsText("health");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static HttpResponse<String> get(Address server, String path) throws IOException {
        var request =
                HttpRequest.newBuilder(URI.create("http://" + server + path)).timeout(Duration.ofMinutes(1));
        try {
            return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AssertionError("Interrupted", e);
        }
    }

    @Override
    public void close() {
        process.kill();
    }

    /** The machine's own if it has one, or else Debian's. */
    private static String program(Path folder, String name) {
        String find = "command -v \"$1\" || { unpacked=$(\"$0\" prometheus) && echo \"$unpacked/usr/bin/$1\"; }";
        String script = TallyProcess.ROOT.resolve("tools/setup/debian-package").toString();
        return TallyProcess.start(folder, Map.of(), List.of("sh", "-c", find, script, name))
                .finish()
                .succeeded()
                .out()
                .strip();
    }
}
