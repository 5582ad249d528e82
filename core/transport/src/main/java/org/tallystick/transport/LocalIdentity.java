package org.tallystick.transport;

import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;

/** Who this end is, and the roster by which it judges the other end. Make one for each app or node, and keep it. */
public final class LocalIdentity {
    private final LevelRange levels;
    private final LatestRoster rosters;
    private final RemoteIdentity self;
    private final SigningKey key;
    private @Nullable X509Certificate certificate;

    LocalIdentity(LevelRange levels, LatestRoster rosters, RemoteIdentity self, SigningKey key) {
        this.levels = levels;
        this.rosters = rosters;
        this.self = self;
        this.key = key;
    }

    public static LocalIdentity ofNode(Roster roster, int group, int member, SigningKey key) {
        return ofNode(new LatestRoster(roster), group, member, key);
    }

    /** Its connections tell {@code rosters} of each change that they hear of. */
    public static LocalIdentity ofNode(LatestRoster rosters, int group, int member, SigningKey key) {
        return new LocalIdentity(LevelRange.OWN, rosters, new RemoteIdentity.Node(group, member), key);
    }

    public static LocalIdentity ofFutureNode(LatestRoster rosters, int group, SigningKey key) {
        return new LocalIdentity(
                LevelRange.OWN, rosters, new RemoteIdentity.FutureNode(group, key.verifyingKey()), key);
    }

    public static LocalIdentity of(ClientProfile profile) {
        return ofApp(profile.roster(), profile.credential(), profile.keys().signing());
    }

    public static LocalIdentity ofApp(Roster roster, Credential credential, SigningKey key) {
        return ofApp(new LatestRoster(roster), credential, key);
    }

    public static LocalIdentity ofApp(LatestRoster rosters, Credential credential, SigningKey key) {
        return new LocalIdentity(LevelRange.OWN, rosters, new RemoteIdentity.App(credential), key);
    }

    public Roster roster() {
        return rosters.get();
    }

    LatestRoster rosters() {
        return rosters;
    }

    /** From now on this end also knows that roster's groups, and its changes if it has their proofs. */
    public void learn(Roster other) {
        rosters.learn(other);
    }

    synchronized X509Certificate certificate() {
        if (certificate == null) {
            certificate = TlsKey.certify(IdentityClaim.sign(levels, roster(), self, key, TlsKey.publicKey()));
        }
        return certificate;
    }
}
