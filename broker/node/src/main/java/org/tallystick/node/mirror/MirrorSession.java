package org.tallystick.node.mirror;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.serving.NodeDurations;
import org.tallystick.serving.ReadRights;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.WireFrame;

/** One app's connection to a mirror. It answers only {@link ToNode.Fetch}. All but {@link #read} runs on the connection's loop. */
final class MirrorSession implements ConnectionHandler {
    private final Mirror mirror;
    private final Connection connection;
    private final AppId app;
    private int openRequests;
    /** Of the mirror's memory, for answers that wait behind a full socket. */
    private int heldKib;

    private boolean isBlocked;
    private long drains;

    MirrorSession(Mirror mirror, Connection connection) {
        this.mirror = mirror;
        this.connection = connection;
        app = ((RemoteIdentity.App) connection.peer()).credential().app();
        mirror.connections.increment();
    }

    @Override
    public void onOpen(Connection opened) {
        connection.send(new ToClient.StandingIs(Standing.CURRENT));
    }

    @Override
    public void onFrame(Connection from, ByteBuffer payload) {
        if (!(ByteReader.decode(payload, ToNode::read) instanceof ToNode.Fetch fetch)) {
            throw new MalformedException("a mirror answers only Fetch");
        }
        MalformedException.require(++openRequests <= ToNode.MAX_MIRROR_REQUESTS, "too many requests are open");
        if (mirror.places.tryAcquire()) {
            mirror.readers.execute(() -> read(fetch));
        } else {
            answer(fetch, List.of(), QueryError.BUSY, 0);
        }
    }

    private void read(ToNode.Fetch fetch) {
        // The first range and the last come on top.
        int kib = (Math.min(fetch.softLimitBytes(), ToNode.MAX_MIRRORED_BYTES) + Limits.MIB) / Limits.KIB;
        mirror.memory.acquireUninterruptibly(kib);
        List<byte[]> frames = List.of();
        QueryError error = QueryError.UNAVAILABLE;
        try {
            ReadRights rights = mirror.rights.current();
            QueryError refusal = refusalBy(rights, fetch.partition());
            if (rights != null && refusal == null && connection.isOpen()) {
                int group = rights.groupOf(fetch.partition()).orElseThrow();
                frames =
                        mirror.source.answer(fetch, group, rights.head.height(), rights.retentionOf(fetch.partition()));
            }
            error = refusal;
        } catch (IOException e) {
            mirror.storeFailures.increment();
            Mirror.LOG.warn(
                    LogLimiter.onceAPeriod("mirror-store"), "Subscribers are sent to the members. {}", e.getMessage());
        } finally {
            mirror.places.release();
            List<byte[]> found = frames;
            QueryError failure = error;
            connection.loop().execute(() -> answer(fetch, found, failure, kib));
        }
    }

    private @Nullable QueryError refusalBy(@Nullable ReadRights rights, int partition) {
        if (rights == null) {
            return QueryError.UNAVAILABLE;
        } else if (rights.groupOf(partition).isEmpty()) {
            return QueryError.UNKNOWN_PARTITION;
        }
        return rights.mayRead(app, partition, System.currentTimeMillis()) ? null : QueryError.FORBIDDEN;
    }

    /** The right is checked again, since the store may have taken long. */
    private void answer(ToNode.Fetch fetch, List<byte[]> frames, @Nullable QueryError failure, int kib) {
        openRequests--;
        QueryError error = failure != null ? failure : refusalBy(mirror.rights.current(), fetch.partition());
        if (error != null) {
            mirror.refusals.increment();
            connection.send(new ToClient.Failed(fetch.id(), fetch.partition(), error));
        } else {
            for (byte[] frame : frames) {
                mirror.sentBytes.add(connection.send(WireFrame.wrapping(frame)) ? frame.length : 0);
            }
            connection.send(new ToClient.Fetched(fetch.id(), fetch.partition(), null));
        }
        heldKib += kib;
        if (connection.isWritable() || !connection.isOpen()) {
            release();
        } else if (!isBlocked) {
            isBlocked = true;
            // An app that does not read asks for no more, and keeps the memory no longer than an honest one would wait.
            connection.setReading(false);
            long drainsBefore = drains;
            var _ = connection
                    .loop()
                    .schedule(() -> closeUnlessDrainedSince(drainsBefore), NodeDurations.GIVE_UP_MICROS);
        }
    }

    private void closeUnlessDrainedSince(long drainsBefore) {
        if (drains == drainsBefore) {
            connection.close();
        }
    }

    private void release() {
        mirror.memory.release(heldKib);
        heldKib = 0;
        isBlocked = false;
        drains++;
        connection.setReading(true);
    }

    @Override
    public void onWritable(Connection writable) {
        release();
    }

    @Override
    public void onClose(Connection closed, TransportException cause) {
        mirror.connections.decrement();
        release();
    }
}
