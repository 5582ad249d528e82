package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.MISSED_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;

import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToNode;

/**
 * Tests a standby's notice that it misses the member in use. That member is pinged. If it has not answered in time, the standby is
 * pinged too, and takes over if its pong comes first. A pause of the client's own holds up both, so it needs no allowance.
 */
final class Doubt {
    private final Scheduler scheduler;
    private final Route route;
    private final Link doubted;
    private final Link standby;
    private final boolean isCredible;
    private final String standbysName;
    private long pongDueMicros;

    /** @param isCredible false if its last notice was false. A liar could otherwise try every second for a moment in which the member is slow */
    Doubt(Scheduler scheduler, Route route, Link doubted, Link standby, boolean isCredible, String standbysName) {
        this.scheduler = scheduler;
        this.route = route;
        this.doubted = doubted;
        this.standby = standby;
        this.isCredible = isCredible;
        this.standbysName = standbysName;
    }

    void begin() {
        // A node that has stopped reading this client still sends a pong in each usual wait, so the silence must last
        // that long.
        long waitMicros = isCredible
                ? Math.max(MISSED_MICROS, doubted.heardAtMicros() + QUIET_MICROS - scheduler.now())
                : QUIET_MICROS;
        doubted.ping(route.delay.pongMicros());
        pongDueMicros = doubted.pongDueMicros();
        scheduler.alarm(this::askTheStandby).setIn(waitMicros + doubted.roundTripMicros());
    }

    private void askTheStandby() {
        if (stands()) {
            standby.ask(ToNode.Ping::new, pong -> {
                if (pong != null) {
                    // The other connection may have been read in the same turn.
                    scheduler.later(this::conclude);
                }
            });
        }
    }

    private void conclude() {
        if (stands() && standby.standing() == Standing.CURRENT) {
            route.moveTo(standby, Reason.FROZEN, standbysName + " missed it, and it did not answer a ping");
        }
    }

    private boolean stands() {
        if (!route.uses(doubted) || doubted.isReceiving()) {
            return false;
        }
        if (doubted.pongDueMicros() == pongDueMicros) {
            return true;
        }
        standby.misledAtMicros = scheduler.now();
        if (isCredible && route.delay.isCalm()) {
            route.onAnsweredThoughMissed(standby);
        }
        return false;
    }
}
