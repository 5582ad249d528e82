package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.TransportException.Reason;

/** What one connection needs only until it has opened: who may be at the other end, and how far that has been shown. */
final class Opening {
    final Greeting greeting;
    private final Roster roster;
    private final FrameBudgets budgets;
    private final Runnable afterHandshake;
    private @Nullable Peer peer;
    private boolean hasGreeted;

    /** @param afterHandshake runs when the handshake has succeeded, and again when the connection has closed */
    Opening(Roster roster, Greeting greeting, FrameBudgets budgets, Runnable afterHandshake) {
        this.roster = roster;
        this.greeting = greeting;
        this.budgets = budgets;
        this.afterHandshake = afterHandshake;
    }

    /** Checks whose key has finished the handshake. Returns the decoder for that peer's frames. */
    FrameDecoder identify(Connection connection, SSLEngine engine) throws TransportException {
        afterHandshake.run();
        try {
            var certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
            Peer verified = TlsKey.verify(certificate, roster);
            greeting.onIdentified(connection, verified);
            peer = verified;
            return new FrameDecoder(budgets.of(verified));
        } catch (SSLPeerUnverifiedException e) {
            throw new TransportException(Reason.UNKNOWN_KEY, "no certificate was presented", e);
        }
    }

    /** A frame has come while the connection is not open. */
    void onFrame(Connection connection, ByteBuffer payload) throws TransportException {
        if (peer == null || hasGreeted) {
            throw new TransportException(Reason.MALFORMED, "a frame came before the greeting was over");
        }
        hasGreeted = true;
        greeting.onFirstFrame(connection, peer, payload);
    }

    void onClosed() {
        afterHandshake.run();
    }
}
