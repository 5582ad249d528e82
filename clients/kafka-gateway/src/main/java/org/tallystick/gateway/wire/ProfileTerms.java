package org.tallystick.gateway.wire;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.config.SecretTopics;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;

/** What an app's client takes from its profile for as long as it runs. The roster is not among it, since the client follows that by itself. */
public record ProfileTerms(Trust trust, int home, List<MirrorAddress> mirrors) {
    /** Who it is, and what it keeps secret. No user may be served under another's. */
    public record Trust(
            AppId app, String pass, String wrappedSecrets, Set<Member> authorities, List<SecretTopics> secretTopics) {}

    public static ProfileTerms of(ClientProfile profile) {
        TopicKeyring keyring = profile.keyring();
        var trust = new Trust(
                profile.credential().app(),
                HexFormat.of().formatHex(keyring.pass().encode()),
                keyring.wrappedSecrets(),
                keyring.trustedAuthorities(),
                keyring.secretTopics());
        return new ProfileTerms(trust, profile.home(), profile.mirrors());
    }
}
