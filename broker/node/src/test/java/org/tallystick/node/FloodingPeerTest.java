package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.LocalIdentity;

/** The test holds the fourth member's key. Any message of its that is read makes it count as alive. */
class FloodingPeerTest {
    private static final int TARGET = 0;
    private static final int LIAR = 3;

    @Test
    void aFloodOfBadMessagesInOneLaneSilencesAllOfThatPeersLanesForAWhile(@TempDir Path folder) {
        try (LocalExchange exchange = LocalExchange.start(folder, 4)) {
            exchange.node(LIAR).kill();
            exchange.await(TARGET, "missing the liar", status -> !status.alive().get(LIAR));
            try (RawLink flooded = asLiar(exchange, Lane.HISTORY);
                    RawLink other = asLiar(exchange, Lane.VIEWS)) {
                awaitHearing(exchange, other, true);

                IntStream.range(0, 10_000).forEach(_ -> flooded.send(out -> out.u8(99)));

                awaitHearing(exchange, other, false);
                assertThat(exchange.node(TARGET).log()).contains("as if it were down");
                long rejected = rejected(exchange);
                exchange.await(TARGET, "sampling the flood", _ -> {
                    flooded.send(out -> out.u8(99));
                    return rejected(exchange) > rejected;
                });
                assertThat(exchange.await(TARGET, "reachable", _ -> true)
                                .alive()
                                .get(LIAR))
                        .isFalse();
                awaitHearing(exchange, other, true);
            }
            assertThat(rejected(exchange)).isLessThan(200);
        }
    }

    private static long rejected(LocalExchange exchange) {
        return exchange.await(TARGET, "reachable", _ -> true).counters().getOrDefault("peers.messages-rejected", 0L);
    }

    private static void awaitHearing(LocalExchange exchange, RawLink link, boolean isHeard) {
        exchange.await(TARGET, isHeard ? "hearing the liar" : "ignoring the liar", status -> {
            link.send(new ViewQuery(0));
            return status.alive().get(LIAR) == isHeard;
        });
    }

    private static RawLink asLiar(LocalExchange exchange, Lane lane) {
        var identity = LocalIdentity.ofNode(
                exchange.roster(),
                0,
                LIAR,
                KeyFile.read(exchange.folder().keyFile(LIAR)).signing());
        return new RawLink(
                identity, TARGET, exchange.roster().group(0).node(TARGET).peerAddress(), lane.ordinal());
    }
}
