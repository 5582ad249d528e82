package org.tallystick.node.local;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** Asks nodes for their status, over a new connection each time. Thread-safe. */
public final class StatusProbe implements AutoCloseable {
    private final Transport transport = new Transport("status-probe", 1);
    private final LocalIdentity identity;

    public StatusProbe(ClientProfile profile) {
        identity = LocalIdentity.of(profile);
    }

    /** Fails with a {@link TransportException} or a {@code TimeoutException} if the node does not answer. */
    public CompletableFuture<NodeStatus> ask(int member, int group, boolean withViews, Duration timeout) {
        var answer = new CompletableFuture<NodeStatus>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        Connection connection = transport.connect(
                transport.nextLoop(),
                identity,
                new RemoteIdentity.Node(group, member),
                LinkLimits.CLIENT.withHandshakeTimeout(timeout),
                new Query(withViews, answer));
        answer.whenComplete((_, _) -> connection.close());
        return answer;
    }

    @Override
    public void close() {
        transport.close();
    }

    private record Query(boolean withViews, CompletableFuture<NodeStatus> answer) implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            connection.send(new ToNode.StatusQuery(0, withViews));
        }

        @Override
        public void onFrame(Connection connection, ByteBuffer payload) {
            if (ByteReader.decode(payload, ToClient::read) instanceof ToClient.Status status) {
                answer.complete(status.status());
            }
        }

        @Override
        public void onClose(Connection connection, TransportException cause) {
            answer.completeExceptionally(cause);
        }
    }
}
