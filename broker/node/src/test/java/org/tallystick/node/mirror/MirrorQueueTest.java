package org.tallystick.node.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

class MirrorQueueTest {
    @TempDir
    Path folder;

    @Test
    void theRequestsOfClosedConnectionsCountUntilAReaderHasDroppedThem() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        var config = new MirrorConfig(files.issue(0, "mirror"), FreePorts.next(), null, null, List.of());
        ClientProfile app = files.issue(1, "app");
        var catalog = new Catalog(files.roster());
        try (var transport = new Transport("asking", 1);
                var mirror = new Mirror(
                        config,
                        (_, _, _, _) -> List.of(),
                        reader -> CompletableFuture.completedFuture(Optional.of(reader.apply(catalog))),
                        files::roster)) {
            // As if a store that hangs held all the memory, and a crowd had taken all places but two.
            int memoryKib = mirror.memory.drainPermits();
            mirror.places.acquire(Mirror.MAX_REQUESTS - 2);

            assertThat(firstAnswer(transport, config, app, 3)).isEqualTo(new ToClient.Failed(2, 1, QueryError.BUSY));
            assertThat(firstAnswer(transport, config, app, 1)).isEqualTo(new ToClient.Failed(0, 1, QueryError.BUSY));

            mirror.memory.release(memoryKib);
            assertThat(mirror.places.tryAcquire(2, 1, TimeUnit.MINUTES)).isTrue();
            mirror.places.release(2);
            assertThat(firstAnswer(transport, config, app, 1))
                    .isEqualTo(new ToClient.Failed(0, 1, QueryError.UNKNOWN_PARTITION));
        }
    }

    /** On a connection of its own, which it then closes. */
    private static ToClient firstAnswer(Transport transport, MirrorConfig mirror, ClientProfile app, int requests)
            throws InterruptedException {
        BlockingQueue<ToClient> answers = new LinkedBlockingQueue<>();
        transport.connect(
                transport.nextLoop(), LocalIdentity.of(app), mirror.name(), LinkLimits.CLIENT, new ConnectionHandler() {
                    @Override
                    public void onFrame(Connection connection, ByteBuffer payload) {
                        ToClient message = ByteReader.decode(payload, ToClient::read);
                        if (message instanceof ToClient.StandingIs) {
                            for (int id = 0; id < requests; id++) {
                                connection.send(new ToNode.Fetch(id, 1, 0, 0, 1));
                            }
                        } else {
                            answers.add(message);
                            connection.close();
                        }
                    }

                    @Override
                    public void onClose(Connection connection, TransportException cause) {}
                });
        return answers.poll(1, TimeUnit.MINUTES);
    }
}
