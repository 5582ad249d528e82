package org.tallystick.transport;

import java.security.PublicKey;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Purpose;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.TransportException.Reason;

/** "Whoever holds this TLS key is this node or app", signed by that node or app. It travels in the certificate. */
record Claim(int version, Digest exchange, Peer peer, Signature signature) implements Encodable {
    /** The version of everything spoken over a connection. It comes first, so that the rest may change. */
    static final int VERSION = 1;

    static Claim sign(Roster roster, Peer self, SigningKey key, PublicKey tlsKey) {
        return new Claim(VERSION, roster.exchange(), self, key.sign(message(roster.exchange(), self, tlsKey)));
    }

    /** Returns who holds {@code tlsKey}. That the other end holds it is what the TLS handshake has shown. */
    static Peer verify(byte[] encoded, PublicKey tlsKey, Roster roster) throws TransportException {
        try {
            int version = new ByteReader(encoded).u16();
            if (version != VERSION) {
                throw new TransportException(
                        Reason.WRONG_VERSION,
                        "one end speaks protocol version " + version + " and the other " + VERSION
                                + ". Upgrade the older one.");
            }
            Claim claim = ByteReader.decode(encoded, Claim::read);
            claim.check(tlsKey, roster);
            return claim.peer;
        } catch (MalformedException e) {
            throw new TransportException(Reason.MALFORMED, "the certificate is malformed: " + e.getMessage(), e);
        }
    }

    private void check(PublicKey tlsKey, Roster roster) throws TransportException {
        if (!exchange.equals(roster.exchange())) {
            throw new TransportException(
                    Reason.WRONG_EXCHANGE,
                    "the two ends belong to different exchanges, " + exchange + " and " + roster.exchange() + " ("
                            + roster.name() + "). Check the address, and that both use the same roster.json.");
        }
        if (!keyIn(roster).verifies(message(exchange, peer, tlsKey), signature)) {
            throw new TransportException(
                    Reason.UNKNOWN_KEY,
                    "the key presented is not that of " + describe(peer, roster)
                            + ". Check that the key file belongs with the roster or credential.");
        }
    }

    private VerifyingKey keyIn(Roster roster) throws TransportException {
        if (peer instanceof Peer.App app) {
            if (!app.credential().isValidIn(roster)) {
                throw new TransportException(
                        Reason.INVALID_CREDENTIAL,
                        "the credential of app " + app.credential().app().name()
                                + " was not issued by its member's authority. Ask the member for a new one.");
            }
            return app.credential().app().keys().signing();
        }
        var node = (Peer.Node) peer;
        if (node.group() >= roster.groups().size()
                || node.member() >= roster.members().size()) {
            throw new TransportException(Reason.UNKNOWN_KEY, "the roster has no such node: " + node);
        }
        return roster.group(node.group()).node(node.member()).keys().signing();
    }

    static String describe(Peer peer, Roster roster) {
        if (peer instanceof Peer.Node node) {
            return "the node of " + roster.memberName(node.member()) + " in group " + node.group();
        }
        AppId app = ((Peer.App) peer).credential().app();
        return "app " + app.name() + " of " + roster.memberName(app.member());
    }

    private static byte[] message(Digest exchange, Peer peer, PublicKey tlsKey) {
        return Purpose.TLS_KEY.message(
                exchange, out -> out.u16(VERSION).put(peer).bytes(tlsKey.getEncoded()));
    }

    private static Claim read(ByteReader in) {
        return new Claim(in.u16(), Digest.read(in), Peer.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(version).put(exchange).put(peer).put(signature);
    }
}
