package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.UnknownServerException;
import org.tallystick.gateway.batch.RecentBatches;

/**
 * The last batches of one producer's epoch, and whether each is the only one that the log can hold under its numbers.
 *
 * <p>P1: of trimmed numbers the log shows only that they were used. librdkafka before 1.9 numbers a partition's records from 0 again, in
 * the same epoch, if that partition has been missing from an answer. So a batch under trimmed numbers is acknowledged only if it is known
 * to be the one that took them. {@code Tries} does the same for clients that change a batch between its tries. The producer's thread does all.
 */
final class SoleBatches {
    /** A batch has two parts if its ID expired in between. */
    private static final int KEPT = 2 * RecentBatches.IN_FLIGHT;

    private static final long NO_CHECKSUM = 0;
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Some records under some numbers, however often they are sent. */
    static final class Try {
        private final long position;
        private final long end;
        private final long checksum;
        private boolean isSole;

        private Try(long position, long end, long checksum) {
            this.position = position;
            this.end = end;
            this.checksum = checksum;
        }

        /**
         * @throws UnknownServerException unless the log took these very records. Clients fail the batch, and go on in a new epoch
         */
        void onNumbersLogged(boolean areTrimmed) {
            isSole |= !areTrimmed;
            if (!isSole) {
                throw new UnknownServerException(
                        "The log took records under this batch's numbers and has trimmed them, and nothing shows"
                                + " that they were these. The batch may or may not be logged.");
            }
        }
    }

    private final List<Try> oldestFirst = new ArrayList<>(0);

    /**
     * @param checksums one for each record
     * @param isKept whether the topic may trim the records while they can come again
     * @param areNumbersUnused whether no gateway has sent anything under them
     */
    Try onSending(long position, int[] checksums, boolean isKept, boolean areNumbersUnused) {
        var next = new Try(position, position + checksums.length, isKept ? checksumOf(checksums) : NO_CHECKSUM);
        next.isSole = areNumbersUnused;
        if (!isKept) {
            oldestFirst.clear();
            return next;
        }
        if (areNumbersUnused) {
            // They were sent under an ID that has expired without them.
            oldestFirst.removeIf(earlier -> earlier.end > position);
        }
        for (Try earlier : oldestFirst) {
            if (earlier.position == position && earlier.checksum == next.checksum) {
                return earlier;
            }
        }
        for (Try earlier : oldestFirst) {
            if (earlier.position < next.end && position < earlier.end) {
                earlier.isSole = false;
            }
        }
        oldestFirst.add(next);
        if (oldestFirst.size() > KEPT) {
            oldestFirst.removeFirst();
        }
        return next;
    }

    private static long checksumOf(int[] checksums) {
        long sum = checksums.length;
        for (int one : checksums) {
            sum = sum * ODD_MULTIPLIER + one;
        }
        return sum;
    }
}
