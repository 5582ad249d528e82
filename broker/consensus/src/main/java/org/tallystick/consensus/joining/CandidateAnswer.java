package org.tallystick.consensus.joining;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;

/** What a member's node says to a {@link CandidateQuestion}. */
public sealed interface CandidateAnswer extends Encodable {
    /** How far the node has certified each partition, and its last recovery. */
    record Survey(
            List<Height> heights,
            RecoveryBases recovery,
            @Nullable ApprovedRecovery approved) implements CandidateAnswer {
        public Survey(List<Height> heights, JournalRecord.RecoveryStatus status) {
            this(heights, status.enacted(), status.approved());
        }

        @Override
        public void write(ByteWriter out) {
            out.bool(true).list(heights).put(recovery).optional(approved);
        }
    }

    record Batches(List<SuppliedRange> ranges) implements CandidateAnswer {
        /** It reads the disk. */
        public static Batches after(List<Height> heights, HistoryServer server) {
            HistoryReply reply = server.answer(new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 0, heights));
            var starts = reply.startsByPartition();
            return new Batches(reply.ranges().stream()
                    .map(range -> new SuppliedRange(starts.get(range.partition()), range))
                    .toList());
        }

        @Override
        public void write(ByteWriter out) {
            out.bool(false).list(ranges);
        }
    }

    /** An answer whose proofs hold under the roster of that epoch. */
    final class Verified {
        final CandidateAnswer answer;
        final int epoch;

        private Verified(CandidateAnswer answer, int epoch) {
            this.answer = answer;
            this.epoch = epoch;
        }
    }

    /** Any thread may do this costly part. */
    default Verified verify(Verifier verifier, int group) throws InvalidProofException {
        if (this instanceof Batches(List<SuppliedRange> ranges)) {
            for (SuppliedRange each : ranges) {
                boolean isGovernance = each.range().partition() == Catalog.GOVERNANCE_PARTITION;
                check(!isGovernance || each.start() == null, "the governance log is never trimmed");
                each.verify(verifier, isGovernance ? 0 : group);
            }
        }
        return new Verified(this, verifier.roster().epoch());
    }

    static CandidateAnswer read(ByteReader in) {
        return in.bool()
                ? new Survey(
                        in.list(RecoveryBases.MAX_BASES, Height::read),
                        RecoveryBases.read(in),
                        in.optional(ApprovedRecovery::read))
                : new Batches(in.list(HistoryQuery.MAX_PARTITIONS, SuppliedRange::read));
    }
}
