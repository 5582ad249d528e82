package org.tallystick.node.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.console.ConsoleAccess;

/**
 * One fixed address for the consoles of a local exchange. It passes each connection to a node that answers, so
 * the console stays up whichever nodes are killed or frozen.
 */
public final class ConsolePort implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 32;
    private static final int CONNECT_MILLIS = 2000;
    private static final int SILENCE_MILLIS = 10_000;
    private static final byte[] PROBE =
            "GET /health HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

    private final ServerSocket listener;
    private final List<Address> nodes;
    private final Semaphore room = new Semaphore(MAX_CONNECTIONS);
    private final Set<Socket> browsers = ConcurrentHashMap.newKeySet();
    private volatile int inUse;

    private ConsolePort(ServerSocket listener, List<Address> nodes) {
        this.listener = listener;
        this.nodes = nodes;
    }

    /** Listens on 127.0.0.1, at a free port if the one wanted is taken. */
    public static ConsolePort open(ExchangeFolder folder, int wantedPort) throws IOException {
        List<Address> nodes = folder.presentMembers()
                .mapToObj(member -> NodeConfig.read(folder.configFile(member)))
                .filter(config -> config.console() != ConsoleAccess.OFF)
                .flatMap(config -> Stream.ofNullable(config.httpListen()))
                .toList();
        var port = new ConsolePort(listen(wantedPort), nodes);
        Thread.ofVirtual().name("console").start(port::acceptAll);
        Thread.ofVirtual().name("console-return").start(port::returnToTheFirst);
        return port;
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static ServerSocket listen(int wantedPort) throws IOException {
        InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
        try {
            return new ServerSocket(wantedPort, MAX_CONNECTIONS, loopback);
        } catch (IOException taken) {
            return new ServerSocket(0, MAX_CONNECTIONS, loopback);
        }
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            room.acquireUninterruptibly();
            try {
                Socket browser = listener.accept();
                Thread.ofVirtual().start(() -> serve(browser));
            } catch (IOException e) {
                room.release();
            }
        }
    }

    /** Only the first member's console may read the topics of the exchange's default app. A browser keeps its connections unless they end. */
    private void returnToTheFirst() {
        while (!listener.isClosed()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CONNECT_MILLIS));
            if (inUse != 0 && answers(nodes.getFirst())) {
                inUse = 0;
                List.copyOf(browsers).forEach(ConsolePort::hangUp);
            }
        }
    }

    private static void hangUp(Socket browser) {
        try {
            browser.close();
        } catch (IOException e) {
            // It is gone already.
        }
    }

    private void serve(Socket browser) {
        browsers.add(browser);
        try (browser;
                Socket node = firstThatAnswers()) {
            Thread.ofVirtual().start(() -> copy(browser, node));
            copy(node, browser);
        } catch (IOException e) {
            // The page says that it gets no answer, and asks again.
        } finally {
            browsers.remove(browser);
            room.release();
        }
    }

    private Socket firstThatAnswers() throws IOException {
        int first = inUse;
        for (int i = 0; i < nodes.size(); i++) {
            int next = (first + i) % nodes.size();
            if (answers(nodes.get(next))) {
                inUse = next;
                return connect(nodes.get(next), SILENCE_MILLIS);
            }
        }
        throw new IOException("No node is running.");
    }

    /** The system accepts connections for a frozen node too. */
    private static boolean answers(Address node) {
        try (Socket probe = connect(node, CONNECT_MILLIS)) {
            probe.getOutputStream().write(PROBE);
            return probe.getInputStream().read() >= 0;
        } catch (IOException silent) {
            return false;
        }
    }

    private static Socket connect(Address node, int silenceMillis) throws IOException {
        var socket = new Socket();
        try {
            socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
            socket.setSoTimeout(silenceMillis);
            return socket;
        } catch (IOException down) {
            socket.close();
            throw down;
        }
    }

    /** When either side ends, both are closed. */
    private static void copy(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException e) {
            // As above.
        }
    }
}
