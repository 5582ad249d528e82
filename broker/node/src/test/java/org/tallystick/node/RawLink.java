package org.tallystick.node;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** A connection on which a test may send anything, and wait for what comes back. */
final class RawLink implements ConnectionHandler, AutoCloseable {
    private static final Transport TRANSPORT = new Transport("test", 2);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Connection connection;
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final CompletableFuture<TransportException> closed = new CompletableFuture<>();
    private final BlockingQueue<ToClient> answers = new LinkedBlockingQueue<>();

    RawLink(LocalIdentity self, int member, Address address, int lane) {
        this(self, new RemoteIdentity.Node(0, member), address, lane);
    }

    RawLink(LocalIdentity self, RemoteIdentity.Node node, Address address, int lane) {
        connection = TRANSPORT.connect(
                TRANSPORT.nextLoop(),
                self,
                node,
                address,
                lane,
                LinkLimits.CLIENT.withHandshakeTimeout(PATIENCE),
                this);
    }

    void send(Encodable message) {
        if (!trySend(message)) {
            throw new AssertionError("The message was not sent. Closed by: " + closed.getNow(null));
        }
    }

    boolean trySend(Encodable message) {
        return opened.join() && connection.send(message);
    }

    /** The next answer of this kind. Others are skipped. */
    <T extends ToClient> T await(Class<T> kind) {
        return kind.cast(await(kind::isInstance));
    }

    ToClient await(Predicate<ToClient> wanted) {
        var skipped = new ArrayList<ToClient>();
        try {
            for (ToClient answer;
                    (answer = answers.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS)) != null;
                    skipped.add(answer)) {
                if (wanted.test(answer)) {
                    return answer;
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        throw new AssertionError("The answer did not come. Others: " + skipped + ". Closed by: " + closed.getNow(null));
    }

    boolean isOpen() {
        return opened.join() && !closed.isDone();
    }

    TransportException awaitClose() {
        return closed.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    @Override
    public void onOpen(Connection open) {
        opened.complete(true);
    }

    @Override
    public void onFrame(Connection from, ByteBuffer payload) {
        answers.addAll(ByteReader.decode(payload, ProofFrame::messagesOf));
    }

    @Override
    public void onClose(Connection ended, TransportException cause) {
        opened.complete(false);
        closed.complete(cause);
    }

    @Override
    public void close() {
        connection.close();
    }
}
