package org.tallystick.node.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.roster.Address;

/** Finds loopback ports that will still be free when a node restarts. */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    private static final int USUAL_FIRST_EPHEMERAL = 32_768;
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();
    private static final SecureRandom RANDOM = new SecureRandom();

    private FreePorts() {}

    /** The system gives ephemeral ports to outgoing connections at any moment, so these come from below that range. */
    public static Address next() {
        return firstOf(1);
    }

    /** The first of so many in a row. */
    public static synchronized Address firstOf(int count) {
        int end = firstEphemeral();
        for (int attempt = 0; attempt < 10_000; attempt++) {
            int port = RANDOM.nextInt(LOWEST, end - count + 1);
            if (IntStream.range(port, port + count).allMatch(each -> isFree(each) && claim(each))) {
                return new Address("127.0.0.1", port);
            }
        }
        throw new IllegalStateException("No loopback port from " + LOWEST + " to " + end + " is free.");
    }

    /**
     * A node's TCP port looks free while the node is down. So this process holds the UDP port of the same number for as long
     * as it lives, which keeps exchanges that run side by side off each other's ports.
     */
    public static synchronized boolean claim(int port) {
        try {
            CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }

    private static int firstEphemeral() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            int first = Integer.parseInt(range.trim().split("\\s+")[0]);
            return first > LOWEST + 1000 ? first : USUAL_FIRST_EPHEMERAL;
        } catch (IOException notLinux) {
            return USUAL_FIRST_EPHEMERAL;
        }
    }
}
