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
    /**
     * A client is told for this long after its last slow slice, because one that a window has written off may still be
     * waiting.
     */
    private static final long LATELY_MICROS = 5_000_000;

    private final Shard shard;
    private final AdmissionController ownController;
    private final WaitReports waitReports;
    private final Collection<Session> sessions;
    private boolean isTickSet;
    private long nextNoticeMicros = Long.MIN_VALUE;

    /** @param ownController only its wait is reported, since a liar's apps can block their own controller at every node */
    OverloadNotice(
            Shard shard, AdmissionController ownController, WaitReports waitReports, Collection<Session> sessions) {
        this.shard = shard;
        this.ownController = ownController;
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
        boolean isBusy = false;
        for (AdmissionController controller : shard.controllers) {
            controller.admit();
            isBusy |= !controller.isIdle();
        }
        long waitMicros = ownController.longestWaitMicros();
        if (waitMicros > UNUSUAL_MICROS) {
            waitReports.measured(waitMicros, shard.nowMicros);
        }
        ToClient.Overloaded notice = shard.nowMicros >= nextNoticeMicros ? waitReports.notice(shard.nowMicros) : null;
        if (notice != null) {
            nextNoticeMicros = shard.nowMicros + NOTICE_GAP_MICROS;
            tell(new Reply(notice));
        }
        if (isBusy) {
            start();
        }
        shard.settle();
    }

    /**
     * Tells the publishers that have waited, and subscribers only while ordinary traffic is delayed too. They would
     * take those pauses for a freeze, but a mere flood must not make them slow to notice a real one.
     */
    private void tell(Reply notice) {
        boolean isStrained = ownController.isStrained();
        for (Session session : sessions) {
            boolean isConcerned = session.publishHandler.admissionQueue.hasWaitedSince(shard.nowMicros - LATELY_MICROS)
                    || (isStrained && session.subscriptions.isReading());
            if (isConcerned && session.isWritable()) {
                session.send(notice);
            }
        }
    }
}
