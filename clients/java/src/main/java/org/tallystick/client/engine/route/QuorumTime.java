package org.tallystick.client.engine.route;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.log.RowRemoval;

/**
 * What date it was, by a quorum's clocks, when the client's monotonic clock read 0. Liars cannot move the first two out of the range of
 * the honest members' clocks.
 *
 * @param earliestMillis if each member read its clock just as its answer arrived
 * @param latestMillis if each did so just as it was asked
 * @param fastestMillis like the earliest, by the clock that is furthest ahead. Another quorum may have given that
 * @param spreadMillis how far their clocks are apart
 */
public record QuorumTime(long earliestMillis, long latestMillis, long fastestMillis, long spreadMillis) {
    /** A date from which a session can still be made. */
    private static final long LAST_DATE_MILLIS = 1L << 45;

    /** One member's date, and when it arrived by the monotonic clock. */
    record Reading(long dateMillis, long heardAtMillis) {
        Reading {
            dateMillis = Math.min(dateMillis, LAST_DATE_MILLIS);
        }
    }

    static QuorumTime of(List<Reading> readings, long askedAtMillis, int maxFaulty) {
        List<Long> earliest = latestFirst(readings.stream().map(one -> one.dateMillis - one.heardAtMillis));
        long latest = latestFirst(readings.stream().map(one -> one.dateMillis - askedAtMillis))
                .get(maxFaulty);
        return new QuorumTime(
                earliest.get(maxFaulty),
                latest,
                Math.min(earliest.get(0), latest + RowRemoval.GRACE_MILLIS),
                earliest.get(0) - earliest.get(earliest.size() - 1));
    }

    private static List<Long> latestFirst(Stream<Long> dates) {
        return dates.sorted(Comparator.reverseOrder()).toList();
    }
}
