package org.tallystick.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.http.HttpPort;

class ConsolePortTest {
    @Test
    @Timeout(120)
    void aBrowserThatKeepsItsConnectionGoesBackToTheFirstMember(@TempDir Path folder) throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        var consoles = new ArrayList<>(List.of(consoleOf(files, 1)));
        try (var port = ConsolePort.open(files, 0);
                var browser = HttpClient.newHttpClient()) {
            var page = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port.port() + "/"))
                    .build();
            assertThat(browser.send(page, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(201);

            consoles.add(consoleOf(files, 0));
            while (browser.sendAsync(page, HttpResponse.BodyHandlers.discarding())
                            .thenApply(HttpResponse::statusCode)
                            .exceptionally(_ -> 0)
                            .get()
                    != 200) {
                Thread.sleep(50);
            }
        } finally {
            consoles.forEach(console -> console.stop(0));
        }
    }

    /** Its status tells which member it is. */
    private static HttpServer consoleOf(ExchangeFolder files, int member) throws IOException {
        Address address =
                Objects.requireNonNull(NodeConfig.read(files.configFile(member)).httpListen());
        HttpServer server = HttpPort.newUnboundServer();
        server.bind(new InetSocketAddress(address.host(), address.port()), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200 + member, -1);
            exchange.close();
        });
        server.start();
        return server;
    }
}
