package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;

import java.util.function.IntUnaryOperator;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.client.engine.verify.KnownRecovery;

/**
 * The recovery that a publisher signs its slices for. A slice that is signed for one which has yet to come would outlive it, so the
 * number takes the word of f + 1 members. But one member must be enough to publish through (P8). So while no quorum answers, the
 * highest number that anyone names will do, and a message that is signed for it is not denied until it has been borne out (P6).
 */
final class LastRecovery {
    private final Scheduler scheduler;
    private final Route route;
    private final KnownRecovery known;
    private final IntUnaryOperator limit;
    private final Runnable onAsked;

    /** What too few members have named, or 0 once a quorum has answered. */
    private int unconfirmed;

    /** Whether the members are being asked, or have just been. */
    private boolean isAsking;

    LastRecovery(Scheduler scheduler, Route route, IntUnaryOperator limit, Runnable onAsked) {
        this.scheduler = scheduler;
        this.route = route;
        this.known = route.knownRecovery;
        this.limit = limit;
        this.onAsked = onAsked;
    }

    int number() {
        int named = Math.max(known.number(), unconfirmed);
        int allowed = named == 0 ? 0 : limit.applyAsInt(named);
        if (allowed < named) {
            // No slice is signed ahead, so nothing else would find out that the number is false.
            onNamed(named);
        }
        return allowed;
    }

    /** A member that has refused a slice says that this is its last recovery. */
    void onNamed(int named) {
        if (named <= known.number() || isAsking) {
            return;
        }
        isAsking = true;
        QuorumQuery.askForLastRecovery(route, known, stated -> {
            known.conclude(stated);
            unconfirmed = known.isSettledBy(stated) ? 0 : stated.stream().reduce(named, Math::max);
            onAsked.run();
            scheduler.alarm(() -> isAsking = false).setIn(RETRY_MICROS);
        });
    }

    void onSigned(InFlightSlice<PendingMessage> slice, int recovery) {
        if (recovery > known.number()) {
            slice.forEachMessage(message -> message.onSignedAhead(recovery, known));
            onNamed(recovery);
        }
    }
}
