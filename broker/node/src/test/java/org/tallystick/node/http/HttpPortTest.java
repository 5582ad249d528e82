package org.tallystick.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.FreePorts;

@Timeout(120)
class HttpPortTest {
    private final Address address = FreePorts.next();
    private final HttpPort port = new HttpPort(
            address,
            new HttpRoutes()
                    .get("/hello", _ -> Response.text(200, "hello"))
                    .get("/files/", uri -> Response.text(200, "file " + uri.getPath()))
                    .getLocally("/private", _ -> Response.text(200, "for the operator"))
                    .get("/files/bug", _ -> {
                        throw new IllegalStateException("a secret");
                    }));

    @AfterEach
    void close() {
        port.close();
    }

    @Test
    void itAnswersItsRoutesAndRefusesAllElse() throws Exception {
        port.start();
        awaitService();

        assertThat(send("GET /files/a/b?x=1", "")).endsWith("file /files/a/b\n");
        assertThat(send("HEAD /hello", "")).contains(" 200 ").doesNotContain("hello");
        assertThat(send("GET /hello/there", "")).contains(" 404 ");
        assertThat(send("POST /hello", "")).contains(" 405 ");
        assertThat(send("GET /files/bug", "")).contains(" 500 ").doesNotContain("secret");
        assertThat(send("GET /hello", "Large: " + "x".repeat(20_000) + "\r\n")).isEmpty();
        assertThat(send("GET /" + "x".repeat(20_000), "")).isEmpty();
    }

    @Test
    void aLocalRouteRefusesOtherMachinesAndOtherSitesNames() throws Exception {
        port.start();
        awaitService();
        InetAddress loopback = InetAddress.getLoopbackAddress();

        for (String host : List.of("localhost", "LOCALHOST:8080", "127.0.0.1:9", "[::1]:7300")) {
            assertThat(askForPrivate("Host: " + host + "\r\n")).contains("for the operator", "default-src 'none'");
        }
        for (String host :
                List.of("evil.test", "localhost.evil.test", "127.0.0.1.evil.test:80", "localhost@evil.test")) {
            assertThat(askForPrivate("Host: " + host + "\r\n"))
                    .contains(" 403 ")
                    .doesNotContain("for the operator");
        }
        assertThat(askForPrivate("")).doesNotContain("for the operator");
        assertThat(askForPrivate("Host: localhost\r\nHost: evil.test\r\n")).doesNotContain("for the operator");
        assertThat(Caller.isLocal(loopback, List.of("localhost"))).isTrue();
        assertThat(Caller.isLocal(InetAddress.ofLiteral("192.0.2.1"), List.of("localhost")))
                .isFalse();
    }

    private String askForPrivate(String headers) throws IOException {
        try (var socket = new Socket(address.host(), address.port())) {
            String request = "GET /private HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void aCrowdThatStallsIsBoundedAndThenThrownOut() throws Exception {
        port.start();
        awaitService();
        var crowd = new ArrayList<Socket>();
        for (int i = 0; i < 2 * HttpPort.MAX_CONNECTIONS; i++) {
            crowd.add(new Socket(address.host(), address.port()));
            // Some never finish their request, and some never begin.
            if (i % 4 != 0) {
                crowd.getLast().getOutputStream().write("GET /hel".getBytes(US_ASCII));
            }
        }

        for (Socket socket : crowd) {
            try (socket) {
                assertThat(readAll(socket)).isEmpty();
            }
        }
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().matches("http-[0-9]+"))
                .hasSizeBetween(1, HttpPort.MAX_CONNECTIONS);
        awaitService();
    }

    /** One that came first would leave every port of its JVM without bounds. This module's tests share JVMs, too. */
    @Test
    void nothingElseMakesAServerOfTheJdk() throws IOException {
        var makers = new ArrayList<String>();
        var making = Pattern.compile("Https?Server\\.create\\(");
        try (Stream<Path> files = Files.walk(Path.of("src"))) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".java")).toList()) {
                if (making.matcher(Files.readString(file)).find()) {
                    makers.add(file.getFileName().toString());
                }
            }
        }
        assertThat(makers).containsExactly("HttpPort.java");
    }

    @Test
    void aPortThatIsTakenIsTriedAgain() throws Exception {
        try (var _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress());
                var neverOpened = new HttpPort(address, new HttpRoutes())) {
            port.start();
            neverOpened.start();
            Thread.sleep(500);
        }
        awaitService();
    }

    private void awaitService() throws IOException, InterruptedException {
        while (!send("GET /hello", "").endsWith("hello\n")) {
            Thread.sleep(50);
        }
    }

    private String send(String request, String headers) throws IOException {
        try (var socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream()
                    .write((request + " HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n").getBytes(US_ASCII));
            return readAll(socket);
        } catch (SocketException refused) {
            return "";
        }
    }

    private static String readAll(Socket socket) throws IOException {
        socket.setSoTimeout(60_000);
        try {
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        } catch (SocketException reset) {
            return "";
        }
    }
}
