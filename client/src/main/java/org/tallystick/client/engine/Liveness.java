package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Notices a member that has frozen with its connection open. It pings only when someone is waiting and nothing comes. In
 * an outage or overload that is every client at once, so pings get rarer as they get slower or stay fruitless.
 */
final class Liveness {
    private static final long QUIET_MICROS = 300 * Agenda.MILLIS;
    private static final long PONG_PATIENCE_MICROS = 400 * Agenda.MILLIS;
    private static final long OWN_PAUSE_MICROS = 100 * Agenda.MILLIS;
    /** Long, because the client leaves as soon as another member answers, and until then this link is its best hope. */
    private static final long DEAD_MICROS = 30 * Agenda.SECONDS;

    private static final long MAX_QUIET_MICROS = 8 * QUIET_MICROS;
    private static final int QUIET_PER_ROUND_TRIP = 4;

    /** No question has this ID, so the route sees the answer. */
    private static final ToNode PING = new ToNode.Ping(0);

    private final Context context;
    private final Route route;
    private final Runnable onTick;
    private final Agenda.Alarm tick;
    private final Patience patience;
    private @Nullable Link pinged;
    private long pingedAtMicros;
    private boolean awaitsAnswer;
    private long quietMicros = QUIET_MICROS;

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

    void stop() {
        tick.cancel();
        pinged = null;
        awaitsAnswer = false;
    }

    /** Call for each message from the member in use. */
    void onHeard(ToClient message) {
        long slowMicros = awaitsAnswer ? QUIET_PER_ROUND_TRIP * (context.now() - pingedAtMicros) : 0;
        // A reader may rightly hear nothing for hours, and must notice a freeze as soon as ever.
        long fruitlessMicros = message instanceof ToClient.Pong && !route.isReadFrom() ? 2 * quietMicros : 0;
        quietMicros = Math.min(MAX_QUIET_MICROS, Math.max(QUIET_MICROS, Math.max(slowMicros, fruitlessMicros)));
        awaitsAnswer = false;
    }

    private void onTick() {
        long overdueMicros = tick.overdueMicros();
        onTick.run();
        if (!route.isWaitedOn()) {
            stop();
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
        awaitsAnswer = link.silenceMicros() >= quietMicros;
        if (awaitsAnswer) {
            pinged = link;
            pingedAtMicros = context.now();
            link.send(PING);
        } else {
            tick.setIn(quietMicros - link.silenceMicros());
        }
    }

    private void judge(Link link, long unansweredMicros) {
        String detail = "it has been silent for " + link.silenceMicros() / Agenda.MILLIS + " ms";
        long leftMicros = patience.micros() * route.patienceFactor() - unansweredMicros;
        if (unansweredMicros >= DEAD_MICROS) {
            link.fail(Reason.FROZEN, detail);
        } else if (leftMicros > 0) {
            tick.setIn(leftMicros);
        } else if (route.suspect(this, Reason.FROZEN, detail)) {
            patience.ranOut();
        }
    }
}
