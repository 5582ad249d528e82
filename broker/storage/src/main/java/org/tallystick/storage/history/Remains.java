package org.tallystick.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;

/** What a disk or an object store still has of one partition's log, through any gaps and damage. */
public interface Remains {
    /** What may be a batch, or its first slices. Nothing vouches for it, and any of them may be altered. */
    record Fragment(BatchHeader header, List<Slice> slices) {
        public static Fragment of(Batch batch) {
            return new Fragment(batch.header(), batch.slices());
        }
    }

    /** The lowest height above this one of which it may have anything, or {@link Long#MAX_VALUE}. */
    long nextAfter(long height);

    /** Undamaged batches that include this height. The caller must check the certificate's signatures. */
    Optional<CertifiedRange> rangeWith(long height) throws IOException;

    /** For a height that no range includes. */
    List<Fragment> fragmentsAt(long height) throws IOException;
}
