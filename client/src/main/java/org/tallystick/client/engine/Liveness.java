package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.ToNode;

/** Notices a member that has frozen with its connection open. It pings only when someone is waiting and nothing comes. */
final class Liveness {
    private static final long QUIET_MICROS = 300 * Agenda.MILLIS;
    private static final long PONG_PATIENCE_MICROS = 600 * Agenda.MILLIS;
    private static final long OWN_PAUSE_MICROS = 100 * Agenda.MILLIS;
    private static final long DEAD_MICROS = 10 * Agenda.SECONDS;

    /** No question has this ID, so the route sees the answer. */
    private static final ToNode PING = new ToNode.Ping(0);

    private final Context context;
    private final Route route;
    private final Runnable onTick;
    private final Agenda.Alarm tick;
    private final Patience patience;
    private @Nullable Link pinged;
    private long pingedAtMicros;

    Liveness(Context context, Route route, Runnable onTick) {
        this.context = context;
        this.route = route;
        this.onTick = onTick;
        this.tick = context.agenda.alarm(this::onTick);
        this.patience = new Patience(context.agenda, PONG_PATIENCE_MICROS);
    }

    void start() {
        tick.setIn(QUIET_MICROS);
    }

    private void onTick() {
        long overdueMicros = tick.overdueMicros();
        onTick.run();
        if (!route.isWaitedOn()) {
            pinged = null;
            return;
        }
        tick.setIn(QUIET_MICROS);
        Link link = route.current();
        if (link == null) {
            return;
        }
        if (link.equals(pinged) && link.silenceMicros() > context.now() - pingedAtMicros) {
            if (overdueMicros > OWN_PAUSE_MICROS) {
                // The answer may be waiting to be read: time that this process lost is not the member's.
                pingedAtMicros += overdueMicros;
            }
            judge(link, context.now() - pingedAtMicros);
            return;
        }
        route.withdraw(this);
        pinged = null;
        if (link.silenceMicros() >= QUIET_MICROS) {
            pinged = link;
            pingedAtMicros = context.now();
            link.send(PING);
        } else {
            tick.setIn(QUIET_MICROS - link.silenceMicros());
        }
    }

    private void judge(Link link, long unansweredMicros) {
        String detail = "it has been silent for " + link.silenceMicros() / Agenda.MILLIS + " ms";
        if (unansweredMicros >= DEAD_MICROS) {
            link.fail(Reason.FROZEN, detail);
        } else if (unansweredMicros >= patience.micros() && route.suspect(this, Reason.FROZEN, detail)) {
            patience.ranOut();
        }
    }
}
