package org.tallystick.serving;

import java.util.Collection;
import org.tallystick.ledger.wire.ToClient;

/**
 * Keeps a shard's clients from making an overload worse. To a client, a full exchange looks like a slow or frozen member,
 * and thousands would resend and move at once. So they are shown that other members' clients wait just as long.
 */
final class OverloadNotice {
    static final long TICK_MICROS = 250_000;
    /** Below the shortest wait that a client ever holds against its member. */
    private static final long UNUSUAL_MICROS = 300_000;

    private static final long NOTICE_GAP_MICROS = 1_000_000;
    /** A slice that has been written off still waits, though the door no longer knows of it. */
    private static final long LATELY_MICROS = 5_000_000;

    private final Shard shard;
    private final AdmissionController mainDoor;
    private final WaitReports waitReports;
    private final Collection<Session> sessions;
    private boolean isTickSet;
    private long nextNoticeMicros = Long.MIN_VALUE;

    /** @param mainDoor only its wait is reported, since a liar's apps can jam their own door at every node */
    OverloadNotice(Shard shard, AdmissionController mainDoor, WaitReports waitReports, Collection<Session> sessions) {
        this.shard = shard;
        this.mainDoor = mainDoor;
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
        for (AdmissionController admissionController : shard.doors) {
            admissionController.admit();
            isBusy |= !admissionController.isIdle();
        }
        long waitMicros = mainDoor.longestWaitMicros();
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

    /** Readers would take a strained node's pauses for a freeze. A flood alone must not make them slow to notice one. */
    private void tell(Reply notice) {
        boolean isStrained = mainDoor.isStrained();
        for (Session session : sessions) {
            boolean isConcerned = session.publishHandler.admissionQueue.hasWaitedSince(shard.nowMicros - LATELY_MICROS)
                    || (isStrained && session.subscriptions.isReading());
            if (isConcerned && session.isWritable()) {
                session.send(notice);
            }
        }
    }
}
