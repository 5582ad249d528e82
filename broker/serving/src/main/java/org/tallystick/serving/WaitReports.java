package org.tallystick.serving;

import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.ToClient;

/** What each member, this one included, has last reported of its clients' wait. One for all shards, and thread-safe. */
final class WaitReports {
    private static final long REPORT_GAP_MICROS = 500_000;
    /** A report gives the longest wait in this many gaps, because waits come in waves. */
    private static final int GAPS_REMEMBERED = 4;

    private final Seat seat;
    private final ServingHost host;
    private final @Nullable WaitReport[] reports;
    private final long[] longestMicros = new long[GAPS_REMEMBERED];
    private long gap = Long.MIN_VALUE / 2;

    WaitReports(Seat seat, ServingHost host) {
        this.seat = seat;
        this.host = host;
        reports = new WaitReport[seat.size()];
    }

    /** Its signature has been checked. */
    synchronized void add(WaitReport report) {
        reports[report.signer()] = report;
    }

    /** Takes one shard's measure of an unusual wait, and tells the peers if that is due. */
    synchronized void measured(long waitMicros, long nowMicros) {
        long passed = Math.floorDiv(nowMicros, REPORT_GAP_MICROS) - gap;
        for (int i = 1; i <= Math.min(passed, GAPS_REMEMBERED); i++) {
            longestMicros[Math.floorMod(gap + i, GAPS_REMEMBERED)] = 0;
        }
        gap += Math.max(0, passed);
        int latest = Math.floorMod(gap, GAPS_REMEMBERED);
        longestMicros[latest] = Math.max(longestMicros[latest], waitMicros);
        if (passed > 0) {
            long millis = Arrays.stream(longestMicros).max().orElseThrow() / 1000;
            add(host.announceWait(Math.clamp(millis, 0, Integer.MAX_VALUE)));
        }
    }

    /** Null unless this node's clients are waiting now, and a quorum says the same of theirs. */
    synchronized ToClient.@Nullable Overloaded notice(long nowMicros) {
        WaitReport own = reports[seat.member()];
        if (own == null || Math.floorDiv(nowMicros, REPORT_GAP_MICROS) - gap >= GAPS_REMEMBERED) {
            return null;
        }
        var recent = new ArrayList<WaitReport>();
        for (WaitReport report : reports) {
            if (report != null && own.timeMillis() - report.timeMillis() < WaitReport.LIFETIME_MILLIS) {
                recent.add(report);
            }
        }
        return recent.size() < seat.quorum() ? null : new ToClient.Overloaded(recent);
    }
}
