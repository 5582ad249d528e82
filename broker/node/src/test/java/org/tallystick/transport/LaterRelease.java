package org.tallystick.transport;

import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;

/** Lets a test pose as a node that also speaks the next level. */
public final class LaterRelease {
    private LaterRelease() {}

    public static LocalIdentity node(Roster roster, int member, SigningKey key) {
        var levels = new LevelRange(FormatLevel.LATEST, FormatLevel.LATEST + 1);
        return new LocalIdentity(levels, new LatestRoster(roster), new RemoteIdentity.Node(0, member), key);
    }
}
