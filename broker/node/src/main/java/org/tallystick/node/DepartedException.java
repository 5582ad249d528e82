package org.tallystick.node;

import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Seat;

/** The node's member has left the exchange. All that remains for it to do is its {@link Farewell}. */
final class DepartedException extends ConfigException {
    private static final long serialVersionUID = 1;

    private final transient Seat seat;
    private final transient GroupFiles files;

    DepartedException(Seat seat, GroupFiles files) {
        super(Farewell.headline(seat) + ", so this node has no part in it. Its data in " + files.data()
                + " is unchanged, and `tally audit` can still check it. Destroy its key files.");
        this.seat = seat;
        this.files = files;
    }

    Seat seat() {
        return seat;
    }

    GroupFiles files() {
        return files;
    }
}
