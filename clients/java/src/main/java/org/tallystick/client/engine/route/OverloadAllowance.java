package org.tallystick.client.engine.route;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.wire.ToClient;

/**
 * Gives the member in use more time while the whole group is overloaded, when moving or resending would only add to the load.
 * Its own word for that counts for nothing. It must show that a quorum of members have signed for such a wait, so a liar
 * gains only in proportion to what the clients of most honest members bear (P6).
 */
public final class OverloadAllowance {
    static final long MAX_EXTRA_MICROS = 30 * Scheduler.SECONDS;
    /** A busy publisher's slice may wait several turns to be admitted. */
    static final int TIMES_REPORTED = 2;
    /** A node repeats its notice every second. */
    static final long LASTS_MICROS = 3 * Scheduler.SECONDS;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final int group;

    /** The quorum with the longest waits in the latest notice. Most notices are never needed, and so never checked. */
    private List<WaitReport> unchecked = List.of();

    private @Nullable Link uncheckedFrom;
    private long uncheckedUntilMicros;
    private long provenExtraMicros;
    private long provenUntilMicros = Long.MIN_VALUE;

    /** The group's wall clock minus the client's monotonic one, if known. The client's wall clock may be far off. */
    private @Nullable Long dateOffsetMillis;

    OverloadAllowance(Scheduler scheduler, TrustedRoster trusted, int group) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.group = group;
    }

    /** Takes the certified time of a batch that can only just have been made. */
    public void onFreshBatch(long timeMillis) {
        dateOffsetMillis = timeMillis - scheduler.now() / Scheduler.MILLIS;
    }

    void onNotice(Link from, ToClient.Overloaded notice) throws InvalidProofException {
        InvalidProofException.check(
                notice.reports().stream().map(WaitReport::signer).distinct().count()
                        == notice.reports().size(),
                "a member is counted twice");
        long dateMillis = dateOffsetMillis == null
                ? scheduler.wallMillis()
                : dateOffsetMillis + scheduler.now() / Scheduler.MILLIS;
        int quorum = trusted.roster().group(0).quorum();
        List<WaitReport> longest = notice.reports().stream()
                .filter(report -> dateMillis - report.timeMillis() < WaitReport.LIFETIME_MILLIS)
                .sorted(Comparator.comparingInt(WaitReport::waitMillis).reversed())
                .limit(quorum)
                .toList();
        if (longest.size() == quorum) {
            unchecked = longest;
            uncheckedFrom = from;
            uncheckedUntilMicros = scheduler.now() + LASTS_MICROS;
        }
    }

    /** Whether the overload explains that something takes this much longer than it otherwise may. */
    public boolean excuses(long overdueMicros) {
        if (scheduler.now() < provenUntilMicros && overdueMicros <= provenExtraMicros) {
            return true;
        }
        Link from = uncheckedFrom;
        if (from == null || scheduler.now() >= uncheckedUntilMicros) {
            return false;
        }
        long reportedMicros = unchecked.get(unchecked.size() - 1).waitMillis() * Scheduler.MILLIS;
        long extraMicros = Math.min(TIMES_REPORTED * reportedMicros, MAX_EXTRA_MICROS);
        if (overdueMicros > extraMicros) {
            return false;
        }
        uncheckedFrom = null;
        try {
            for (WaitReport report : unchecked) {
                trusted.verify(group, report);
            }
        } catch (InvalidProofException e) {
            if (!e.isOutdated()) {
                scheduler.later(() -> from.onMalformed(String.valueOf(e.getMessage())));
            }
            return false;
        }
        provenExtraMicros = extraMicros;
        provenUntilMicros = uncheckedUntilMicros;
        return true;
    }
}
