package org.tallystick.serving;

import java.util.Collection;
import org.tallystick.ledger.wire.ToClient;

/**
 * Keeps a shard's clients from making an overload worse. To a client, a full exchange looks like a slow or frozen member,
 * and thousands would resend and move at once. So they are shown that other members' clients wait just as long.
 */
final class OverloadNotice {
    static final long TICK_MICROS = 250_000;
    /**
     * A longer wait is reported to the peers. It is below the shortest wait that a client ever holds against its
     * member.
     */
    private static final long UNUSUAL_MICROS = 300_000;

    private static final long NOTICE_GAP_MICROS = 1_000_000;

    private final Shard shard;
    private final WaitReports waitReports;
    private final Collection<Session> sessions;
    private boolean isTickSet;
    private long nextNoticeMicros = Long.MIN_VALUE;

    OverloadNotice(Shard shard, WaitReports waitReports, Collection<Session> sessions) {
        this.shard = shard;
        this.waitReports = waitReports;
        this.sessions = sessions;
    }

    /** Call whenever a slice arrives. A shard without any has no timer. */
    void start() {
        if (!isTickSet) {
            isTickSet = true;
            shard.thread.schedule(TICK_MICROS, this::onTick);
        }
    }

    private void onTick() {
        isTickSet = false;
        shard.readClock();
        long waitMicros = shard.admission.longestWaitMicros();
        if (waitMicros > UNUSUAL_MICROS) {
            waitReports.measured(waitMicros, shard.nowMicros);
        }
        ToClient.Overloaded notice = shard.nowMicros >= nextNoticeMicros ? waitReports.notice(shard.nowMicros) : null;
        if (notice != null) {
            nextNoticeMicros = shard.nowMicros + NOTICE_GAP_MICROS;
            tell(new Reply(notice));
        }
        if (!shard.admission.isIdle()) {
            start();
        }
        shard.settle();
    }

    /**
     * Tells the publishers that have waited, and subscribers only while ordinary traffic is delayed too. They would
     * take those pauses for a freeze, but a mere flood must not make them slow to notice a real one.
     */
    private void tell(Reply notice) {
        boolean isStrained = shard.admission.longestWaitMicros() > UNUSUAL_MICROS;
        for (Session session : sessions) {
            boolean isConcerned = shard.admission.isActive(session.publishHandler.admissionQueue)
                    || (isStrained && session.subscriptions.isReading());
            if (isConcerned && session.isWritable()) {
                session.send(notice);
            }
        }
    }
}
