package org.tallystick.gateway;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.ledger.roster.Address;

/**
 * How a gateway runs.
 *
 * @param advertised how its clients reach it, which they are told after they first connect: a host, with a port if that is not the one that it listens on
 * @param producerIdle for how long a batch that an idempotent producer sends again is recognised, at least
 * @param cluster the advertised addresses of all the gateways that serve its apps together, or none if it runs alone
 */
public record GatewayOptions(
        InetSocketAddress listen,
        String advertised,
        LoginPolicy loginPolicy,
        Duration producerIdle,
        TopicPolicy topics,
        List<Address> cluster) {
    /** Far above the two minutes for which Kafka's producers retry by default. */
    public static final Duration DEFAULT_PRODUCER_IDLE = Duration.ofMinutes(15);

    public static final int DEFAULT_PORT = 9092;

    /** Publisher IDs live twice as long, and the exchange takes none that lives beyond an hour. */
    public static final Duration MAX_PRODUCER_IDLE = Duration.ofMinutes(25);

    public static final Duration MIN_PRODUCER_IDLE = Duration.ofSeconds(1);

    public GatewayOptions {
        if (producerIdle.compareTo(MIN_PRODUCER_IDLE) < 0 || producerIdle.compareTo(MAX_PRODUCER_IDLE) > 0) {
            throw new IllegalArgumentException("Producers can be remembered for 1 to 1,500 seconds");
        }
        cluster = cluster.stream()
                .map(one -> new Address(inBrackets(one.host()), one.port()))
                .toList();
        // Any port will do to check the rest, since one that the system picks can be in no cluster.
        Address own = addressOf(advertised, listen.getPort() == 0 ? 0xffff : listen.getPort());
        if (!cluster.isEmpty() && !cluster.contains(own)) {
            throw new IllegalArgumentException("The cluster must list this gateway too, as clients reach it: " + own);
        }
    }

    Address advertisedAt(int boundPort) {
        return addressOf(advertised, boundPort);
    }

    /** An IPv6 address has a port only after its brackets. */
    private static Address addressOf(String text, int usualPort) {
        boolean hasPort = text.startsWith("[")
                ? !text.endsWith("]")
                : text.chars().filter(c -> c == ':').count() == 1;
        return hasPort ? Address.parse(text) : new Address(inBrackets(text), usualPort);
    }

    private static String inBrackets(String host) {
        return host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    }

    /** For a local exchange: without TLS or passwords, with all common topics, and with topics made on first use. Port 0 takes any that is free. */
    public static GatewayOptions onLoopback(int port, ClientProfile profile) {
        return new GatewayOptions(
                new InetSocketAddress("127.0.0.1", port),
                "127.0.0.1",
                new LoginPolicy.Open(profile),
                DEFAULT_PRODUCER_IDLE,
                TopicPolicy.LOCAL,
                List.of());
    }
}
