package org.tallystick.consensus.durable;

import java.util.Optional;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * The certified log, for reading. Thread-safe, and it may wait for the disk. It holds what has been synced, so it trails
 * the replica's announcements by one flush. Damaged data throws {@link DamagedHistoryException}.
 */
public interface History {
    /** The highest certified height that can be read: 0 for an empty or unknown partition. */
    long height(int partition);

    /**
     * The batches that follow {@code afterHeight}, ending at the last certificate that lies within
     * {@code softLimitBytes} and the limits of a range, or else at the first certificate there is.
     */
    Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes);

    /** The height of the batch that holds this offset. */
    Optional<Long> heightOfOffset(int partition, long offset);

    /** The height of the batch that holds this publisher's sequence number. */
    Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence);

    /** The height of the batch that holds this publisher's latest slice. */
    Optional<Long> heightOfLatest(int partition, PublisherId publisher);
}
