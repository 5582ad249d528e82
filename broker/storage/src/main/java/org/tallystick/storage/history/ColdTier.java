package org.tallystick.storage.history;

import java.io.IOException;
import java.util.Optional;
import org.tallystick.ledger.log.Retention;

/**
 * Where the blocks lie that have left the disk. Thread-safe. An {@link IOException} means that it cannot be reached, and says nothing
 * about what it holds. A {@code ColdReadException} is passed on to the reader.
 */
public interface ColdTier {
    /** Uses a block of this node's log that holds the height. Empty if it has no good one. */
    <T> Optional<T> use(int partition, long height, BlockUse<T> use) throws IOException;

    /** True if all that it has of a height which the log has kept is whole, but under certificates that a recovery has given up. */
    boolean lacksOnlyACertificate(int partition, long height) throws IOException;

    /** The greatest height between these two at which one of its blocks is known to end, or else {@code above}. */
    long lastEndBetween(int partition, long above, long below) throws IOException;

    /** The heights that its objects' names claim, from that one on. */
    HeightSet heightsNamedFrom(int partition, long height) throws IOException;

    /** False if such a topic's batches expire before they would leave the disk. */
    boolean takes(Retention retention);

    /** See {@link org.tallystick.storage.archive.TrimState#coolingMillis}. */
    long coolingMillis();
}
