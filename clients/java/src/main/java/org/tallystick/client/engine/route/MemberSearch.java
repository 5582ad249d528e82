package org.tallystick.client.engine.route;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.DoublingTimeout;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.Standing;

/**
 * Finds a route a better member, and later leads it home. If the group has a quorum, one of any f+1 members is well, so
 * the first few tries come quickly. After that the trouble is everywhere, and the search slows down.
 */
final class MemberSearch {
    private static final long SPREAD_MICROS = 30 * Scheduler.MILLIS;
    private static final long CONNECT_PATIENCE_MICROS = 800 * Scheduler.MILLIS;
    private static final long FIRST_BACKOFF_MICROS = 100 * Scheduler.MILLIS;
    private static final long MAX_BACKOFF_UNCONNECTED_MICROS = Scheduler.SECONDS;
    private static final long FIRST_BACKOFF_CONNECTED_MICROS = 2 * Scheduler.SECONDS;
    private static final long MAX_BACKOFF_CONNECTED_MICROS = 8 * Scheduler.SECONDS;
    /** After an outage all clients connect and resend at once. One that gave up on a busy member would add to that. */
    private static final int PATIENCE_FACTOR_AFTER_OUTAGE = 4;

    /**
     * To a client that is short of CPU every member seems slow, and handshakes would take the little that it has. So it
     * allows this many of its own late turns for an answer to be read, before it leaves a member or tries another.
     */
    private static final int TIMES_OWN_LATENESS = 16;

    private static final long CALM_MICROS = 15 * Scheduler.SECONDS;

    private final Scheduler scheduler;
    private final Route route;
    private final Scheduler.Alarm nextTry;
    private final DoublingTimeout connectPatience;

    /** Connections that have not answered yet, oldest first. A slow one may still win. */
    private final List<Link> trying = new ArrayList<>();

    private final BitSet triedThisRound = new BitSet();
    private int tries;
    private boolean isHomeFirst;
    private long triedAtMicros;
    private long backoffMicros;
    private @Nullable Link wayHome;

    MemberSearch(Scheduler scheduler, Route route) {
        this.scheduler = scheduler;
        this.route = route;
        this.nextTry = scheduler.alarm(this::proceed);
        this.connectPatience = new DoublingTimeout(scheduler, CONNECT_PATIENCE_MICROS);
    }

    /** Takes the next step, if one is needed and due. */
    void proceed() {
        trying.removeIf(Link::isClosed);
        if (!route.isUnsatisfied() || !route.isWaitedOn()) {
            return;
        }
        long ownDelayMicros = TIMES_OWN_LATENESS * scheduler.lateMicros();
        if (route.isSuspectedForLessThan(ownDelayMicros)) {
            nextTry.setIn(scheduler.lateMicros());
            return;
        }
        if (adoptSideLink()) {
            return;
        }
        if (scheduler.now() - triedAtMicros > CALM_MICROS) {
            tries = 0;
        }
        long waitMicros = trying.isEmpty() ? backoffMicros : Math.max(backoffMicros, connectMicros() + ownDelayMicros);
        if (tries > 0 && scheduler.now() < triedAtMicros + waitMicros) {
            nextTry.setIn(triedAtMicros + waitMicros - scheduler.now());
            return;
        }
        if (trying.size() > route.members.maxFaulty()) {
            // Each ends by itself, with an answer or a timeout.
            return;
        }
        if (!trying.isEmpty()) {
            connectPatience.ranOut();
        }
        tryNext();
    }

    /** Members may freeze together, so a client that is leaving one does not wait long for the next f - 1. */
    private long connectMicros() {
        boolean isHurried = route.seemsFrozen() && trying.size() < route.members.maxFaulty() && !isTroubleEverywhere();
        return isHurried ? connectPatience.stretch(route.answerMicros()) : connectPatience.micros() * patienceFactor();
    }

    /** In a rolling restart a client moves again and again, and that is no sign of trouble everywhere. */
    void hurry() {
        if (!isTroubleEverywhere()) {
            tries = 0;
        }
    }

    /** By how much to stretch the time that a member is given. Liars alone cannot fail so many tries. */
    int patienceFactor() {
        return isTroubleEverywhere() ? PATIENCE_FACTOR_AFTER_OUTAGE : 1;
    }

    private boolean isTroubleEverywhere() {
        return tries > route.members.maxFaulty() + 1 && scheduler.now() - triedAtMicros <= CALM_MICROS;
    }

    /** Takes the one last heard from, since another may have frozen together with the member in use. */
    private boolean adoptSideLink() {
        Link best = null;
        for (int member : route.ranking.ranked()) {
            Link link = route.existingLink(member);
            if (link != null
                    && route.ranking.isClean(member)
                    && link.standing() == Standing.CURRENT
                    && route.wouldPrefer(link)
                    && (best == null || link.silenceMicros() < best.silenceMicros())) {
                best = link;
            }
        }
        if (best != null) {
            adopt(best);
        }
        return best != null;
    }

    private void tryNext() {
        // When all are down, home gets the first word each time, or most clients would have to move again afterwards.
        isHomeFirst = !isHomeFirst
                && isTroubleEverywhere()
                && route.current() == null
                && isCandidate(route.members.home())
                && !route.ranking.isLiar(route.members.home());
        Optional<Integer> member = isHomeFirst ? Optional.of(route.members.home()) : nextCandidate();
        if (member.isEmpty()) {
            triedThisRound.clear();
            member = nextCandidate();
        }
        tries++;
        triedAtMicros = scheduler.now();
        backoffMicros = scheduler.jittered(nextBackoffMicros());
        nextTry.setIn(backoffMicros);
        if (member.isPresent()) {
            triedThisRound.set(member.get());
            Link link = route.linkTo(member.get());
            trying.add(link);
            if (link.standing() != null) {
                onAnswer(link);
            }
        }
    }

    private Optional<Integer> nextCandidate() {
        return route.ranking.ranked().stream()
                .filter(member -> !triedThisRound.get(member) && isCandidate(member))
                .findFirst();
    }

    private boolean isCandidate(int member) {
        Link link = route.existingLink(member);
        if (link != null && (route.uses(link) || trying.contains(link))) {
            return false;
        }
        if (route.servesReaders()) {
            return route.ranking.servesReaders(member);
        }
        // Even a liar cannot forge, so with nobody else to read from it is better than nothing.
        return !route.ranking.isLiar(member) || route.current() == null;
    }

    private long nextBackoffMicros() {
        boolean isConnected = route.current() != null;
        int slowTries = Math.min(tries - route.members.maxFaulty() - (isConnected ? 0 : 1), 8);
        if (slowTries <= 0 || (isHomeFirst && !isConnected)) {
            return SPREAD_MICROS;
        }
        return isConnected
                ? Math.min(FIRST_BACKOFF_CONNECTED_MICROS << (slowTries - 1), MAX_BACKOFF_CONNECTED_MICROS)
                : Math.min(FIRST_BACKOFF_MICROS << (slowTries - 1), MAX_BACKOFF_UNCONNECTED_MICROS);
    }

    boolean isTrying(Link link) {
        return trying.contains(link);
    }

    /** A link other than the one in use has stated its standing. */
    void onAnswer(Link link) {
        boolean wasTried = trying.remove(link);
        boolean isWayHome = link.equals(wayHome);
        if (isWayHome) {
            wayHome = null;
        }
        if ((wasTried && route.wouldPrefer(link)) || (isWayHome && link.standing() == Standing.CURRENT)) {
            adopt(link);
            return;
        }
        if (wasTried || isWayHome) {
            if (link.standing() != Standing.CURRENT) {
                route.blameForStanding(link, false);
            }
            link.close();
        }
        proceed();
    }

    void onGone(Link link) {
        trying.remove(link);
        if (route.current() == null) {
            backoffMicros = Math.min(backoffMicros, scheduler.jittered(nextBackoffMicros()));
        }
        nextTry.setIn(scheduler.random().nextLong(SPREAD_MICROS));
    }

    private void adopt(Link link) {
        trying.remove(link);
        if (link.standing() == Standing.CURRENT) {
            for (Link loser : trying) {
                if (loser.member == route.members.home() && !loser.isClosed()) {
                    route.blame(loser.member, Reason.FROZEN, "it did not answer the connection in time", false);
                }
                loser.close();
            }
            trying.clear();
            triedThisRound.clear();
        }
        route.adopt(link);
    }

    /** Called now and then while there is work. The member in use stays in use until home has answered. */
    void considerGoingHome() {
        Link current = route.current();
        boolean isOnTheWay = wayHome != null && !wayHome.isClosed();
        if (current == null || current.member == route.members.home() || isOnTheWay) {
            return;
        }
        if (!route.isUnsatisfied() && route.ranking.isClean(route.members.home())) {
            wayHome = route.linkTo(route.members.home());
            if (wayHome.standing() != null) {
                onAnswer(wayHome);
            }
        }
    }
}
