package org.tallystick.client.model;

import java.util.List;
import org.tallystick.config.MirrorAddress;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/** Who the client is, and the roster, which is all that it trusts. */
public record Identity(
        Roster roster, Credential credential, PrivateKeys keys, TopicKeyring keyring, List<MirrorAddress> mirrors) {
    /** For an app that knows no mirrors. */
    public Identity(Roster roster, Credential credential, PrivateKeys keys, TopicKeyring keyring) {
        this(roster, credential, keys, keyring, List.of());
    }

    /** For an app that uses no encrypted topic. */
    public Identity(Roster roster, Credential credential, PrivateKeys keys) {
        this(roster, credential, keys, TopicKeyring.EMPTY);
    }
}
