package org.tallystick.transport;

import java.security.PublicKey;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.TransportException.Reason;

/**
 * "Whoever holds this TLS key is this node or app", signed by that node or app. It travels in the certificate.
 *
 * @param levels they come first, so that the rest may change. They are signed, so that nobody in between can lower them
 * @param keyEpoch that in which a node's key came in, or 0 for an app. It only says which key to check with
 */
record IdentityClaim(LevelRange levels, Digest exchange, RemoteIdentity peer, int keyEpoch, Signature signature)
        implements Encodable {

    /** @param key a node's own, or the authority key that issued an app's credential. It may have been retired */
    record Holder(RemoteIdentity peer, VerifyingKey key) {
        boolean isCurrent(Roster roster) {
            if (peer instanceof RemoteIdentity.App app) {
                return roster.seatHistory()
                        .issuersOf(app.credential().app().member())
                        .contains(key);
            }
            return !(peer instanceof RemoteIdentity.Node node)
                    || roster.group(node.group())
                            .node(node.member())
                            .keys()
                            .signing()
                            .equals(key);
        }

        void requireCurrent(Roster roster) throws TransportException {
            if (isCurrent(roster)) {
                return;
            }
            throw peer instanceof RemoteIdentity.App app
                    ? new TransportException(
                            Reason.INVALID_CREDENTIAL,
                            "the credential of app " + app.credential().app().name()
                                    + " is void, as the key that issued it is retired. Ask the member for a new one.")
                    : new TransportException(
                            Reason.UNKNOWN_KEY, "the members have retired this key of " + describe(peer, roster) + ".");
        }
    }

    static IdentityClaim sign(LevelRange levels, Roster roster, RemoteIdentity self, SigningKey key, PublicKey tlsKey) {
        int keyEpoch = self instanceof RemoteIdentity.Node node && isIn(roster, node)
                ? roster.keyPeriods(node.group(), node.member()).stream()
                        .filter(keyPeriod -> keyPeriod.key().equals(key.verifyingKey()))
                        .mapToInt(KeyPeriod::from)
                        .findFirst()
                        .orElse(0)
                : 0;
        return new IdentityClaim(
                levels,
                roster.exchange(),
                self,
                keyEpoch,
                key.sign(message(levels, roster.exchange(), self, keyEpoch, tlsKey)));
    }

    static IdentityClaim decode(byte[] encoded) throws TransportException {
        try {
            LevelRange.read(new ByteReader(encoded)).negotiate();
            return ByteReader.decode(encoded, IdentityClaim::read);
        } catch (MalformedException e) {
            throw new TransportException(Reason.MALFORMED, "the certificate is malformed: " + e.getMessage(), e);
        }
    }

    /** True if it cannot be checked before the roster has been brought up to date. */
    boolean isAheadOf(Roster roster) {
        return exchange.equals(roster.exchange()) && keyEpoch > roster.epoch();
    }

    /** Returns who holds {@code tlsKey}. That the other end holds it is what the TLS handshake has shown. */
    Holder check(PublicKey tlsKey, Roster roster) throws TransportException {
        if (!exchange.equals(roster.exchange())) {
            throw new TransportException(
                    Reason.WRONG_EXCHANGE,
                    "the two ends belong to different exchanges, " + exchange + " and " + roster.exchange() + " ("
                            + roster.name() + "). Check the address, and that both use the same roster.json.");
        }
        var holder = new Holder(peer, keyIn(roster));
        VerifyingKey signer = peer instanceof RemoteIdentity.App app
                ? app.credential().app().keys().signing()
                : holder.key;
        if (!signer.verifies(message(levels, exchange, peer, keyEpoch, tlsKey), signature)) {
            throw new TransportException(
                    Reason.UNKNOWN_KEY,
                    "the key presented is not that of " + describe(peer, roster)
                            + ". Check that the key file belongs with the roster or credential.");
        }
        return holder;
    }

    private VerifyingKey keyIn(Roster roster) throws TransportException {
        if (peer instanceof RemoteIdentity.App app) {
            VerifyingKey issuer = app.credential().issuerIn(roster);
            if (issuer == null) {
                throw new TransportException(
                        Reason.INVALID_CREDENTIAL,
                        "the credential of app " + app.credential().app().name()
                                + " was not issued by its member's authority. Ask the member for a new one.");
            }
            return issuer;
        }
        if (peer instanceof RemoteIdentity.FutureNode future) {
            return future.key();
        }
        var node = (RemoteIdentity.Node) peer;
        if (!isIn(roster, node)) {
            throw new TransportException(Reason.UNKNOWN_KEY, "the roster has no such node: " + node);
        }
        return roster.keyPeriods(node.group(), node.member()).stream()
                .filter(keyPeriod -> keyPeriod.from() == keyEpoch)
                .findFirst()
                .orElseThrow(() -> new TransportException(
                        Reason.UNKNOWN_KEY,
                        "the key presented for " + describe(peer, roster) + " claims to be of epoch " + keyEpoch
                                + ", and the roster of epoch " + roster.epoch() + " has no such key."))
                .key();
    }

    private static boolean isIn(Roster roster, RemoteIdentity.Node node) {
        return node.group() < roster.groups().size()
                && node.member() < roster.members().size();
    }

    static String describe(RemoteIdentity peer, Roster roster) {
        if (peer instanceof RemoteIdentity.Node node) {
            return "the node of " + roster.memberName(node.member()) + " in group " + node.group();
        }
        if (peer instanceof RemoteIdentity.FutureNode future) {
            return "a future member's node in group " + future.group();
        }
        AppId app = ((RemoteIdentity.App) peer).credential().app();
        return "app " + app.name() + " of " + roster.memberName(app.member());
    }

    private static byte[] message(
            LevelRange levels, Digest exchange, RemoteIdentity peer, int keyEpoch, PublicKey tlsKey) {
        return SignaturePurpose.TLS_KEY.message(
                exchange, out -> out.put(levels).put(peer).u32(keyEpoch).bytes(tlsKey.getEncoded()));
    }

    private static IdentityClaim read(ByteReader in) {
        return new IdentityClaim(
                LevelRange.read(in), Digest.read(in), RemoteIdentity.read(in), in.u32(), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(levels).put(exchange).put(peer).u32(keyEpoch).put(signature);
    }
}
