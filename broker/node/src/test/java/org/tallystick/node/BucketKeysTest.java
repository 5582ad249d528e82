package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.cold.ColdStore;
import org.tallystick.config.AtomicFile;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.local.Founding;

/** OUT-16, against a stand-in for a bucket on loopback that notes whose key has signed each request. */
class BucketKeysTest {
    @Test
    void anOpenStoreUsesNewKeysAtOnceAndKeepsTheLastGoodOnesWhileTheFileIsOfNoUse(@TempDir Path folder)
            throws IOException {
        List<String> signers = new CopyOnWriteArrayList<>();
        HttpServer bucket = HttpPort.newUnboundServer();
        bucket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        bucket.createContext("/", request -> {
            try (request) {
                signers.add(String.valueOf(request.getRequestHeaders().getFirst("Authorization"))
                        .replaceAll(".*Credential=([a-z]+)/.*", "$1"));
                request.sendResponseHeaders(204, -1);
            }
        });
        bucket.start();
        Path config = Founding.onLoopback(folder, 4).configFile(0);
        Path keys = config.resolveSibling("bucket.json");
        write(keys, "{\"accessKey\": \"first\", \"secretKey\": \"secret\"}");
        ColdConfig.writeSeal(config.resolveSibling("cold.key"));
        Files.writeString(config, Files.readString(config).replace("\"member\"", """
                "cold": {"endpoint": "http://127.0.0.1:%d", "region": "us-east-1", "bucket": "history",
                         "credentials": "bucket.json", "seal": "cold.key"}, "member"
                """.formatted(
                        bucket.getAddress().getPort())));

        try (ColdStore cold =
                Objects.requireNonNull(NodeConfig.read(config).cold()).open()) {
            cold.objects().delete("a");
            write(keys, "{\"accessKey\": \"second\", \"secretKey\": \"secret\"}");
            cold.objects().delete("a");
            write(keys, "{\"accessKey\": \"third\", \"secr");
            cold.objects().delete("a");
        } finally {
            bucket.stop(0);
        }

        assertThat(signers).containsExactly("first", "second", "second");
    }

    private static void write(Path file, String text) throws IOException {
        AtomicFile.write(file, text.getBytes(StandardCharsets.UTF_8), AtomicFile.FOR_OWNER);
    }
}
