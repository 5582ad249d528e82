package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.ROUND_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.STANDBY_MICROS;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Asks the standbys how far the subscriber's partitions have come: as soon as deliveries pause, and now and then in any case.
 * Nothing else shows that a member withholds data. If the member in use is faulty, one of f others is honest.
 * While they all watch the partitions, and know of nothing that it lacks, it only renews that every few seconds.
 */
final class ReadHedge {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Route route;
    private final Scheduler.Alarm check;
    private final List<Witness> witnesses = new ArrayList<>();
    private long askedAtMicros;
    private long deliveredAtMicros = Long.MIN_VALUE / 2;
    private int nextPartition;
    private boolean isWatched;

    ReadHedge(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.check = scheduler.alarm(this::check);
    }

    /** For when the partitions, or the member in use, have changed. */
    void forgetWatches() {
        witnesses.forEach(Witness::forgetWatch);
        resumeRounds();
    }

    void start() {
        forgetWatches();
        if (!check.isSet()) {
            askedAtMicros = scheduler.now();
            check.setIn(scheduler.jittered(ROUND_MICROS));
        }
    }

    /** A claim in a notice only brings on a round, so a liar's notices cost no more than its answers. */
    void onNotice(Link from, ToClient.Heads grown) {
        for (Witness witness : witnesses) {
            if (witness.link.equals(from) && !witness.isLevelWith(grown)) {
                witness.forgetWatch();
                resumeRounds();
            }
        }
    }

    private void resumeRounds() {
        if (isWatched) {
            isWatched = false;
            check.setIn(askedAtMicros + ROUND_MICROS - scheduler.now());
        }
    }

    void onDelivery() {
        if (scheduler.now() > deliveredAtMicros) {
            route.delay.onSample(scheduler.now() - deliveredAtMicros);
            deliveredAtMicros = scheduler.now();
            if (isAPauseASign()) {
                check.setIn(route.delay.quietMicros());
            }
            route.onProgress();
        }
    }

    /** Where deliveries are rare, the standbys' notices come sooner than a pause would be noticed. */
    private boolean isAPauseASign() {
        return !isWatched || route.delay.quietMicros() == route.delay.pongMicros();
    }

    long deliveredAtMicros() {
        return deliveredAtMicros;
    }

    private void check() {
        if (fetcher.assignments().isEmpty()) {
            return;
        }
        isWatched = areAllWatching();
        if (scheduler.now() >= dueMicros()) {
            isWatched = false;
            askedAtMicros = scheduler.now();
            if (fetcher.isWorthWatching()) {
                route.wake();
                askStandbys();
            }
        }
        check.setIn(dueMicros() - scheduler.now());
    }

    private boolean areAllWatching() {
        List<Link> standbys = route.standbys.links();
        return route.standbys.areEnough()
                && witnesses.size() == standbys.size()
                && witnesses.stream().allMatch(witness -> witness.isWatching() && standbys.contains(witness.link));
    }

    private long dueMicros() {
        long pausedAtMicros = isAPauseASign() ? deliveredAtMicros + route.delay.quietMicros() : Scheduler.NEVER;
        return Math.min(
                askedAtMicros + (isWatched ? STANDBY_MICROS : ROUND_MICROS),
                pausedAtMicros > askedAtMicros ? pausedAtMicros : Scheduler.NEVER);
    }

    private void askStandbys() {
        if (!route.standbys.areEnough()) {
            route.standbys.recruit();
        }
        List<Link> standbys = route.standbys.links();
        witnesses.removeIf(witness -> !standbys.contains(witness.link));
        for (Link link : standbys) {
            if (witnesses.stream().noneMatch(witness -> witness.link.equals(link))) {
                witnesses.add(new Witness(scheduler, trusted, fetcher, link));
            }
        }
        // The standbys may all be liars if the member in use is honest, so only a ping shows that its connection is
        // dead.
        route.probe(Long.MIN_VALUE);
        List<Integer> partitions = nextPartitions();
        witnesses.forEach(witness -> witness.ask(
                partitions, partitions.size() == fetcher.assignments().size()));
    }

    /** All of them, or the next share of more than one question can hold. */
    private List<Integer> nextPartitions() {
        List<Integer> share = fetcher.assignments().tailMap(nextPartition, true).keySet().stream()
                .limit(ToNode.MAX_ITEMS)
                .toList();
        nextPartition = share.size() < ToNode.MAX_ITEMS ? 0 : share.get(share.size() - 1) + 1;
        return share;
    }
}
