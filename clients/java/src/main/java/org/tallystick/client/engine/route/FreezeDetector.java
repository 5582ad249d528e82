package org.tallystick.client.engine.route;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.DoublingTimeout;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Notices a member that has frozen with its connection open. It pings only when someone is waiting and nothing comes. In
 * an outage or overload that is every client at once, so pings get rarer as they get slower or stay fruitless.
 */
final class FreezeDetector {
    /** Long, because the client leaves as soon as another member answers, and until then this link is its best hope. */
    private static final long DEAD_MICROS = 30 * Scheduler.SECONDS;

    private static final long MAX_QUIET_MICROS = 8 * SilenceEstimator.MAX_QUIET_MICROS;
    private static final int QUIET_PER_ROUND_TRIP = 4;

    /** No question has this ID, so the route sees the answer. */
    private static final ToNode PING = new ToNode.Ping(0);

    private final Scheduler scheduler;
    private final Route route;
    private final Runnable onTick;
    private final Scheduler.Alarm tick;
    private final DoublingTimeout timeout;
    private final SilenceEstimator silence = new SilenceEstimator();
    private @Nullable Link pinged;
    private long pingedAtMicros;
    private boolean awaitsPong;
    private boolean hasPingedOthers;
    private boolean isWaiting;
    private boolean awaitsFirstAnswer;
    /** When the wait began, or the last message other than a pong came. */
    private long newsAtMicros;

    private long quietMicros = SilenceEstimator.MAX_QUIET_MICROS;

    FreezeDetector(Scheduler scheduler, Route route, Runnable onTick) {
        this.scheduler = scheduler;
        this.route = route;
        this.onTick = onTick;
        this.tick = scheduler.alarm(this::onTick);
        this.timeout = new DoublingTimeout(scheduler, SilenceEstimator.MAX_QUIET_MICROS);
    }

    /** Call while someone is waiting. */
    void start() {
        if (!isWaiting) {
            isWaiting = true;
            awaitsFirstAnswer = true;
            newsAtMicros = scheduler.now();
            quietMicros = silence.firstQuietMicros();
            tick.setIn(quietMicros);
        }
    }

    /** Nobody is waiting any more. */
    void rest(boolean keepsTicking) {
        if (!keepsTicking) {
            tick.cancel();
        }
        isWaiting = false;
        pinged = null;
        awaitsPong = false;
    }

    /** How long a well member may take to answer, going by the one in use. */
    long answerMicros() {
        return silence.pongMicros();
    }

    /** Call for each message from the member in use. */
    void onHeard(ToClient message) {
        long now = scheduler.now();
        long slowMicros = awaitsPong ? QUIET_PER_ROUND_TRIP * (now - pingedAtMicros) : 0;
        long fruitlessMicros = 0;
        if (message instanceof ToClient.Pong) {
            if (awaitsPong) {
                silence.onAnswer(now - pingedAtMicros);
            }
            // A reader may rightly hear nothing for hours, and must still notice a freeze soon.
            fruitlessMicros =
                    Math.min(2 * quietMicros, route.isReadFrom() ? SilenceEstimator.MAX_QUIET_MICROS : Long.MAX_VALUE);
        } else if (isWaiting) {
            if (awaitsFirstAnswer) {
                silence.onAnswer(now - newsAtMicros);
            } else {
                silence.onGap(now - newsAtMicros);
            }
            awaitsFirstAnswer = false;
            newsAtMicros = now;
        }
        awaitsPong = false;
        quietMicros =
                Math.min(MAX_QUIET_MICROS, Math.max(silence.laterQuietMicros(), Math.max(slowMicros, fruitlessMicros)));
    }

    private void onTick() {
        long overdueMicros = tick.overdueMicros();
        onTick.run();
        if (!route.isWaitedOn()) {
            rest(false);
            return;
        }
        start();
        tick.setIn(SilenceEstimator.MAX_QUIET_MICROS);
        Link link = route.current();
        if (link == null) {
            return;
        }
        if (link.equals(pinged) && link.silenceMicros() > scheduler.now() - pingedAtMicros) {
            if (overdueMicros > Scheduler.OWN_PAUSE_MICROS) {
                // The answer may be waiting to be read: time that this process lost is not the member's.
                pingedAtMicros += overdueMicros;
            }
            judge(link, scheduler.now() - pingedAtMicros);
            return;
        }
        route.withdraw(this);
        pinged = null;
        long silenceMicros = Math.min(link.silenceMicros(), scheduler.now() - newsAtMicros);
        awaitsPong = silenceMicros >= quietMicros;
        if (awaitsPong) {
            pinged = link;
            pingedAtMicros = scheduler.now();
            hasPingedOthers = false;
            link.send(PING);
            tick.setIn(allowedMicros() / 2);
        } else {
            tick.setIn(quietMicros - silenceMicros);
        }
    }

    /** After an outage of all members, one quick answer says nothing about the next. */
    private long allowedMicros() {
        int factor = route.patienceFactor();
        return timeout.stretch(factor > 1 ? factor * SilenceEstimator.MAX_PONG_MICROS : silence.pongMicros());
    }

    private void judge(Link link, long unansweredMicros) {
        if (!hasPingedOthers) {
            // Another member may have frozen too. The client will go to one that has answered since.
            hasPingedOthers = true;
            route.sendAside(PING);
        }
        String detail = "it has been silent for " + link.silenceMicros() / Scheduler.MILLIS + " ms";
        long leftMicros = allowedMicros() - unansweredMicros;
        if (unansweredMicros >= DEAD_MICROS) {
            link.fail(Reason.FROZEN, detail);
        } else if (leftMicros > 0) {
            tick.setIn(leftMicros);
        } else if (!route.overload.excuses(-leftMicros) && route.suspect(this, Reason.FROZEN, detail)) {
            timeout.ranOut();
        }
    }
}
