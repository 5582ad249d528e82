package org.tallystick.ledger.audit;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/** Checks one partition's log, range after range, with every signature. Its complaints say where. */
public final class ChainAudit {
    /**
     * What has been verified.
     *
     * @param certificate that of the last batch
     * @param unsignedRecords those whose publisher's signature is wrong. They are in the log, but can be disowned.
     * @param isConclusive false if it rests on retired keys alone
     */
    public record Extent(
            BatchHeader first, ChainHead last, QuorumProof certificate, long unsignedRecords, boolean isConclusive) {
        public long records() {
            return last.nextOffset() - first.firstOffset();
        }
    }

    private final Supplier<Verifier> verifiers;
    private final SignatureCache requests;
    private @Nullable ChainHead head;
    private @Nullable Extent extent;

    /**
     * @param verifiers asked anew for each range, since the roster may change along the way
     * @param start what the first batch must follow, or null if it may be anywhere
     */
    public ChainAudit(Supplier<Verifier> verifiers, SignatureCache requests, @Nullable ChainHead start) {
        this.verifiers = verifiers;
        this.requests = requests;
        this.head = start;
    }

    /** Null before the first range. */
    public @Nullable Extent extent() {
        return extent;
    }

    public void add(CertifiedRange range) throws InvalidProofException {
        Verifier verifier = verifiers.get();
        BatchHeader first = extent == null ? range.first().header() : extent.first();
        long unsigned = extent == null ? 0 : extent.unsignedRecords();
        ChainHead before = head == null && first.height() == 1
                ? ChainHead.genesis(verifier.roster().exchange(), first.partition())
                : head;
        for (Batch batch : range.batches()) {
            String flaw = batch.header().group() != first.group()
                    ? "is of another group"
                    : before == null ? null : breakBetween(before, batch.header());
            if (flaw != null) {
                throw new InvalidProofException(placeOf(batch.header()) + " " + flaw);
            }
            before = batch.head();
        }
        boolean isConclusive = verifyCertificate(verifier, range);
        for (Authored slice : authorsIn(range, verifier.roster())) {
            // An app can log a bad signature under good tags, but no honest replica lets a bad credential in.
            if (!slice.hasCredential) {
                throw new InvalidProofException(placeOf(slice.batch.header())
                        + " holds a record of an app whose credential is not from the member that then held its seat");
            }
            unsigned += slice.unsignedRecords;
        }
        head = range.last().head();
        extent = new Extent(first, head, range.certificate(), unsigned, isConclusive);
    }

    /** Returns false if it is good only on the word of retired keys. */
    private static boolean verifyCertificate(Verifier verifier, CertifiedRange range) throws InvalidProofException {
        try {
            verifier.verify(range);
            return true;
        } catch (InvalidProofException byKeysInUse) {
            try {
                verifier.trustingRetiredKeys().verify(range);
                return false;
            } catch (InvalidProofException e) {
                throw new InvalidProofException(
                        placeOf(range.last().header()) + " is not certified: " + e.getMessage());
            }
        }
    }

    /** What was found of one slice. */
    private record Authored(Batch batch, boolean hasCredential, int unsignedRecords) {}

    /** In the log's order. These checks are nearly all of an audit's work, so they run on all cores. */
    private List<Authored> authorsIn(CertifiedRange range, Roster roster) {
        List<Map.Entry<Batch, Slice>> slices = range.batches().stream()
                .flatMap(batch -> batch.slices().stream().map(slice -> Map.entry(batch, slice)))
                .toList();
        return slices.parallelStream()
                .map(one -> examine(one.getKey(), one.getValue(), roster))
                .toList();
    }

    private Authored examine(Batch batch, Slice slice, Roster roster) {
        SliceHeader header = slice.header();
        Authorship authorship = slice.authorship();
        if (!authorship.credential(header).wasValidIn(batch.epoch(), roster, requests)) {
            return new Authored(batch, false, slice.count());
        }
        boolean isSigned = authorship.isSigned(roster.exchange(), header, requests);
        return new Authored(batch, true, isSigned ? 0 : slice.count());
    }

    private static @Nullable String breakBetween(ChainHead before, BatchHeader next) {
        if (before.isFollowedBy(next)) {
            return null;
        } else if (next.partition() != before.partition()) {
            return "is of another partition";
        } else if (next.height() != before.height() + 1) {
            return "comes where height " + (before.height() + 1) + " should, so batches are missing or out of order";
        } else if (!next.parent().equals(before.hash())) {
            return before.height() == 0
                    ? "does not begin a log of this exchange"
                    : "does not name the batch before it as its parent";
        }
        return "has an offset or a time that does not follow from the batch before it";
    }

    public static String placeOf(BatchHeader header) {
        String offsets = switch (header.recordCount()) {
            case 0 -> "a checkpoint before offset " + header.firstOffset();
            case 1 -> "offset " + header.firstOffset();
            default -> "offsets " + header.firstOffset() + " to " + (header.nextOffset() - 1);
        };
        return "the batch at height " + header.height() + " (" + offsets + ")";
    }
}
