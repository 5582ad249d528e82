package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.Standing;

/**
 * Sends late slices to a second member too, which is harmless (P4), and moves the route to a member that keeps winning (P6).
 *
 * <p>Every member that knows the publisher acknowledges a slice, whoever relayed it. So who answers first shows something only
 * if the member in use is silent. Otherwise a hedge wins if the acknowledgement follows it closely. A late leader can make
 * that happen by chance, so a second hedge must win too, with a younger slice: no one delay explains both.
 */
final class PublishHedge {
    /** One win is enough if it comes within this part of the patience, while other slices are prompt. Chance hardly ever brings that about. */
    private static final int DECISIVE_DIVISOR = 64;

    /** On a slow exchange no hedge wins clearly. But a member that always needs them must not hold the client to their budget. */
    private static final int HEDGES_TOLERATED = 3;

    /** After a hedge in vain, the next waits this many times as long as that slice did. */
    private static final int BACK_OFF_FACTOR = 4;

    /** How late a slice is when it is hedged to confirm a win. */
    private static final long CONFIRM_MICROS = PATIENCE_MICROS / 2;

    /** A hedge that is under way, and the slice by which it is judged. */
    private record Race(Transmission judged, Link standby, long waitedMicros) {}

    private record Win(int partition, long waitedMicros, long atMicros) {}

    private final Scheduler scheduler;
    private final Route route;
    private final Collection<Transmission> unanswered;
    private final BiConsumer<Link, List<Transmission>> transmit;
    private final Scheduler.Alarm check;
    private @Nullable Link inUse;
    private @Nullable Race race;
    private @Nullable Win win;

    /** Since the member in use last got the oldest slice logged without help. */
    private int hedgesInARow;

    private long promptAtMicros = Long.MIN_VALUE;
    private long hedgedAtMicros = Long.MIN_VALUE / 2;

    /** @param unanswered the sender's own, oldest first */
    PublishHedge(
            Scheduler scheduler,
            Route route,
            Collection<Transmission> unanswered,
            BiConsumer<Link, List<Transmission>> transmit) {
        this.scheduler = scheduler;
        this.route = route;
        this.unanswered = unanswered;
        this.transmit = transmit;
        this.check = scheduler.alarm(this::check);
    }

    /** Call after sending to the member in use. Only a new link restarts the clock, as a liar can change its standing at will. */
    void watch(Link writer) {
        if (!writer.equals(inUse)) {
            inUse = writer;
            race = null;
            win = null;
            hedgesInARow = 0;
            // After an outage all clients resend at once. One that soon gave up on a busy member would add to that.
            route.delay.backOffTo(scheduler.now() - oldest().sentAtMicros);
            unanswered.forEach(sent -> sent.sentAtMicros = scheduler.now());
        }
        check.setIn(Math.min(route.delay.quietMicros(), CONFIRM_MICROS));
    }

    private Transmission oldest() {
        return unanswered.iterator().next();
    }

    private void check() {
        if (unanswered.isEmpty() || inUse == null || !inUse.equals(route.writer())) {
            return;
        }
        if (win != null && scheduler.now() - win.atMicros > MEMORY_MICROS) {
            win = null;
        }
        long sinceMicros = oldest().sentAtMicros;
        long untilSilentMicros = route.probe(sinceMicros);
        boolean isSilent = untilSilentMicros == 0;
        long lateMicros = win != null && race == null ? CONFIRM_MICROS : route.delay.patienceMicros();
        long dueMicros = isSilent
                ? hedgedAtMicros + route.delay.patienceMicros() / 2
                : Math.max(hedgedAtMicros, sinceMicros) + lateMicros;
        if (scheduler.now() >= dueMicros || (race != null && isOut(race.standby))) {
            hedge(inUse, isSilent, lateMicros);
            check.setIn(route.delay.pongMicros() / 2);
        } else {
            check.setIn(Math.min(dueMicros - scheduler.now(), isSilent ? Scheduler.NEVER : untilSilentMicros));
        }
    }

    private static boolean isOut(Link standby) {
        return standby.isClosed() || (standby.standing() != null && standby.standing() != Standing.CURRENT);
    }

    private void hedge(Link writer, boolean isSilent, long lateMicros) {
        Link standby = route.standbys.next(race == null ? null : race.standby);
        if (standby == null && (isSilent || scheduler.now() - hedgedAtMicros < lateMicros)) {
            return;
        }
        // With nobody else to be had, the member in use gets it again, in case it has lost the first.
        Link target = standby != null ? standby : writer;
        Transmission oldest = oldest();
        Transmission youngest = oldest;
        for (Transmission sent : unanswered) {
            if (race == null
                    && sent.sentAtMicros > youngest.sentAtMicros
                    && scheduler.now() - sent.sentAtMicros >= lateMicros) {
                youngest = sent;
            }
        }
        // A member that answers may be blameless, so only two partitions go: one for P6, and one to judge by. In a
        // queue the oldest slice is about to be acknowledged anyway, and would always seem to win.
        var chosen = new ArrayList<Transmission>();
        for (Transmission sent : unanswered) {
            boolean isLate = sent.sentAtMicros <= youngest.sentAtMicros;
            if (isSilent
                    || (isLate
                            && (sent.partition() == oldest.partition() || sent.partition() == youngest.partition()))) {
                sent.hedgedOn = standby;
                chosen.add(sent);
            }
        }
        transmit.accept(target, chosen);
        route.countHedge();
        // The first two come quickly, because one liar may be the member in use and the other its standby.
        route.delay.backOffTo((race == null || isSilent || isOut(race.standby) ? 1 : BACK_OFF_FACTOR)
                * (scheduler.now() - oldest.sentAtMicros));
        race = new Race(youngest, target, scheduler.now() - youngest.sentAtMicros);
        hedgedAtMicros = scheduler.now();
    }

    /** A slice has been settled by what this member sent, and so by a verified proof. */
    void onProofFrom(Link link) {
        if (!route.uses(link) && route.isSilent() && link.standing() == Standing.CURRENT) {
            route.delay.reset();
            route.moveTo(link, Reason.FROZEN, "it was silent while another member acknowledged a publish");
        }
    }

    /** @param leastMicros no hedge can have brought an acknowledgement sooner than this */
    void onSettled(Transmission sent, boolean isNumberLogged, long leastMicros) {
        Race ended = race;
        long tookMicros = scheduler.now() - sent.sentAtMicros;
        if (ended != null && ended.judged.equals(sent)) {
            race = null;
            judge(ended, isNumberLogged, leastMicros);
        } else if (isNumberLogged && sent.hedgedOn == null) {
            route.delay.onSample(tookMicros);
            route.delay.onTimely(tookMicros);
            if (unanswered.isEmpty() || oldest().sentAtMicros >= sent.sentAtMicros) {
                hedgesInARow = 0;
            }
            if (tookMicros < CONFIRM_MICROS) {
                promptAtMicros = scheduler.now();
                win = win != null && win.partition == sent.partition() ? null : win;
            }
        }
        if (unanswered.isEmpty()) {
            check.cancel();
        }
    }

    private void judge(Race ended, boolean isNumberLogged, long leastMicros) {
        long now = scheduler.now();
        Link standby = ended.standby;
        long tookMicros = Math.max(leastMicros, now - Math.max(hedgedAtMicros, standby.openedAtMicros()));
        boolean mayHaveHelped = isNumberLogged && standby.standing() != null && !isOut(standby) && !route.uses(standby);
        boolean isWon = mayHaveHelped && tookMicros - leastMicros < CONFIRM_MICROS / 2;
        boolean isDecisive =
                tookMicros < PATIENCE_MICROS / DECISIVE_DIVISOR && promptAtMicros > hedgedAtMicros - CONFIRM_MICROS;
        // Once other partitions have been prompt, only the same one can confirm: two late leaders may take different
        // times.
        boolean isConfirmed = win != null
                && (promptAtMicros < win.atMicros || win.partition == ended.judged.partition())
                && ended.waitedMicros + tookMicros < win.waitedMicros;
        boolean isRelied = mayHaveHelped && ++hedgesInARow > HEDGES_TOLERATED;
        if (!route.isSilent() && (isRelied || (isWon && (isDecisive || isConfirmed)))) {
            route.delay.reset();
            route.moveTo(standby, Reason.SLOW, "its publishes were acknowledged only once another member had them");
            return;
        }
        win = isWon ? new Win(ended.judged.partition(), ended.waitedMicros, now) : null;
        route.delay.backOffTo(BACK_OFF_FACTOR * (now - ended.judged.sentAtMicros));
        hedgedAtMicros = now;
        check.setIn(CONFIRM_MICROS);
    }
}
