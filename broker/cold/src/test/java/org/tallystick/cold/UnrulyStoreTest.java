package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.cold.objects.BusyStoreException;
import org.tallystick.cold.objects.GuardedObjects;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.objects.S3Objects;
import software.amazon.awssdk.utils.Md5Utils;

/** A stand-in for a bucket, on loopback, answers oddly or not at all. */
class UnrulyStoreTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final CountDownLatch asked = new CountDownLatch(1);

    UnrulyStoreTest() throws IOException {
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<html><body>Back soon</body></html>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Size>1</Size></Contents></ListBucketResult>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><EncodingType>url</EncodingType><Contents><Key>%zz</Key></Contents></ListBucketResult>"
            })
    void anOddAnswerIsAnOutage(String page) {
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, page.length());
                exchange.getResponseBody().write(page.getBytes(StandardCharsets.UTF_8));
            }
        });
        try (ObjectStore store = bucket(GuardedObjects.DEADLINE)) {
            assertThatThrownBy(() -> store.list("a/", "a/", 10)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> store.get("a/b", 0, 1000)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void soIsOneThatCouldFillTheHeap() {
        byte[] page = ("<ListBucketResult><IsTruncated>false</IsTruncated>"
                        + "<Contents><Key>a/b</Key></Contents>".repeat(200_000) + "</ListBucketResult>")
                .getBytes(StandardCharsets.UTF_8);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, page.length);
                exchange.getResponseBody().write(page);
            }
        });
        try (ObjectStore store = bucket(GuardedObjects.DEADLINE)) {
            assertThatThrownBy(() -> store.list("a/", "a/", 10)).hasStackTraceContaining("too long");
        }
    }

    /** OUT-19. */
    @ParameterizedTest
    @CsvSource({
        "503, SlowDown, true",
        "503, ServiceUnavailable, true",
        "429, TooManyRequests, true",
        "504, GatewayTimeout, true",
        "400, RequestLimitExceeded, true",
        "500, InternalError, false",
        "503, SlowDownRead, false"
    })
    void anAnswerThatAsksToTryLaterIsToldFromOneThatMayMeanRot(int status, String code, boolean isBusy) {
        byte[] page = ("<Error><Code>" + code + "</Code></Error>").getBytes(StandardCharsets.UTF_8);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(status, page.length);
                exchange.getResponseBody().write(page);
            }
        });
        try (ObjectStore store = bucket(GuardedObjects.DEADLINE)) {
            assertThatThrownBy(() -> store.get("a/b", 0, 1))
                    .isInstanceOf(IOException.class)
                    .satisfies(failure ->
                            assertThat(failure instanceof BusyStoreException).isEqualTo(isBusy));
        }
    }

    /** OUT-20: as AWS does for a bucket with Object Lock. */
    @Test
    void aBucketThatDemandsAChecksumTakesAnObject() throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                String md5 = Md5Utils.md5AsBase64(exchange.getRequestBody());
                exchange.sendResponseHeaders(
                        md5.equals(exchange.getRequestHeaders().getFirst("Content-MD5")) ? 200 : 400, -1);
            }
        });
        try (ObjectStore store = bucket(GuardedObjects.DEADLINE)) {
            assertThatCode(() -> store.put("a/b", new byte[100_000])).doesNotThrowAnyException();
        }
    }

    @Test
    void manyReadersAtOnceKeepTheirConnections() throws InterruptedException, ExecutionException {
        int readers = 32;
        Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
        var waiting = new ArrayList<HttpExchange>();
        server.createContext("/", asking -> {
            connections.add(asking.getRemoteAddress());
            waiting.add(asking);
            if (waiting.size() == readers) {
                for (HttpExchange exchange : waiting) {
                    try (exchange) {
                        exchange.sendResponseHeaders(206, 1);
                        exchange.getResponseBody().write(7);
                    }
                }
                waiting.clear();
            }
        });
        try (ObjectStore store = bucket(GuardedObjects.DEADLINE);
                var threads = Executors.newFixedThreadPool(readers)) {
            for (int round = 0; round < 4; round++) {
                for (var read : threads.invokeAll(
                        Collections.<Callable<Object>>nCopies(readers, () -> store.get("a/b", 0, 1)))) {
                    read.get();
                }
            }
        }

        assertThat(connections).hasSizeLessThan(3 * readers);
    }

    @Test
    void aCallEndsAtItsDeadline() {
        server.createContext("/", _ -> {});
        try (ObjectStore store = bucket(Duration.ofMillis(100))) {
            assertThatThrownBy(() -> store.put("a/b", new byte[1])).hasMessageContaining("has not answered in time");
        }
    }

    @Test
    void closingEndsTheCallsThatWait() throws InterruptedException {
        server.createContext("/", _ -> asked.countDown());
        ObjectStore store = bucket(GuardedObjects.DEADLINE);
        var call = new FutureTask<>(() -> store.get("a/b", 0, 1));
        Thread.ofPlatform().start(call);
        asked.await();

        store.close();

        assertThatThrownBy(call::get).hasMessageContaining("has not answered in time");
    }

    private ObjectStore bucket(Duration deadline) {
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return new GuardedObjects(
                new S3Objects(new S3Objects.Settings(
                        endpoint, "us-east-1", "history", () -> new S3Objects.Keys("user", "secret"))),
                deadline);
    }
}
