package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.transport.TransportException.Reason;

/** What one connection needs only until it has opened: who may be at the other end, and how far that has been shown. */
final class ConnectionSetup {
    final Greeting greeting;
    final RosterSync news;
    private final FrameBudgets budgets;
    private final Runnable afterHandshake;
    private @Nullable RemoteIdentity peer;

    /** A listener's, whose key is newer than this end's roster. It is checked when the listener has sent the changes. */
    private @Nullable X509Certificate unchecked;

    private boolean hasGreeted;

    /** @param afterHandshake runs when the handshake has succeeded, and again when the connection has closed */
    ConnectionSetup(LatestRoster rosters, Greeting greeting, FrameBudgets budgets, Runnable afterHandshake) {
        this.news = new RosterSync(rosters);
        this.greeting = greeting;
        this.budgets = budgets;
        this.afterHandshake = afterHandshake;
    }

    /** Checks whose key has finished the handshake. Returns the decoder for that peer's frames. */
    FrameDecoder identify(Connection connection, SSLEngine engine) throws TransportException {
        afterHandshake.run();
        try {
            var certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
            IdentityClaim claim = IdentityClaim.decode(TlsKey.claimIn(certificate));
            if (greeting instanceof Greeting.Caller caller
                    && caller.expected() instanceof ExpectedPeer.OfNode called
                    && claim.peer().equals(called.node())
                    && claim.isAheadOf(news.roster())) {
                unchecked = certificate;
            } else {
                check(certificate);
            }
            connection.agreeOnLevel(claim.levels());
            greeting.onIdentified(connection, claim.peer());
            peer = claim.peer();
            return new FrameDecoder(budgets.of(peer));
        } catch (SSLPeerUnverifiedException e) {
            throw new TransportException(Reason.UNKNOWN_KEY, "no certificate was presented", e);
        }
    }

    /** A caller whose key is retired is refused only later, once it has been shown that. */
    private void check(X509Certificate certificate) throws TransportException {
        news.onIdentified(
                IdentityClaim.decode(TlsKey.claimIn(certificate)).check(certificate.getPublicKey(), news.roster()));
        if (greeting instanceof Greeting.Caller) {
            news.requireCurrentPeer();
        }
    }

    /** Only the end that was called may send more than a few bytes before the connection opens. */
    int maxFrameBytes() {
        return greeting instanceof Greeting.Caller ? EpochProof.MAX_BYTES : Greeting.MAX_FRAME_BYTES;
    }

    /** Returns true if the frame was a change of the roster, which may come ahead of the listener's answer. */
    boolean takeNews(ByteBuffer payload) {
        return greeting instanceof Greeting.Caller && news.take(payload);
    }

    /** A frame has come while the connection is not open. */
    void onFrame(Connection connection, ByteBuffer payload) throws TransportException {
        if (peer == null || hasGreeted) {
            throw new TransportException(Reason.MALFORMED, "a frame came before the greeting was over");
        }
        hasGreeted = true;
        if (unchecked != null) {
            check(unchecked);
            unchecked = null;
        }
        greeting.onFirstFrame(connection, peer, payload);
    }

    void onClosed() {
        afterHandshake.run();
    }
}
