package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Verifier;

/**
 * Certified batches that a member hands in because too few others hold them. They prove themselves, so they are not signed.
 *
 * @param start the trim point that they follow, if the batches before them have expired
 */
public record SuppliedRange(@Nullable LogStart start, CertifiedRange range) implements Encodable {
    /** Throws if it is false. Returns false if only retired keys vouch for it, as for much of an old backup. */
    boolean isProven(Verifier verifier, int group) throws InvalidProofException {
        return InvalidProofException.isConclusive(() -> verify(verifier, group));
    }

    public void verify(Verifier verifier, int group) throws InvalidProofException {
        check(range.last().header().group() == group, "the batches are of another group");
        verifier.verify(range);
        if (start != null) {
            verifier.verify(start);
            check(start.isFollowedBy(range.first()), "the batches do not follow their trim point");
        }
    }

    /** The trim point, if a log that ends at this head has to jump there to take the batches. */
    public @Nullable LogStart jumpFrom(ChainHead head) {
        return start != null && start.snapshot().height() > head.height() ? start : null;
    }

    /** The batches that a log which ends at this head can take. It is empty if none continues that log. */
    public List<Batch> after(ChainHead head) {
        return jumpFrom(head) != null ? range.batches() : continuing(head, range.batches());
    }

    /** Those of these linked batches that lie above the head, if they follow it. */
    public static List<Batch> continuing(ChainHead head, List<Batch> batches) {
        List<Batch> above =
                batches.stream().filter(batch -> batch.height() > head.height()).toList();
        return !above.isEmpty() && head.isFollowedBy(above.getFirst().header()) ? above : List.of();
    }

    public static SuppliedRange read(ByteReader in) {
        return new SuppliedRange(in.optional(LogStart::read), CertifiedRange.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.optional(start).put(range);
    }
}
