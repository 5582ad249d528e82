package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.roster.Address;

class PeerProbesTest {
    @Test
    void aProxyThatClosesWithoutAWordDoesNotPassForARunningGateway() throws IOException {
        try (var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var peer = new Address(proxy.getInetAddress().getHostAddress(), proxy.getLocalPort());
            var peers = new PeerGateways(new Address("own", 1), List.of(peer), () -> {});
            try (var _ = new PeerProbes(peers)) {
                proxy.accept().close();
                // The next probe shows that the first has been judged.
                try (var _ = proxy.accept()) {
                    assertThat(peers.listed()).isEmpty();
                }
            }
        }
    }
}
