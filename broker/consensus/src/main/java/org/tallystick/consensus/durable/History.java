package org.tallystick.consensus.durable;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;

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

    /** Where {@link #read} meets damage that may lie only below that height: what follows, with a certificate that may be false. */
    default Optional<CertifiedRange> salvage(int partition, long afterHeight) {
        return Optional.empty();
    }

    /** The same without a certificate, where that may be all that is damaged. Nothing vouches for them. */
    default List<Batch> salvageBatches(int partition, long afterHeight) {
        return List.of();
    }

    /** Where {@link #read} meets damage that lies further on in a block: what precedes that, with a certificate that may be false. */
    default Optional<SoundStart> soundStart(int partition, long afterHeight) {
        return Optional.empty();
    }

    /**
     * By partition and in order, the untrimmed heights of which it finds no copy now. It reads no batch, and so finds no rot.
     *
     * @param coldEnds how far cold history goes on behind a gap at a log's end. That gap is then among the holes
     */
    default Map<Integer, List<HeightSpan>> holes(Map<Integer, Long> coldEnds) {
        return Map.of();
    }

    /**
     * Like {@link #read}, for a range that is only passed on: a store can copy checksummed bytes without decoding and
     * hashing them. It should end no later than the first certificate at or above {@code untilHeight}.
     */
    default Optional<EncodedRange> readEncoded(int partition, long afterHeight, long untilHeight, int softLimitBytes) {
        return read(partition, afterHeight, softLimitBytes).map(EncodedRange::of);
    }

    /** One batch. A store need not decode and hash the others that share its certificate, which may be a hundred. */
    default Optional<CertifiedBatch> readBatch(int partition, long height) {
        return read(partition, height - 1, 1)
                .map(range -> new CertifiedBatch(range.first(), CertifiedHeader.of(range, 0)));
    }

    /** The latest checkpoint. Batches up to the height of its {@code start} cannot be read. */
    Optional<CertifiedCheckpoint> checkpoint(int partition);

    /** The latest checkpoint in this log. It is another only after a jump, while the proof of the trim point is not among its batches. */
    default Optional<CertifiedCheckpoint> ownCheckpoint(int partition) {
        return checkpoint(partition);
    }

    /** The trim point's height, without a wait for the disk: 0 while nothing is trimmed. */
    long startHeight(int partition);

    /** The state at the trim point, with the proof. Empty while nothing is trimmed. */
    Optional<LogStart> logStart(int partition);

    /** The path of the chain hash at {@code height} in the history tree of {@code size} batches. Empty if that height is trimmed. */
    Optional<InclusionProof> proveHistory(int partition, long height, long size);

    /** The height of the first batch that can be read and whose time is not before this. */
    Optional<Long> heightOfTime(int partition, long timeMillis);

    /** The height of the first checkpoint that can be read and whose time is not before this. */
    Optional<Long> heightOfCheckpoint(int partition, long timeMillis);

    /** The sequence table just before the batch at this height. Empty if that batch is trimmed. */
    Optional<SequenceTable> sequencesBefore(int partition, long height);

    /** The height of the batch that holds this offset. */
    Optional<Long> heightOfOffset(int partition, long offset);

    /** The height of the batch that holds this publisher's sequence number, even if the ID has expired and its row has gone. */
    Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence);

    /** The height of the batch that holds this publisher's latest slice. */
    Optional<Long> heightOfLatest(int partition, PublisherId publisher);
}
