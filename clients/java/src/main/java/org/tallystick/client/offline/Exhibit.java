package org.tallystick.client.offline;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.TopicLayout;

/** What a {@link Handover} needs to know of one checked file. It holds no proof, since a copy may have thousands of periods. */
public sealed interface Exhibit {
    boolean isConclusive();

    /** The batch that holds some offset. */
    record Holder(Digest hash, long timeMillis) {}

    /**
     * @param isOfACopy by its terms. Version 1 has none, and kept that fact only in its folder's name
     * @param isCutByARecovery null for version 1
     */
    record Period(
            String topic,
            long sinceMillis,
            long untilMillis,
            long closedUntilMillis,
            boolean isOfACopy,
            @Nullable Boolean isCutByARecovery,
            List<PeriodProof.Stretch> stretches,
            Map<Integer, Digest> startHashes,
            boolean isConclusive)
            implements Exhibit {
        static Period of(FileVerdict.OfPeriod verdict, boolean liesInACopy) {
            PeriodProof proof = verdict.period();
            PeriodProof.Terms terms = proof.terms();
            TopicLayout topic = proof.topic();
            return new Period(
                    topic.name(),
                    proof.sinceMillis(),
                    proof.untilMillis(),
                    proof.closedUntilMillis(),
                    terms == null ? liesInACopy : terms.isOfACopy(),
                    terms == null ? null : terms.isCutByARecovery(),
                    proof.stretches(),
                    proof.startHashes(),
                    verdict.isConclusive());
        }

        int topicId() {
            return stretches.get(0).partitionId();
        }

        public long messageCount() {
            return stretches.stream().mapToLong(PeriodProof.Stretch::count).sum();
        }
    }

    /**
     * @param holders by offset, for each first or last message of a period that it has
     * @param isNamedAsAPart its name shows no message. It only tells that a period's proof should be there
     */
    record Export(
            int partitionId,
            long firstOffset,
            long nextOffset,
            Map<Long, Holder> holders,
            boolean isNamedAsAPart,
            boolean hasKeys,
            boolean isConclusive)
            implements Exhibit {}

    /** A receipt, evidence, or a file that has not passed. */
    record Other(boolean isValid, boolean isConclusive) implements Exhibit {}
}
