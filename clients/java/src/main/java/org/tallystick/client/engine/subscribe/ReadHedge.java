package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.ROUND_MICROS;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.wire.ToNode;

/**
 * Asks the standbys how far the subscriber's partitions have come: as soon as deliveries pause, and now and then in any case.
 * Nothing else shows that a member withholds data. If the member in use is faulty, one of f others is honest.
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

    ReadHedge(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.check = scheduler.alarm(this::check);
    }

    void start() {
        if (!check.isSet()) {
            askedAtMicros = scheduler.now();
            check.setIn(scheduler.jittered(ROUND_MICROS));
        }
    }

    void onDelivery() {
        if (scheduler.now() > deliveredAtMicros) {
            route.delay.onSample(scheduler.now() - deliveredAtMicros);
            deliveredAtMicros = scheduler.now();
            check.setIn(route.delay.quietMicros());
            route.onProgress();
        }
    }

    long deliveredAtMicros() {
        return deliveredAtMicros;
    }

    private void check() {
        if (fetcher.assignments().isEmpty()) {
            return;
        }
        if (scheduler.now() >= dueMicros()) {
            askedAtMicros = scheduler.now();
            if (fetcher.isWorthWatching()) {
                route.wake();
                askStandbys();
            }
        }
        check.setIn(dueMicros() - scheduler.now());
    }

    private long dueMicros() {
        long pausedAtMicros = deliveredAtMicros + route.delay.quietMicros();
        return Math.min(
                askedAtMicros + ROUND_MICROS, pausedAtMicros > askedAtMicros ? pausedAtMicros : Scheduler.NEVER);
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
        witnesses.forEach(witness -> witness.ask(partitions));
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
