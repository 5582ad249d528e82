package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.ROUND_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One standby's race with the member that a subscriber reads from. It wins by proving a batch that the member in use then
 * fails to deliver. Each standby has its own race, so that a lying one cannot occupy the only one.
 *
 * <p>A claim is cheap, and only makes the client ask for a proof. The time runs from the proof, or a liar could claim a batch
 * before it exists.
 *
 * <p>While the member in use keeps up, the standby is not asked in every round. It watches the partitions, and says when one has grown.
 */
final class Witness {
    /** A subscriber that is this many batches behind, and far behind in time, has been away. */
    private static final int BACKLOG_BATCHES = 16;

    /** A member that has used up a grant of credit meanwhile may be waiting for the client, and gets this much longer. */
    private static final int BUSY_FACTOR = 4;

    private record Race(Assignment assignment, long height, boolean isBacklog, long atMicros, long receivedBytes) {}

    final Link link;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Route route;
    private final Scheduler.Alarm check;
    /** By partition, the height of the oldest claim that the member in use has not met, oldest first. */
    private final Map<Integer, Long> standingClaims = new LinkedHashMap<>(2);

    private boolean isAsking;
    private long askedAtMicros;
    private @Nullable Race race;
    private boolean isOverdue;

    /** Whether the standby watches the present partitions, and has claimed nothing that the subscriber lacked. */
    private boolean isWatching;

    private boolean isWatchOutdated;
    private boolean refusesToWatch;

    Witness(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher, Link link) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.link = link;
        this.check = scheduler.alarm(this::check);
    }

    /** @param areAll false if further partitions are asked about in other rounds */
    void ask(List<Integer> partitions, boolean areAll) {
        if (isAsking) {
            return;
        }
        isAsking = true;
        isWatching = false;
        isWatchOutdated = false;
        askedAtMicros = scheduler.now();
        if (areAll && !refusesToWatch) {
            link.ask(id -> new ToNode.Watch(id, partitions), this::onWatchBegun);
        } else {
            link.ask(id -> new ToNode.HeadQuery(id, partitions), this::onHeads);
        }
    }

    private void onWatchBegun(@Nullable ToClient answer) {
        refusesToWatch = answer instanceof ToClient.Failed failed && failed.problem() == QueryError.BUSY;
        isWatching = !isWatchOutdated && answer instanceof ToClient.Heads heads && isLevelWith(heads);
        onHeads(answer);
    }

    boolean isWatching() {
        return isWatching && !link.isClosed();
    }

    void forgetWatch() {
        isWatching = false;
        isWatchOutdated = true;
    }

    boolean isLevelWith(ToClient.Heads heads) {
        for (PartitionHeight claim : heads.heights()) {
            if (isUnreached(claim.partition(), claim.height())) {
                return false;
            }
        }
        return true;
    }

    /** Members learn of a batch at slightly different times, so a claim has to stand for as long as a pong may take, unless that has passed. */
    private void onHeads(@Nullable ToClient answer) {
        List<PartitionHeight> ahead = answer instanceof ToClient.Heads heads ? unreached(heads.heights()) : List.of();
        standingClaims.entrySet().removeIf(claim -> !isUnreached(claim.getKey(), claim.getValue()));
        ahead.forEach(claim -> standingClaims.putIfAbsent(claim.partition(), claim.height()));
        for (PartitionHeight claim : ahead) {
            Assignment assignment = Objects.requireNonNull(fetcher.assignments().get(claim.partition()));
            if (fetcher.isPassedOver(assignment) && fetcher.isWorthWatching()) {
                route.moveTo(
                        link,
                        Reason.STALE,
                        "it has delivered only other partitions than " + assignment.cursor.name + " for a minute");
                break;
            }
        }
        isAsking = !ahead.isEmpty() && race == null;
        if (isAsking) {
            route.probe(Long.MIN_VALUE);
            // A round, this wait and the patience would together leave a withheld batch no slack within a second.
            boolean hasPaused = scheduler.now() - fetcher.deliveredAtMicros() >= ROUND_MICROS * 3 / 4
                    && scheduler.now() - fetcher.deliveredAtMicros() <= 2 * ROUND_MICROS;
            scheduler.alarm(this::askForProof).setIn(route.isSilent() || hasPaused ? 0 : route.delay.pongMicros());
        } else if (ahead.isEmpty() && answer != null) {
            route.delay.onTimely(scheduler.now() - askedAtMicros);
        }
    }

    private List<PartitionHeight> unreached(List<PartitionHeight> claims) {
        return claims.stream()
                .filter(claim -> isUnreached(claim.partition(), claim.height()))
                .toList();
    }

    private boolean isUnreached(int partition, long height) {
        Assignment assignment = fetcher.assignmentOf(partition);
        return assignment != null && assignment.cursor.height() < height && !fetcher.readsElsewhere(assignment);
    }

    /** One proof at a time, so false claims cost the client little. It is of the oldest claim, so busy partitions hide no other. */
    private void askForProof() {
        standingClaims.entrySet().removeIf(claim -> !isUnreached(claim.getKey(), claim.getValue()));
        if (standingClaims.isEmpty()) {
            isAsking = false;
            return;
        }
        int partition = standingClaims.keySet().iterator().next();
        standingClaims.remove(partition);
        var newest = new ProvenHead(trusted, partition);
        route.countHedge();
        link.ask(newest::question, answer -> {
            isAsking = false;
            Assignment assignment = fetcher.assignments().get(partition);
            if (answer != null && assignment != null && newest.accept(answer)) {
                begin(assignment, newest.head());
            }
        });
    }

    private void begin(Assignment assignment, ChainHead proven) {
        // A partition that is still being located waits for the same disk.
        boolean isBacklog = !assignment.cursor.isLocated()
                || (proven.height() - assignment.cursor.height() > BACKLOG_BATCHES
                        && (proven.timeMillis() - assignment.cursor.timeMillis()) * Scheduler.MILLIS > TIMEOUT_MICROS);
        race = new Race(assignment, proven.height(), isBacklog, scheduler.now(), fetcher.receivedBytes());
        isOverdue = false;
        fetcher.catchUp.onProven(proven.timeMillis());
        fetcher.onProven(assignment, proven.height());
        check();
    }

    private void check() {
        Race running = race;
        Link reader = route.reader();
        if (running == null || reader == null || !isOpen(running)) {
            race = null;
            return;
        }
        long leftMicros = deadlineMicros(running) - scheduler.now();
        long untilSilentMicros = route.probe(Long.MIN_VALUE);
        if (isHeldUpByTheLine(running, reader)) {
            check.setIn(route.delay.quietMicros());
        } else if (untilSilentMicros == 0) {
            win(running, Reason.FROZEN);
        } else if (leftMicros > 0) {
            check.setIn(Math.min(leftMicros, untilSilentMicros));
        } else if (!isOverdue) {
            // A pong comes after all that the member had sent, so a client that is slow to read does not blame it.
            isOverdue = true;
            reader.ask(ToNode.Ping::new, pong -> win(running, Reason.STALE));
            check.setIn(route.delay.patienceMicros());
        } else {
            win(running, Reason.STALE);
        }
    }

    /** A new connection gets a moment for the first part to cross. */
    private boolean isHeldUpByTheLine(Race running, Link reader) {
        long ageMicros = scheduler.now() - running.atMicros;
        return ageMicros < route.delay.longMessageMicros()
                && (reader.isReceiving() || ageMicros < Math.max(RETRY_MICROS, route.delay.partMicros()));
    }

    /**
     * If the client's own line is slow, every member is left in the middle of the same message, so the next gets longer. A liar can
     * trickle a message too, so that is taken back as soon as the next member shows that the line is fast.
     */
    private void onLeftInMidMessage(Race ended) {
        route.delay.allowLongerMessages();
        scheduler
                .alarm(() -> {
                    if (ended.assignment.cursor.height() >= ended.height) {
                        route.delay.forgetLongMessages();
                    }
                })
                .setIn(SLOW_RETRY_MICROS);
    }

    /** A member that was left for its silence was sending after all. The rest of its message would take the line from the next member's. */
    private void onLatePart(Link left, Race ended) {
        if (!route.uses(left) && fetcher.holds(ended.assignment) && ended.assignment.cursor.height() < ended.height) {
            left.fail(Reason.FROZEN, "its message came too slowly");
            onLeftInMidMessage(ended);
            route.delay.onGapBeforeAPart(scheduler.now() - ended.atMicros);
        }
    }

    private boolean isOpen(Race running) {
        return !link.isClosed()
                && fetcher.holds(running.assignment)
                && !fetcher.readsElsewhere(running.assignment)
                && running.assignment.cursor.height() < running.height
                && fetcher.hasBeenFreeSince(running.atMicros);
    }

    /**
     * Returning subscribers take turns behind the live ones at every member, so moving helps them only if nothing comes. But a
     * liar could trickle for ever, so in the end another member gets a turn anyway. That time runs on from race to race, or
     * the liar could finish each just in time.
     */
    private long deadlineMicros(Race running) {
        long dueMicros = running.atMicros + (isBusy(running) ? BUSY_FACTOR : 1) * route.delay.patienceMicros();
        if (scheduler.now() < dueMicros) {
            return dueMicros;
        }
        long firstExcusedMicros = fetcher.onLate(running.atMicros);
        if (running.isBacklog) {
            dueMicros = Math.max(running.atMicros, fetcher.deliveredAtMicros()) + TIMEOUT_MICROS;
        }
        return Math.min(Math.max(dueMicros, fetcher.catchUp.endsAtMicros()), firstExcusedMicros + MEMORY_MICROS);
    }

    private boolean isBusy(Race running) {
        return fetcher.receivedBytes() - running.receivedBytes >= Fetcher.MIN_WINDOW_BYTES / 2;
    }

    private void win(Race ended, Reason reason) {
        if (!ended.equals(race)) {
            return;
        }
        race = null;
        check.cancel();
        if (isOpen(ended)) {
            Link reader = route.reader();
            if (reader != null && reader.isReceiving()) {
                onLeftInMidMessage(ended);
            } else if (reader != null) {
                reader.onNextPart(() -> onLatePart(reader, ended));
            }
            if (reason == Reason.STALE) {
                // If the client or every member is too slow, none will do better, so it moves ever more rarely.
                route.delay.backOffTo(2 * route.delay.patienceMicros());
            }
            route.moveTo(
                    link,
                    reason,
                    trusted.memberName(link.member) + " proved that " + ended.assignment.cursor.name
                            + " has reached height " + ended.height + ", but it has delivered only up to height "
                            + ended.assignment.cursor.height());
        }
    }
}
