package org.tallystick.gateway;

import java.net.InetSocketAddress;
import java.time.Duration;
import org.tallystick.gateway.wire.Entrance;
import org.tallystick.transport.config.ClientProfile;

/**
 * How a gateway runs.
 *
 * @param advertisedHost the name by which its clients reach it, which they are told after they first connect
 * @param id tells apart gateways that hold the same credential at the same time. A replacement takes its forerunner's
 * @param producerIdle after this long, an idempotent producer's publisher ID may be lent to another
 */
public record GatewayOptions(
        InetSocketAddress listen, String advertisedHost, Entrance entrance, int id, Duration producerIdle) {
    /** Far above the two minutes for which Kafka's producers retry by default. */
    public static final Duration DEFAULT_PRODUCER_IDLE = Duration.ofMinutes(15);

    public static final int DEFAULT_PORT = 9092;
    public static final int MAX_ID = 255;

    public GatewayOptions {
        if (id < 0 || id > MAX_ID) {
            throw new IllegalArgumentException("A gateway's ID is from 0 to " + MAX_ID);
        }
    }

    /** Without TLS or passwords. Port 0 takes any that is free. */
    public static GatewayOptions onLoopback(int port, ClientProfile profile) {
        return new GatewayOptions(
                new InetSocketAddress("127.0.0.1", port),
                "127.0.0.1",
                new Entrance.Open(profile),
                0,
                DEFAULT_PRODUCER_IDLE);
    }
}
