package org.tallystick.client.audit;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.PeriodProof;

/**
 * The period that a {@link PeriodProver} is to prove.
 *
 * @param firstOffsets by the partition's index, where it begins. Then {@code sinceMillis} is only the earliest time that the proof may
 *     name, and it names a later one if the batch before such an offset is younger. For any other partition the time decides
 * @param isOfACopy see {@link PeriodProof.Terms}
 * @param draft an earlier proof of this request, which is now to become {@linkplain PeriodProof#isFinal final}. What it has proven
 *     may have expired since
 */
public record PeriodRequest(
        long sinceMillis,
        long untilMillis,
        Map<Integer, Long> firstOffsets,
        boolean isOfACopy,
        @Nullable PeriodProof draft) {
    public PeriodRequest(long sinceMillis, long untilMillis, Map<Integer, Long> firstOffsets, boolean isOfACopy) {
        this(sinceMillis, untilMillis, firstOffsets, isOfACopy, null);
    }

    public PeriodRequest finalAfter(PeriodProof earlier) {
        return new PeriodRequest(sinceMillis, untilMillis, firstOffsets, isOfACopy, earlier);
    }

    /** The earliest date that a node's word may bear. */
    public long wordsFromMillis() {
        return untilMillis + (draft == null ? 0 : PeriodProof.BACKDATING_MILLIS);
    }
}
