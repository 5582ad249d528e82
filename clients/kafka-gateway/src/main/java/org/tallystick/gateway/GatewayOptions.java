package org.tallystick.gateway;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.TopicPolicy;
import org.tallystick.ledger.roster.Address;

/**
 * How a gateway runs.
 *
 * @param advertisedHost the name by which its clients reach it, which they are told after they first connect
 * @param producerIdle for how long a batch that an idempotent producer sends again is recognised, at least
 * @param cluster the advertised addresses of all the gateways that serve its apps together, or none if it runs alone
 */
public record GatewayOptions(
        InetSocketAddress listen,
        String advertisedHost,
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
        cluster = List.copyOf(cluster);
        if (!cluster.isEmpty()
                && cluster.stream()
                        .noneMatch(one -> one.host().equals(advertisedHost) && one.port() == listen.getPort())) {
            throw new IllegalArgumentException("The cluster must list this gateway as clients reach it, "
                    + advertisedHost + ":" + listen.getPort());
        }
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
