package org.tallystick.acceptance.promises;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** Puts any bytes into the governance log, as a client with no scruples would. */
public final class RawCommands implements ConnectionHandler {
    private final ToNode.Publish request;
    private final CompletableFuture<ToClient> logged = new CompletableFuture<>();

    private RawCommands(ToNode.Publish request) {
        this.request = request;
    }

    /** The app must be new to the log. */
    public static void log(Identity app, List<byte[]> commands) {
        var records = Records.of(commands);
        AppId id = app.credential().app();
        var header = new SliceHeader(
                new PublisherId(id, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, records.count(), records.root());
        var slice = new Slice(
                header,
                Authorship.sign(
                                app.roster().exchange(),
                                app.credential(),
                                app.keys().signing(),
                                List.of(header))
                        .getFirst(),
                records);
        var handler =
                new RawCommands(new ToNode.Publish(List.of(new Submission(slice, Authenticator.of(List.of(), slice)))));
        try (var transport = new Transport("raw-commands", 1)) {
            var self = org.tallystick.transport.LocalIdentity.ofApp(
                    app.roster(), app.credential(), app.keys().signing());
            transport.connect(
                    transport.nextLoop(), self, new RemoteIdentity.Node(0, id.member()), LinkLimits.CLIENT, handler);
            Wait.on(handler.logged);
        }
    }

    @Override
    public void onOpen(Connection connection) {
        connection.send(request);
    }

    @Override
    public void onFrame(Connection connection, ByteBuffer frame) {
        switch (ByteReader.decode(frame, ProofFrame::messagesOf).getFirst()) {
            case ToClient.Logged proof -> logged.complete(proof);
            case ToClient.Refused _ -> connection.loop().schedule(() -> connection.send(request), 100_000);
            default -> {}
        }
    }

    @Override
    public void onClose(Connection connection, TransportException cause) {
        logged.completeExceptionally(cause);
    }
}
