package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.ToNode;

/**
 * Gives the member in use time to deliver a batch that another member has proved. The time runs from the proof, not from
 * the claim, or a liar could claim a batch before it exists. A member that is working through a backlog passes as long
 * as it gains on the log.
 */
final class LagTrial {
    private static final long PATIENCE_MICROS = 600 * Agenda.MILLIS;

    /** A member that sends this much meanwhile is busy with a backlog, and gets so many times the patience. */
    private static final int BUSY_BYTES = 256 * Limits.KIB;

    private static final int BUSY_FACTOR = 5;

    /** A subscriber this far behind has been away. Members serve it after their live readers, so it also gets longer. */
    private static final long BACKLOG_MILLIS = 10_000;

    private static final int BACKLOG_BATCHES = 16;

    private record Charge(Cursor cursor, long height, boolean isBacklog, int witness, long atMicros, Progress before) {}

    private record Progress(long height, long timeMillis, long receivedBytes) {}

    private final Context context;
    private final Feed feed;
    private final Patience patience;
    private final Agenda.Alarm hearing;
    private @Nullable Charge charge;
    private boolean isPinged;

    LagTrial(Context context, Feed feed) {
        this.context = context;
        this.feed = feed;
        this.patience = new Patience(context.agenda, PATIENCE_MICROS);
        this.hearing = context.agenda.alarm(this::onHearing);
    }

    boolean isRunning() {
        return charge != null;
    }

    void begin(Cursor cursor, ChainHead proven, int witness) {
        if (charge == null && cursor.isLocated() && cursor.height() < proven.height()) {
            boolean isBacklog = proven.height() - cursor.height() > BACKLOG_BATCHES
                    && proven.timeMillis() - cursor.timeMillis() > BACKLOG_MILLIS;
            var before = new Progress(cursor.height(), cursor.timeMillis(), feed.receivedBytes());
            charge = new Charge(cursor, proven.height(), isBacklog, witness, context.now(), before);
            isPinged = false;
            hearing.setIn(patience.micros());
        }
    }

    /** A pong comes after all that the member had sent, so a client that is slow to read does not blame the member. */
    private void onHearing() {
        Charge heard = charge;
        Link link = feed.route.reader();
        if (heard == null || link == null || isPinged || !stands(heard)) {
            decide();
            return;
        }
        isPinged = true;
        hearing.setIn(BUSY_FACTOR * patience.micros());
        link.ask(ToNode.Ping::new, answer -> {
            if (heard.equals(charge) && isPinged) {
                decide();
            }
        });
    }

    private boolean stands(Charge heard) {
        return heard.cursor.isActive() && heard.cursor.height() < heard.height && feed.hasBeenFreeSince(heard.atMicros);
    }

    private void decide() {
        Charge heard = charge;
        hearing.cancel();
        isPinged = false;
        charge = null;
        if (heard == null || !stands(heard)) {
            return;
        }
        Cursor cursor = heard.cursor;
        long elapsedMicros = context.now() - heard.atMicros;
        boolean isBusy = heard.isBacklog
                || cursor.height() > heard.before.height
                || feed.receivedBytes() - heard.before.receivedBytes > BUSY_BYTES;
        long leftMicros = BUSY_FACTOR * patience.micros() - elapsedMicros;
        if (isBusy && leftMicros > 0) {
            charge = heard;
            hearing.setIn(leftMicros);
        } else if ((cursor.timeMillis() - heard.before.timeMillis) * Agenda.MILLIS <= elapsedMicros
                && feed.route.suspect(feed, Reason.STALE, describe(heard))) {
            patience.ranOut();
        }
    }

    private String describe(Charge heard) {
        return context.roster.memberName(heard.witness) + " proved that " + heard.cursor.name + " has reached height "
                + heard.height + ", but it has delivered only up to height " + heard.cursor.height();
    }
}
