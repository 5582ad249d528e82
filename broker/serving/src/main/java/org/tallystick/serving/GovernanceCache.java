package org.tallystick.serving;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/** Every client replays the governance log from its start, so a shard reads and encodes those ranges only once. */
final class GovernanceCache {
    private static final int MAX_BYTES = 4 * Limits.MIB;

    private final Map<Long, ReadResult.Range> byHeightBefore = new HashMap<>();
    private long bytes;
    private int epoch;

    /**
     * A range that ended at an earlier head is not used. Clients would get the log in as many pieces as it had heads,
     * and each piece costs each of them a certificate check.
     */
    @Nullable
    Delivery after(long height, long head, int presentEpoch) {
        if (epoch != presentEpoch) {
            // A certificate that stood alone may now need an anchor.
            epoch = presentEpoch;
            byHeightBefore.clear();
            bytes = 0;
        }
        ReadResult.Range range = byHeightBefore.get(height);
        return range != null && (range.isFull() || range.delivery().lastHeight() >= head) ? range.delivery() : null;
    }

    void remember(long heightBefore, ReadResult.Range range) {
        if (bytes > MAX_BYTES) {
            byHeightBefore.clear();
            bytes = 0;
        }
        ReadResult.Range replaced = byHeightBefore.put(heightBefore, range);
        bytes += costOf(range) - (replaced == null ? 0 : costOf(replaced));
    }

    private static int costOf(ReadResult.Range range) {
        return range.delivery().reply().bytes().length;
    }
}
