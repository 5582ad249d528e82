package org.tallystick.client.engine;

import java.util.Collection;
import org.tallystick.client.model.MemberChange.Reason;

/**
 * Decides when acknowledgements are so late that the member in use may be censoring or overloaded. The client cannot see
 * whether the fault is that member's or a leader's, so it waits longer than a change of leader takes, and longer
 * still while {@link Crowding} shows that all members are slow.
 */
final class Lateness {
    private static final long PATIENCE_MICROS = 2 * Agenda.SECONDS;
    private static final long CHECK_MICROS = 300 * Agenda.MILLIS;

    /** If later slices are acknowledged, the member relays, and it is more likely one leader that is late. */
    private static final long LEADER_EXTRA_MICROS = 1_500 * Agenda.MILLIS;

    /** A member that always takes over a quarter of the patience is slow too, if this goes on for so many slices. */
    private static final int SLUGGISH_DIVISOR = 4;

    private static final int SLUGGISH_SLICES = 16;
    private static final int RENUMBERINGS_TOLERATED = 8;

    private final Context context;
    private final Route route;
    private final Object accuser;
    private final Collection<Flight> flights;
    private final Runnable sendAllAgain;
    private final Agenda.Alarm check;
    private final Patience patience;
    private long newestAcknowledgedMicros = Long.MIN_VALUE;
    private long resentAtMicros = Long.MIN_VALUE;
    private long accusedAtMicros;
    private int sluggishSlices;
    private long sluggishSinceMicros;
    /** By how much the latest slice was sluggish. */
    private long sluggishByMicros;

    /** @param flights the outbox's own, oldest first */
    Lateness(Context context, Route route, Object accuser, Collection<Flight> flights, Runnable sendAllAgain) {
        this.context = context;
        this.route = route;
        this.accuser = accuser;
        this.flights = flights;
        this.sendAllAgain = sendAllAgain;
        this.check = context.agenda.alarm(this::check);
        this.patience = new Patience(context.agenda, context.jittered(PATIENCE_MICROS));
    }

    void watch() {
        check.setIn(CHECK_MICROS);
    }

    /** A member answers only for the time since it got the slices. */
    void restart() {
        flights.forEach(flight -> flight.waitingSinceMicros = context.now());
        sluggishSlices = 0;
        if (!flights.isEmpty()) {
            watch();
        }
    }

    void onLanded(Flight flight, boolean isAcknowledged) {
        if (isAcknowledged) {
            newestAcknowledgedMicros = Math.max(newestAcknowledgedMicros, flight.waitingSinceMicros);
            if (flight.logged != null && !flight.isPinned()) {
                route.crowding.onFreshBatch(
                        flight.logged.proof().batch().header().timeMillis());
            }
            sluggishByMicros = context.now() - flight.waitingSinceMicros - patience.micros() / SLUGGISH_DIVISOR;
            if (sluggishByMicros < 0) {
                sluggishSlices = 0;
            } else if (sluggishSlices++ == 0) {
                sluggishSinceMicros = context.now();
            }
            if (flights.isEmpty() && !isSluggish()) {
                route.withdraw(accuser);
                check.cancel();
            }
        }
    }

    /** A member can stall a restarted publisher by revealing the earlier process's slices one at a time. */
    void onRenumbered(int times) {
        if (times % RENUMBERINGS_TOLERATED == 0) {
            accuse("it does not show the publisher's latest sequence number");
        }
    }

    private boolean isSluggish() {
        return sluggishSlices >= SLUGGISH_SLICES && context.now() - sluggishSinceMicros > 2 * patience.micros();
    }

    private void check() {
        if (flights.isEmpty() || route.writer() == null) {
            route.withdraw(accuser);
            return;
        }
        watch();
        long sinceMicros = flights.iterator().next().waitingSinceMicros;
        long waitedMicros = context.now() - sinceMicros;
        long allowedMicros = patience.micros() * route.patienceFactor()
                + (newestAcknowledgedMicros > sinceMicros ? LEADER_EXTRA_MICROS : 0);
        if (isSluggish() && route.crowding.excuses(sluggishByMicros)) {
            sluggishSlices = 0;
        }
        if (waitedMicros > allowedMicros && route.crowding.excuses(waitedMicros - allowedMicros)) {
            route.withdraw(accuser);
        } else if (waitedMicros > allowedMicros) {
            accuse("a publish has waited " + waitedMicros / Agenda.MILLIS + " ms for its acknowledgement");
        } else if (isSluggish() && route.patienceFactor() == 1) {
            accuse("its last " + sluggishSlices + " acknowledgements were all slow");
        } else if (waitedMicros < PATIENCE_MICROS && newestAcknowledgedMicros >= accusedAtMicros) {
            route.withdraw(accuser);
        }
        // In case only the acknowledgement was lost, or there is nowhere better to go.
        long overdueMicros = context.now() - Math.max(sinceMicros, resentAtMicros) - patience.micros();
        if (overdueMicros > 0 && !route.crowding.excuses(overdueMicros)) {
            resentAtMicros = context.now();
            sendAllAgain.run();
        }
    }

    private void accuse(String detail) {
        if (route.suspect(accuser, Reason.SLOW, detail)) {
            accusedAtMicros = context.now();
            patience.ranOut();
        }
    }
}
