package org.tallystick.client.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.ToNode;

/**
 * Gives the member in use time to deliver a batch that another member has proved. The time runs from the proof, not from
 * the claim, or a liar could claim a batch before it exists. A member that is working through a backlog passes as long
 * as it gains on the log. Each witness has its own trial, so that a lying one cannot keep the court busy.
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

    /** A liar can seem to gain in every trial and never arrive. So after this long, another member gets a turn anyway. */
    private static final int EXCUSE_FACTOR = 100;

    /** @param startMillis the log time that each partition being judged had reached */
    private record Charge(
            Cursor cursor,
            long provenHeight,
            boolean isBacklog,
            long atMicros,
            long startHeight,
            long startBytes,
            Map<Cursor, Long> startMillis) {}

    private final ClientContext clientContext;
    private final Fetcher fetcher;
    private final int witness;
    private final DoublingTimeout doublingTimeout;
    private final Scheduler.Alarm hearing;
    private @Nullable Charge charge;
    private long pingsSent;
    private boolean isPinged;
    /** The first and last of the present run of trials that the member passed only by gaining. */
    private long firstExcusedMicros;

    private long lastExcusedMicros = Long.MIN_VALUE / 2;

    LagTimeout(ClientContext clientContext, Fetcher fetcher, int witness, DoublingTimeout doublingTimeout) {
        this.clientContext = clientContext;
        this.fetcher = fetcher;
        this.witness = witness;
        this.doublingTimeout = doublingTimeout;
        this.hearing = clientContext.scheduler.alarm(this::onHearing);
    }

    boolean isRunning() {
        return charge != null && stands(charge);
    }

    void begin(Cursor cursor, ChainHead proven) {
        if (isRunning() || !cursor.isLocated() || cursor.height() >= proven.height()) {
            return;
        }
        long oldMillis = proven.timeMillis() - BACKLOG_MILLIS;
        boolean isBacklog = proven.height() - cursor.height() > BACKLOG_BATCHES && cursor.timeMillis() < oldMillis;
        // The partitions of a backlog take turns, so progress in any of them counts.
        var startMillis = new LinkedHashMap<Cursor, Long>();
        for (Cursor judged : isBacklog ? fetcher.cursors().values() : List.of(cursor)) {
            if (!isBacklog || judged.timeMillis() < oldMillis) {
                startMillis.put(judged, judged.timeMillis());
            }
        }
        charge = new Charge(
                cursor,
                proven.height(),
                isBacklog,
                clientContext.now(),
                cursor.height(),
                fetcher.receivedBytes(),
                startMillis);
        isPinged = false;
        hearing.cancel();
        hearing.setIn(doublingTimeout.micros());
    }

    /** A pong comes after all that the member had sent, so a client that is slow to read does not blame the member. */
    private void onHearing() {
        Link link = fetcher.route.reader();
        if (link == null || isPinged || !isRunning()) {
            decide();
            return;
        }
        isPinged = true;
        long ping = ++pingsSent;
        hearing.setIn(BUSY_FACTOR * doublingTimeout.micros());
        link.ask(ToNode.Ping::new, answer -> {
            if (ping == pingsSent && isPinged) {
                decide();
            }
        });
    }

    private boolean stands(Charge heard) {
        return fetcher.holds(heard.cursor)
                && heard.cursor.height() < heard.provenHeight
                && fetcher.hasBeenFreeSince(heard.atMicros);
    }

    private void decide() {
        Charge heard = charge;
        hearing.cancel();
        isPinged = false;
        charge = null;
        if (heard == null || !stands(heard)) {
            return;
        }
        long elapsedMicros = clientContext.now() - heard.atMicros;
        long leftMicros = factorFor(heard) * doublingTimeout.micros() - elapsedMicros;
        if (leftMicros > 0) {
            charge = heard;
            hearing.setIn(leftMicros);
        } else if (!excuse(heard, elapsedMicros) && fetcher.route.suspect(fetcher, Reason.STALE, describe(heard))) {
            doublingTimeout.ranOut();
        }
    }

    /** Returns false if the member has not gained on the log, or has been excused for too long. */
    private boolean excuse(Charge heard, long elapsedMicros) {
        boolean isSameRun = fetcher.hasBeenFreeSince(firstExcusedMicros)
                && heard.atMicros - lastExcusedMicros < BACKLOG_FACTOR * doublingTimeout.micros();
        firstExcusedMicros = isSameRun ? firstExcusedMicros : heard.atMicros;
        lastExcusedMicros = clientContext.now();
        return gainedMillis(heard) > elapsedMicros / Scheduler.MILLIS
                && clientContext.now() - firstExcusedMicros < EXCUSE_FACTOR * doublingTimeout.micros();
    }

    private int factorFor(Charge heard) {
        if (heard.isBacklog) {
            return BACKLOG_FACTOR;
        }
        boolean isBusy =
                heard.cursor.height() > heard.startHeight || fetcher.receivedBytes() - heard.startBytes > BUSY_BYTES;
        return isBusy ? BUSY_FACTOR : 1;
    }

    private static long gainedMillis(Charge heard) {
        return heard.startMillis.entrySet().stream()
                .mapToLong(start -> start.getKey().timeMillis() - start.getValue())
                .sum();
    }

    private String describe(Charge heard) {
        return clientContext.roster.memberName(witness) + " proved that " + heard.cursor.name + " has reached height "
                + heard.provenHeight + ", but it has delivered only up to height " + heard.cursor.height();
    }
}
