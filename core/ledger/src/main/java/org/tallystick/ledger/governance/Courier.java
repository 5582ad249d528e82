package org.tallystick.ledger.governance;

import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;

/**
 * The app that carries a member's proposals and votes to the governance log. It has no power, since those are signed by the
 * authority. But it has a share of the log to itself, so that a stolen app cannot use up the room for its own revocation.
 */
public final class Courier {
    public static final String NAME = AppId.COURIER;
    /** On average, within one slice. */
    public static final int MAX_COMMAND_BYTES = 8 * Limits.KIB;

    private Courier() {}

    /** True for the slices for which a node keeps room, however busy it is. */
    public static boolean carriesGovernance(SliceHeader slice) {
        return slice.partition() == Catalog.GOVERNANCE_PARTITION
                && is(slice.publisher().app());
    }

    public static boolean is(AppId app) {
        return app.name().equals(NAME);
    }
}
