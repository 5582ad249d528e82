package org.tallystick.node.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.work.TaskScheduler;

/**
 * Answers GET and HEAD. It shares no thread with peers or clients, and nothing that happens to it stops the node: a
 * hostile caller can keep other callers out, and no more.
 */
public final class HttpPort implements AutoCloseable {
    static final int MAX_CONNECTIONS = 64;

    private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
    private static final int RETRY_SECONDS = 2;

    /** A page may load this port's files and ask it questions, and nothing else. No text can become markup or script. */
    private static final String CONTENT_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    /** The JDK's server takes its bounds from system properties only, and reads them once. */
    private static final Map<String, Integer> BOUNDS = Map.of(
            "jdk.httpserver.maxConnections", MAX_CONNECTIONS,
            "sun.net.httpserver.maxIdleConnections", MAX_CONNECTIONS / 4,
            "sun.net.httpserver.maxReqHeaders", 64,
            "sun.net.httpserver.maxReqHeaderSize", 16 * 1024,
            // Seconds to send a request, and to take its answer.
            "sun.net.httpserver.maxReqTime", 3,
            "sun.net.httpserver.maxRspTime", 30,
            // Milliseconds between looks for connections that say nothing.
            "sun.net.httpserver.clockTick", 1000);

    private final Address address;
    private final Answers routes;
    private final TaskScheduler opener =
            new TaskScheduler("http-open", 1, (_, e) -> LOG.warn("Cannot serve metrics and health.", e));

    /** One thread for each request under way. When all are taken, the server hangs up. */
    private final ExecutorService workers = new ThreadPoolExecutor(
            0,
            MAX_CONNECTIONS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("http-", 0).daemon().factory());

    private volatile @Nullable HttpServer server;
    private boolean hasComplained;

    public interface Answers {
        Response answer(URI uri, boolean isCallerLocal);
    }

    public HttpPort(Address address, Answers routes) {
        this.address = address;
        this.routes = routes;
    }

    /** Returns at once. If the port is taken, it says so and keeps trying. */
    public void start() {
        opener.execute(this::open);
    }

    @Override
    public void close() {
        opener.close();
        HttpServer running = server;
        if (running != null) {
            running.stop(0);
        }
        workers.shutdown();
    }

    /** A JVM's first server fixes the bounds of all later ones. So whatever shares a JVM with a port makes its servers here. */
    public static HttpServer newUnboundServer() throws IOException {
        BOUNDS.forEach((name, bound) -> System.getProperties().putIfAbsent(name, bound.toString()));
        System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
        return HttpServer.create();
    }

    private void open() {
        try {
            HttpServer opened = server;
            if (opened == null) {
                opened = newUnboundServer();
                opened.createContext("/", this::serve);
                opened.setExecutor(workers);
                server = opened;
            }
            opened.bind(new InetSocketAddress(address.host(), address.port()), MAX_CONNECTIONS);
            opened.start();
            LOG.info("Metrics and health are at http://{}/metrics, /health and /ready.", address);

        } catch (IOException e) {
            if (!hasComplained) {
                hasComplained = true;
                LOG.warn(
                        "Cannot serve metrics and health on {}: {}. All else runs on, and this is tried again."
                                + " Free the port, or set \"httpListen\" to another. A gateway has --http for that.",
                        address,
                        e.getMessage());
            }
            opener.after(TimeUnit.SECONDS.toMicros(RETRY_SECONDS), this::open);
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = answer(exchange);
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.contentType());
            headers.set("Cache-Control", "no-store");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Content-Security-Policy", CONTENT_POLICY);
            headers.set("Cross-Origin-Resource-Policy", "same-origin");
            headers.set("Allow", "GET, HEAD");
            boolean hasBody =
                    response.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
            if (hasBody) {
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private Response answer(HttpExchange exchange) {
        String method = exchange.getRequestMethod();
        if (!method.equals("GET") && !method.equals("HEAD")) {
            return Response.text(405, "This port only answers GET and HEAD. Nothing was changed.");
        }
        try {
            boolean isLocal = Caller.isLocal(
                    exchange.getRemoteAddress().getAddress(),
                    exchange.getRequestHeaders().get("Host"));
            return routes.answer(exchange.getRequestURI(), isLocal);
        } catch (RuntimeException e) {
            LOG.warn(
                    LogLimiter.onceAPeriod("failure"),
                    "Answering an HTTP request failed, which is a bug. Messages are not affected.",
                    e);
            return Response.text(500, "That failed. The node's log says why.");
        }
    }
}
