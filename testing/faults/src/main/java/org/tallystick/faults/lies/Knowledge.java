package org.tallystick.faults.lies;

import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * What the liars know of the past. In the simulator that is all that anyone has ever sent. A real node remembers little, and a
 * lie that needs more is then not told.
 */
public interface Knowledge {
    /** A genuine slice that its publisher may no longer publish, and the governance height to name beside it. */
    record Contraband(Submission submission, long governanceHeight) {}

    /** One that could come last in the entry's batch. */
    Optional<Contraband> contrabandFor(Proposal.Entry entry);

    /** Whether the batch was proposed before its parent, of that date, was certified. Accomplices must agree on it. */
    boolean isPipelined(Batch batch, long parentMillis);

    default Optional<Batch> batch(Digest hash) {
        return Optional.empty();
    }

    /** Empty unless the slice's publisher really sent it. */
    default Optional<Authenticator> authenticatorOf(Slice slice) {
        return Optional.empty();
    }

    /** The partition's certified batches. The one at height h has index h - 1. */
    default List<Batch> log(int partition) {
        return List.of();
    }

    /** The partition's log, in the pieces in which it was first certified. */
    default List<CertifiedRange> ranges(int partition) {
        return List.of();
    }

    /** The partitions whose log is known. */
    default List<Integer> partitions() {
        return List.of();
    }

    /** Notes a proposal that a liar has made up. */
    default void add(Proposal proposal) {}

    /** Notes a slice that a rogue app has made. */
    default void add(Submission submission, boolean isSigned) {}
}
