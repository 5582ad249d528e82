package org.tallystick.client.engine.publish;

import java.util.Collection;
import org.tallystick.client.engine.route.OverloadAllowance;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.DoublingTimeout;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.proof.SliceProof;

/**
 * Decides when acknowledgements are so late that the member in use may be censoring or overloaded. The client cannot see
 * whether the fault is that member's or a leader's, so it waits longer than a change of leader takes, and longer
 * still while {@link OverloadAllowance} shows that all members are slow.
 */
final class AckTimeout {
    private static final long PATIENCE_MICROS = 2 * Scheduler.SECONDS;
    private static final long CHECK_MICROS = 300 * Scheduler.MILLIS;

    /** If later slices are acknowledged, the member relays, and it is more likely one leader that is late. */
    private static final long LEADER_EXTRA_MICROS = 1_500 * Scheduler.MILLIS;

    /** A member that always takes over a quarter of the patience is slow too, if this goes on for so many slices. */
    private static final int SLUGGISH_DIVISOR = 4;

    private static final int SLUGGISH_SLICES = 16;
    private static final int RENUMBERINGS_TOLERATED = 8;

    private final Scheduler scheduler;
    private final Route route;
    private final Object accuser;
    private final Collection<Transmission> unanswered;
    private final Runnable sendAllAgain;
    private final Scheduler.Alarm check;
    private final DoublingTimeout timeout;
    private long newestAcknowledgedMicros = Long.MIN_VALUE;
    private long resentAtMicros = Long.MIN_VALUE;
    private long accusedAtMicros;
    private int sluggishSlices;
    private long sluggishSinceMicros;
    /** By how much the latest slice was sluggish. */
    private long sluggishByMicros;

    /** @param unanswered the sender's own, oldest first */
    AckTimeout(
            Scheduler scheduler,
            Route route,
            Object accuser,
            Collection<Transmission> unanswered,
            Runnable sendAllAgain) {
        this.scheduler = scheduler;
        this.route = route;
        this.accuser = accuser;
        this.unanswered = unanswered;
        this.sendAllAgain = sendAllAgain;
        this.check = scheduler.alarm(this::check);
        this.timeout = new DoublingTimeout(scheduler, scheduler.jittered(PATIENCE_MICROS));
    }

    void watch() {
        check.setIn(CHECK_MICROS);
    }

    /** A member answers only for the time since it got the slices. */
    void restart() {
        unanswered.forEach(sent -> sent.waitingSinceMicros = scheduler.now());
        sluggishSlices = 0;
        if (!unanswered.isEmpty()) {
            watch();
        }
    }

    void onSettled(Transmission sent, boolean isNumberLogged) {
        if (isNumberLogged) {
            newestAcknowledgedMicros = Math.max(newestAcknowledgedMicros, sent.waitingSinceMicros);
            SliceProof proof = sent.slice.proof();
            if (proof != null && !sent.slice.isPinned()) {
                route.overload.onFreshBatch(proof.batch().header().timeMillis());
            }
            sluggishByMicros = scheduler.now() - sent.waitingSinceMicros - timeout.micros() / SLUGGISH_DIVISOR;
            if (sluggishByMicros < 0) {
                sluggishSlices = 0;
            } else if (sluggishSlices++ == 0) {
                sluggishSinceMicros = scheduler.now();
            }
            if (unanswered.isEmpty() && !isSluggish()) {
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
        return sluggishSlices >= SLUGGISH_SLICES && scheduler.now() - sluggishSinceMicros > 2 * timeout.micros();
    }

    private void check() {
        if (unanswered.isEmpty() || route.writer() == null) {
            route.withdraw(accuser);
            return;
        }
        watch();
        long sinceMicros = unanswered.iterator().next().waitingSinceMicros;
        long waitedMicros = scheduler.now() - sinceMicros;
        long allowedMicros = timeout.micros() * route.patienceFactor()
                + (newestAcknowledgedMicros > sinceMicros ? LEADER_EXTRA_MICROS : 0);
        if (isSluggish() && route.overload.excuses(sluggishByMicros)) {
            sluggishSlices = 0;
        }
        if (waitedMicros > allowedMicros && route.overload.excuses(waitedMicros - allowedMicros)) {
            route.withdraw(accuser);
        } else if (waitedMicros > allowedMicros) {
            accuse("a publish has waited " + waitedMicros / Scheduler.MILLIS + " ms for its acknowledgement");
        } else if (isSluggish() && route.patienceFactor() == 1) {
            accuse("its last " + sluggishSlices + " acknowledgements were all slow");
        } else if (waitedMicros < PATIENCE_MICROS && newestAcknowledgedMicros >= accusedAtMicros) {
            route.withdraw(accuser);
        }
        // In case only the acknowledgement was lost, or there is nowhere better to go.
        long overdueMicros = scheduler.now() - Math.max(sinceMicros, resentAtMicros) - timeout.micros();
        if (overdueMicros > 0 && !route.overload.excuses(overdueMicros)) {
            resentAtMicros = scheduler.now();
            sendAllAgain.run();
        }
    }

    private void accuse(String detail) {
        if (route.suspect(accuser, Reason.SLOW, detail)) {
            accusedAtMicros = scheduler.now();
            timeout.ranOut();
        }
    }
}
