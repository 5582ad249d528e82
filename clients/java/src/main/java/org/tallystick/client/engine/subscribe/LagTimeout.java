package org.tallystick.client.engine.subscribe;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.time.DoublingTimeout;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.ToNode;

/**
 * Gives the member in use time to deliver a batch that another member has proved. The time runs from the proof, not from
 * the claim, or a liar could claim a batch before it exists. A member that is working through a backlog passes as long
 * as it gains on the log. Each witness has its own timeout, so that a lying one cannot occupy the only one.
 */
final class LagTimeout {
    static final long PATIENCE_MICROS = 600 * Scheduler.MILLIS;

    /** A member that sends this much meanwhile is busy, and gets so many times the patience. */
    private static final int BUSY_BYTES = 256 * Limits.KIB;

    private static final int BUSY_FACTOR = 5;

    /** A subscriber this far behind has been away. It waits its turn among all such readers, behind the live ones. */
    private static final long BACKLOG_MILLIS = 10_000;

    private static final int BACKLOG_BATCHES = 16;
    private static final int BACKLOG_FACTOR = 25;

    /** A liar can seem to gain before every deadline and never arrive. So after this long, another member gets a turn anyway. */
    private static final int EXCUSE_FACTOR = 100;

    /** @param startMillis the log time that each partition being judged had reached */
    private record Deadline(
            Assignment assignment,
            long provenHeight,
            boolean isBacklog,
            long atMicros,
            long startHeight,
            long startBytes,
            Map<Assignment, Long> startMillis) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final int witness;
    private final DoublingTimeout timeout;
    private final Scheduler.Alarm expiry;
    private @Nullable Deadline deadline;
    private long pingsSent;
    private boolean isPinged;
    /** The first and last of the present run of deadlines that the member passed only by gaining. */
    private long firstExcusedMicros;

    private long lastExcusedMicros = Long.MIN_VALUE / 2;

    LagTimeout(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher, int witness, DoublingTimeout timeout) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.witness = witness;
        this.timeout = timeout;
        this.expiry = scheduler.alarm(this::onExpiry);
    }

    boolean isRunning() {
        return deadline != null && stands(deadline);
    }

    void begin(Assignment assignment, ChainHead proven) {
        if (isRunning() || !assignment.cursor.isLocated() || assignment.cursor.height() >= proven.height()) {
            return;
        }
        long oldMillis = proven.timeMillis() - BACKLOG_MILLIS;
        boolean isBacklog = proven.height() - assignment.cursor.height() > BACKLOG_BATCHES
                && assignment.cursor.timeMillis() < oldMillis;
        // The partitions of a backlog take turns, so progress in any of them counts.
        var startMillis = new LinkedHashMap<Assignment, Long>();
        for (Assignment judged : isBacklog ? fetcher.assignments().values() : List.of(assignment)) {
            if (!isBacklog || judged.cursor.timeMillis() < oldMillis) {
                startMillis.put(judged, judged.cursor.timeMillis());
            }
        }
        deadline = new Deadline(
                assignment,
                proven.height(),
                isBacklog,
                scheduler.now(),
                assignment.cursor.height(),
                fetcher.receivedBytes(),
                startMillis);
        isPinged = false;
        expiry.cancel();
        expiry.setIn(timeout.micros());
    }

    /** A pong comes after all that the member had sent, so a client that is slow to read does not blame the member. */
    private void onExpiry() {
        Link link = fetcher.route.reader();
        if (link == null || isPinged || !isRunning()) {
            decide();
            return;
        }
        isPinged = true;
        long ping = ++pingsSent;
        expiry.setIn(BUSY_FACTOR * timeout.micros());
        link.ask(ToNode.Ping::new, answer -> {
            if (ping == pingsSent && isPinged) {
                decide();
            }
        });
    }

    private boolean stands(Deadline due) {
        return fetcher.holds(due.assignment)
                && !fetcher.readsInStripes(due.assignment)
                && due.assignment.cursor.height() < due.provenHeight
                && fetcher.hasBeenFreeSince(due.atMicros);
    }

    private void decide() {
        Deadline due = deadline;
        expiry.cancel();
        isPinged = false;
        deadline = null;
        if (due == null || !stands(due)) {
            return;
        }
        long elapsedMicros = scheduler.now() - due.atMicros;
        long leftMicros = factorFor(due) * timeout.micros() - elapsedMicros;
        if (leftMicros > 0) {
            deadline = due;
            expiry.setIn(leftMicros);
        } else if (!excuse(due, elapsedMicros) && fetcher.route.suspect(fetcher, Reason.STALE, describe(due))) {
            timeout.ranOut();
        }
    }

    /** Returns false if the member has not gained on the log, or has been excused for too long. */
    private boolean excuse(Deadline due, long elapsedMicros) {
        boolean isSameRun = fetcher.hasBeenFreeSince(firstExcusedMicros)
                && due.atMicros - lastExcusedMicros < BACKLOG_FACTOR * timeout.micros();
        firstExcusedMicros = isSameRun ? firstExcusedMicros : due.atMicros;
        lastExcusedMicros = scheduler.now();
        return gainedMillis(due) > elapsedMicros / Scheduler.MILLIS
                && scheduler.now() - firstExcusedMicros < EXCUSE_FACTOR * timeout.micros();
    }

    private int factorFor(Deadline due) {
        if (due.isBacklog) {
            return BACKLOG_FACTOR;
        }
        boolean isBusy = due.assignment.cursor.height() > due.startHeight
                || fetcher.receivedBytes() - due.startBytes > BUSY_BYTES;
        return isBusy ? BUSY_FACTOR : 1;
    }

    private static long gainedMillis(Deadline due) {
        return due.startMillis.entrySet().stream()
                .mapToLong(start -> start.getKey().cursor.timeMillis() - start.getValue())
                .sum();
    }

    private String describe(Deadline due) {
        return trusted.memberName(witness) + " proved that " + due.assignment.cursor.name + " has reached height "
                + due.provenHeight + ", but it has delivered only up to height " + due.assignment.cursor.height();
    }
}
