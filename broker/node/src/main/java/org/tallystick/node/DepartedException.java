package org.tallystick.node;

import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Seat;

/** The node's member has left the exchange. All that remains for it to do is its {@link Farewell}. */
final class DepartedException extends ConfigException {
    private static final long serialVersionUID = 1;

    private final transient Seat seat;
    private final transient Supplier<Stream<SigningKey>> keys;

    /** @param keys those that the node may still have */
    DepartedException(Seat seat, Path dataFolder, Supplier<Stream<SigningKey>> keys) {
        super(Farewell.headline(seat) + ", so this node has no part in it. Its data in " + dataFolder
                + " is unchanged, and `tally audit` can still check it. Destroy its key files.");
        this.seat = seat;
        this.keys = keys;
    }

    Seat seat() {
        return seat;
    }

    Stream<SigningKey> keys() {
        return keys.get();
    }
}
