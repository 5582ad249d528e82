package org.tallystick.transport;

import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/** Who this end is, and the roster by which it judges the other end. Make one for each app or node, and keep it. */
public final class Identity {
    private volatile Roster roster;
    private final Peer self;
    private final SigningKey key;
    private @Nullable X509Certificate certificate;

    private Identity(Roster roster, Peer self, SigningKey key) {
        this.roster = roster;
        this.self = self;
        this.key = key;
    }

    public static Identity ofNode(Roster roster, int group, int member, SigningKey key) {
        return new Identity(roster, new Peer.Node(group, member), key);
    }

    public static Identity ofApp(Roster roster, Credential credential, SigningKey key) {
        return new Identity(roster, new Peer.App(credential), key);
    }

    public Roster roster() {
        return roster;
    }

    /** From now on this end also knows the nodes of the groups that have been added. */
    public synchronized void learn(Roster grown) {
        if (grown.groups().size() > roster.groups().size()) {
            roster = grown;
        }
    }

    synchronized X509Certificate certificate() {
        if (certificate == null) {
            certificate = TlsKey.certify(Claim.sign(roster, self, key, TlsKey.publicKey()));
        }
        return certificate;
    }
}
