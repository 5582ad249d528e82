package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.catchup.ParentCheck;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** While the groups below group 0 are down, all further ones call it. Each call costs it a handshake. */
@Timeout(300)
class FurtherDescendantsTest implements Acceptor {
    private static final int GROUPS = 37;
    private static final int LAST = GROUPS - 1;

    private final List<Long> calledAtNanos = new CopyOnWriteArrayList<>();
    private final ChildLinks children = new ChildLinks(0, _ -> Optional.empty(), new SimpleMeterRegistry());

    @Test
    void oneThatMustGiveWayWaitsForTheOthersTurns(@TempDir Path folder) throws IOException, InterruptedException {
        ExchangeFolder files = Founding.onLoopback(folder, 4, GROUPS);
        Address address = files.roster().group(0).node(0).peerAddress();
        try (children;
                var transport = new Transport("root", 1);
                var loops = new PeerLoops(0, 1);
                Listener _ = transport.listen(
                        new InetSocketAddress(address.host(), address.port()),
                        identityIn(files, 0),
                        LinkLimits.CLIENT,
                        100,
                        this)) {
            var links = new ParentLinks(LAST, identityIn(files, LAST), loops, new SimpleMeterRegistry());
            while (calledAtNanos.size() < 2) {
                links.ask(0, 0, new ParentQuestion(0, 0, ParentCheck.NO_STAMP), (_, _) -> {});
                Thread.sleep(100);
            }
        }

        assertThat(Duration.ofNanos(calledAtNanos.get(1) - calledAtNanos.get(0)))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    private static LocalIdentity identityIn(ExchangeFolder files, int group) {
        return LocalIdentity.ofNode(
                files.roster(), group, 0, KeyFile.read(files.keyFile(0, group)).signing());
    }

    @Override
    public void check(RemoteIdentity peer, int lane) {}

    @Override
    public ConnectionHandler accept(Connection connection) {
        calledAtNanos.add(System.nanoTime());
        var _ = connection.loop().schedule(connection::close, 200_000);
        return children.accept(connection);
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {}

    @Override
    public long frameBudgetBytes() {
        return Long.MAX_VALUE;
    }
}
