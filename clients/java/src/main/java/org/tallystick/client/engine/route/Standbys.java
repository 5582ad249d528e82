package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.FIRST_PAUSE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.STANDBY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToNode;

/**
 * A route's links to second members, at most f of them, and the pace at which it makes new ones.
 *
 * <p>If the group can work at all, one of any f + 1 members is well. So f standbys are opened while all is calm, and held, and a
 * failover needs no handshake. One that is catching up says when it is done, which no polling could find out as soon. Beyond f the
 * trouble is probably everywhere, and one makes way for the next member ever more slowly.
 */
public final class Standbys {
    /** Enough for the shortest pause to reach the longest. */
    private static final int MAX_DOUBLINGS = 10;

    /** In an overload, all standbys are hedged with in vain so many times before one makes way. That takes about two minutes. */
    private static final int ROUNDS_PER_HANDSHAKE = 16;

    private final Scheduler scheduler;
    private final Route route;
    private final Scheduler.Alarm fill;
    private final Scheduler.Alarm redial;

    /** In the order in which they are tried. */
    private final List<Link> links = new ArrayList<>(1);

    /** The connections made since the route last got something done. */
    private int fruitless;

    private @Nullable Link dialled;
    private @Nullable Link redialled;

    private long connectedAtMicros = Long.MIN_VALUE / 2;
    private double jitter = 1;
    private int roundsInVain;
    private long progressAtMicros = Long.MIN_VALUE / 2;

    Standbys(Scheduler scheduler, Route route) {
        this.scheduler = scheduler;
        this.route = route;
        this.fill = scheduler.alarm(this::fill);
        this.redial = scheduler.alarm(this::redial);
    }

    /** Those that are open or being opened. */
    public List<Link> links() {
        links.removeIf(link -> link.isClosed() || route.uses(link));
        return links;
    }

    /** Whether there are f, none of which has said that it is out of step. */
    public boolean areEnough() {
        return isFull() && links.stream().allMatch(Standbys::isInStep);
    }

    private boolean isFull() {
        return links().size() >= route.members.maxFaulty() + (route.current() == null ? 1 : 0);
    }

    private static boolean isInStep(Link link) {
        return link.standing() == null || link.standing() == Standing.CURRENT;
    }

    private static boolean isHopeful(Link link) {
        return isInStep(link) && link.canTakeOver();
    }

    /** The clients of one member all start, or lose it, at the same moment. So each waits for a time of its own. */
    void fillLater() {
        if (!fill.isSet() && route.current() != null && !isFull()) {
            fill.setIn(STANDBY_MICROS + scheduler.random().nextLong(STANDBY_MICROS));
        }
    }

    /** Side links that are open cost nothing more. A handshake would feed an overload, so it waits for the end of that. */
    private void fill() {
        if (route.isUnsatisfied() || !route.hasUsers()) {
            return;
        }
        boolean isCalm = waitMicros() <= 0 && route.delay.isCalm() && route.delay.ownDelayMicros() < PATIENCE_MICROS;
        List<Integer> candidates = route.ranking
                .inTurn()
                .filter(member -> isCandidate(member) && route.ranking.isClean(member))
                .sorted(Comparator.comparing(member -> route.existingLink(member) == null))
                .toList();
        for (int member : candidates) {
            if (!isFull() && (isCalm || route.existingLink(member) != null)) {
                add(member);
            }
        }
        if (!isCalm) {
            fillLater();
            if (route.isOnlyKeptReady()) {
                takeASample();
            }
        }
    }

    /** A client that has sent nothing would otherwise go by its first handshake for a minute, however slow the crowd made that. */
    private void takeASample() {
        long askedAtMicros = scheduler.now();
        Objects.requireNonNull(route.current()).ask(ToNode.Ping::new, pong -> {
            if (pong != null && scheduler.now() - askedAtMicros < QUIET_MICROS) {
                route.delay.reset();
                fill.setIn(QUIET_MICROS);
            }
        });
    }

    /** When all are down, home is tried far more often than the rest, or most clients would have to move again afterwards. */
    void onRefusedBy(int member) {
        if (member == route.members.home()) {
            redial.setIn(QUIET_MICROS + scheduler.random().nextLong(QUIET_MICROS) + route.delay.ownDelayMicros());
        }
    }

    private void redial() {
        int home = route.members.home();
        if (route.current() == null && route.isWaitedOn() && isCandidate(home) && !route.ranking.isLiar(home)) {
            redialled = add(home);
        }
    }

    private Link add(int member) {
        route.ranking.onTried(member);
        Link link = route.linkTo(member);
        links.add(link);
        link.standBy();
        return link;
    }

    /** The member that was in use stays as the last standby if there is room, so that going back needs no handshake. */
    void keep(Link left) {
        if (isFull()) {
            left.close();
        } else {
            left.onLeft();
            links.add(left);
        }
    }

    void onMoved() {
        links().forEach(Link::standByAfresh);
        fill.cancel();
        fillLater();
    }

    /** A standby to hedge with, and if possible not the one that has failed to help. It connects if need be, and if it may. */
    public @Nullable Link next(@Nullable Link fruitless) {
        List<Link> all = links();
        if (fruitless == null && route.isSilent()) {
            // Members may freeze together, and one that is well has probably just said whom it misses.
            all.sort(Comparator.comparingLong(Link::heardAtMicros).reversed());
        }
        for (Link link : all.subList(all.indexOf(fruitless) + 1, all.size())) {
            if (isHopeful(link)) {
                return link;
            }
        }
        // If f standbys are no help the exchange is probably overloaded. If slices do get through, it surely is.
        boolean isOverloaded = scheduler.now() - progressAtMicros < TIMEOUT_MICROS
                && !route.isSilent()
                && links.stream().allMatch(Standbys::isHopeful);
        boolean isTooSoon = areEnough()
                && (scheduler.now() - connectedAtMicros < TIMEOUT_MICROS
                        || (isOverloaded && ++roundsInVain % ROUNDS_PER_HANDSHAKE != 0));
        Link recruited = isTooSoon ? null : recruit();
        return recruited != null || !isFull()
                ? recruited
                : links.stream().filter(Standbys::isHopeful).findFirst().orElse(null);
    }

    /** This one may have helped, so it gets the next hedge too. */
    public void prefer(Link link) {
        if (links.remove(link)) {
            links.add(0, link);
        }
    }

    /** This one has not helped, so another gets the next hedge. */
    public void demote(Link link) {
        if (links.remove(link)) {
            links.add(link);
        }
    }

    /** Connects to the member whose turn it is, unless it is too soon for that. */
    public @Nullable Link recruit() {
        Integer member = waitMicros() > 0 ? null : nextMember();
        if (member == null) {
            return null;
        }
        if (isFull()) {
            Link dismissed =
                    links.stream().filter(link -> !isHopeful(link)).findFirst().orElse(links.get(0));
            dismissed.close();
        }
        fruitless = Math.min(fruitless + 1, MAX_DOUBLINGS);
        connectedAtMicros = scheduler.now();
        jitter = 1 + scheduler.random().nextDouble() / 2;
        dialled = add(member);
        return dialled;
    }

    /** How long until it may connect again. */
    long waitMicros() {
        long dueMicros = connectedAtMicros + pauseMicros();
        if (redialled != null
                && !redialled.isClosed()
                && (redialled.standing() == null || redialled.standing() == Standing.CATCHING_UP)
                && fruitless > 2 * route.members.maxFaulty()) {
            // All members were down, and are now starting. Each has all its own clients to greet, and needs no others'.
            dueMicros = Math.max(dueMicros, redialled.madeAtMicros + SLOW_RETRY_MICROS);
        }
        return dueMicros - scheduler.now();
    }

    private long pauseMicros() {
        // With a member that takes publishes there is no hurry once liars alone cannot explain the failures.
        if (isFull() || (route.writer() != null && fruitless > 2 * route.members.maxFaulty())) {
            return backOff(PATIENCE_MICROS, TIMEOUT_MICROS);
        }
        if (dialled != null && !dialled.isClosed() && dialled.standing() == null) {
            // Members may freeze together, so a handshake gets little time to itself. But a client that has no member
            // yet
            // may be one of thousands that start at once, and then each further handshake slows them all.
            return route.current() == null
                    ? Math.min(RETRY_MICROS << fruitless >> 1, TIMEOUT_MICROS) + route.delay.ownDelayMicros()
                    : route.delay.patienceMicros() / 2;
        }
        return backOff(FIRST_PAUSE_MICROS, RETRY_MICROS);
    }

    private long backOff(long firstMicros, long longestMicros) {
        return (long) (jitter * Math.min(firstMicros << fruitless, longestMicros));
    }

    private @Nullable Integer nextMember() {
        int home = route.members.home();
        return route.current() == null && route.ranking.isClean(home) && isCandidate(home)
                ? Integer.valueOf(home)
                : route.ranking.inTurn().filter(this::isCandidate).findFirst().orElse(null);
    }

    /** Even a liar cannot forge, so with nobody else to read from it is better than nothing (P5). */
    private boolean isCandidate(int member) {
        Link link = route.existingLink(member);
        boolean isTaken = link != null && (route.uses(link) || links.contains(link));
        return !isTaken && (route.current() == null || !route.ranking.isLiar(member));
    }

    /** Those that have not answered by the time that another has would only hold up the next hedge. */
    List<Link> unopened() {
        return links().stream().filter(link -> link.standing() == null).toList();
    }

    void onProgress() {
        fruitless = 0;
        progressAtMicros = scheduler.now();
    }
}
