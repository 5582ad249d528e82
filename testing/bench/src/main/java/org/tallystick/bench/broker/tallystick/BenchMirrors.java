package org.tallystick.bench.broker.tallystick;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ConfigException;
import org.tallystick.config.JsonFile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.mirror.ColdSource;
import org.tallystick.node.mirror.Mirror;
import org.tallystick.node.mirror.MirrorConfig;

/** The mirrors of a run on one machine. Their files lie in the exchange's folder, where the clients find them. */
public final class BenchMirrors {
    private static final String FOLDER = "mirrors";
    private static final String SUFFIX = ".mirror.json";
    private static final int SECONDS_UNTIL_AN_UPLOAD = 90;

    private BenchMirrors() {}

    /** Call it once the nodes have cold history. Returns the configurations. */
    public static List<Path> prepare(ExchangeFolder exchange, int perMember) throws IOException {
        Path folder = Files.createDirectories(exchange.path().resolve(FOLDER));
        for (int member = 0; member < exchange.size(); member++) {
            Path profile = folder.resolve(member + ".profile");
            exchange.issue(member, "mirror").write(profile, exchange.rosterFile());
            Path node = exchange.configFile(member);
            JsonNode cold = JsonFile.readUnchecked(node, "node configuration").get("cold");
            for (int copy = 0; copy < perMember; copy++) {
                ObjectNode config = JsonFile.newObject()
                        .put("profile", profile.toAbsolutePath().toString())
                        .put("listen", FreePorts.next().toString())
                        .put("httpListen", FreePorts.next().toString());
                ObjectNode store = config.putObject("cold");
                Stream.of("endpoint", "region", "bucket")
                        .filter(cold::has)
                        .forEach(name -> store.set(name, cold.get(name)));
                Stream.of("folder", "credentials")
                        .filter(cold::has)
                        .forEach(name -> store.put(
                                name,
                                node.resolveSibling(cold.get(name).asText())
                                        .toAbsolutePath()
                                        .toString()));
                JsonFile.write(folder.resolve(member + "-" + copy + SUFFIX), config);
            }
        }
        return filesOf(exchange);
    }

    private static List<Path> filesOf(ExchangeFolder exchange) {
        String[] names = Objects.requireNonNullElse(
                exchange.path().resolve(FOLDER).toFile().list(), new String[0]);
        return Stream.of(names)
                .filter(name -> name.endsWith(SUFFIX))
                .sorted()
                .map(exchange.path().resolve(FOLDER)::resolve)
                .toList();
    }

    static List<MirrorAddress> namesIn(ExchangeFolder exchange) {
        return filesOf(exchange).stream()
                .map(file -> MirrorConfig.read(file).name())
                .toList();
    }

    /** As {@code tally mirror}, but it waits for the node's first upload. */
    public static void run(Path file) throws IOException, InterruptedException {
        MirrorConfig config = MirrorConfig.read(file);
        try (TallyClient client = TallyClient.connect(config.profile(), ClientOptions.DEFAULT)) {
            for (int tries = 0; ; tries++) {
                try (var _ = new Mirror(
                        config,
                        new ColdSource(config),
                        reader -> client.governance().readConfirmed(reader),
                        client::roster)) {
                    Thread.currentThread().join();
                } catch (ConfigException e) {
                    if (tries == SECONDS_UNTIL_AN_UPLOAD) {
                        throw e;
                    }
                    Thread.sleep(1000);
                }
            }
        }
    }

    /** Empty until the mirror serves. */
    public static OptionalLong sentBytes(Path file) {
        return counterAt(MirrorConfig.read(file).httpListen(), "mirror_sent_bytes");
    }

    /** What the nodes that vote have read for subscribers that were behind. */
    public static long votersBacklogBytes(ExchangeFolder exchange) {
        return IntStream.range(0, exchange.nodeCount())
                .mapToObj(node -> NodeConfig.read(exchange.configFile(exchange.memberOf(node), exchange.groupOf(node))))
                .mapToLong(node ->
                        counterAt(node.httpListen(), "clients_backlog_bytes").orElse(0))
                .sum();
    }

    /** Empty if nothing answers there. */
    public static OptionalLong counterAt(@Nullable Address http, String name) {
        URI metrics = URI.create("http://" + http + "/metrics");
        try (InputStream in = metrics.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            return OptionalLong.of(text.lines()
                    .filter(line -> line.startsWith("tallystick_" + name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum());
        } catch (IOException notYet) {
            return OptionalLong.empty();
        }
    }
}
