package org.tallystick.client.engine.subscribe;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.DoublingTimeout;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Asks other members how far the subscriber's partitions have come, because no proof shows that a member withholds the
 * newest data. If the member in use is faulty, at most f-1 of the others are, so f witnesses include an honest one.
 *
 * <p>Their claims are cheap and unproven. A claim only makes the client ask for a proof, and only a proof starts a
 * {@link LagTimeout}.
 */
final class WithholdingDetector {
    private static final long ROUND_MICROS = 700 * Scheduler.MILLIS;

    /** Members learn of a batch at slightly different times. */
    private static final long SETTLE_MICROS = 200 * Scheduler.MILLIS;

    private static final long RECRUIT_MICROS = 2 * Scheduler.SECONDS;
    private static final long MAX_RECRUIT_MICROS = 8 * Scheduler.SECONDS;
    private static final long WITNESS_PATIENCE_MICROS = 3 * Scheduler.SECONDS;

    private static final class Witness {
        final Link link;
        final LagTimeout lagTimeout;
        boolean isBusy;
        long askedAtMicros;

        Witness(Link link, LagTimeout lagTimeout) {
            this.link = link;
            this.lagTimeout = lagTimeout;
        }
    }

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Route route;
    private final Scheduler.Alarm round;
    private final DoublingTimeout timeout;
    private final List<Witness> witnesses = new ArrayList<>();
    private long recruitAtMicros = Long.MIN_VALUE;
    private long recruitPauseMicros = RECRUIT_MICROS;
    private int nextPartition;

    WithholdingDetector(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.round = scheduler.alarm(this::onRound);
        this.timeout = new DoublingTimeout(scheduler, LagTimeout.PATIENCE_MICROS);
    }

    void start() {
        if (route.members.maxFaulty() > 0 && !round.isSet()) {
            round.setIn(scheduler.jittered(ROUND_MICROS));
        }
    }

    private void onRound() {
        if (fetcher.assignments().isEmpty()) {
            return;
        }
        start();
        if (!fetcher.hasBeenFreeSince(scheduler.now())) {
            return;
        }
        witnesses.removeIf(this::isUseless);
        recruit();
        List<Integer> partitions = nextPartitions();
        for (Witness witness : witnesses) {
            if (!witness.isBusy) {
                witness.isBusy = true;
                witness.askedAtMicros = scheduler.now();
                witness.link.ask(id -> new ToNode.HeadQuery(id, partitions), answer -> onHeads(witness, answer));
            }
        }
    }

    private boolean isUseless(Witness witness) {
        Link link = witness.link;
        if (link.isClosed() || route.uses(link)) {
            return true;
        }
        // A handshake is left to finish: on an overloaded exchange, starting another would only add to the load.
        if (witness.isBusy
                && link.standing() != null
                && Math.min(scheduler.now() - witness.askedAtMicros, link.silenceMicros()) > WITNESS_PATIENCE_MICROS) {
            link.fail(MemberChange.Reason.FROZEN, "it did not say how far its partitions have come");
            return true;
        }
        // One that is cut off still knows something, so it stays until another may be tried with some hope.
        if (route.writer() != null
                && link.standing() != null
                && link.standing() != Standing.CURRENT
                && scheduler.now() >= recruitAtMicros) {
            route.ranking.mark(link.member, MemberChange.Reason.CUT_OFF);
            link.close();
            return true;
        }
        return false;
    }

    private void recruit() {
        if (scheduler.now() < recruitAtMicros) {
            return;
        }
        if (witnesses.size() == route.members.maxFaulty()) {
            recruitPauseMicros = RECRUIT_MICROS;
            return;
        }
        recruitAtMicros = scheduler.now() + scheduler.jittered(recruitPauseMicros);
        recruitPauseMicros = Math.min(2 * recruitPauseMicros, MAX_RECRUIT_MICROS);
        for (int member : route.ranking.ranked()) {
            Link existing = route.existingLink(member);
            boolean isTaken = existing != null
                    && (route.uses(existing) || witnesses.stream().anyMatch(other -> other.link.equals(existing)));
            if (witnesses.size() < route.members.maxFaulty() && !isTaken && !route.ranking.isLiar(member)) {
                witnesses.add(new Witness(
                        route.linkTo(member), new LagTimeout(scheduler, trusted, fetcher, member, timeout)));
            }
        }
    }

    /** All of them, or the next share of more than one question can hold. */
    private List<Integer> nextPartitions() {
        List<Integer> share = fetcher.assignments().tailMap(nextPartition, true).keySet().stream()
                .limit(ToNode.MAX_ITEMS)
                .toList();
        nextPartition = share.size() < ToNode.MAX_ITEMS ? 0 : share.get(share.size() - 1) + 1;
        return share;
    }

    private void onHeads(Witness witness, @Nullable ToClient answer) {
        List<PartitionHeight> ahead = answer instanceof ToClient.Heads heads ? unreached(heads.heights()) : List.of();
        if (ahead.isEmpty()) {
            witness.isBusy = false;
        } else {
            scheduler.alarm(() -> askForProof(witness, unreached(ahead))).setIn(SETTLE_MICROS);
        }
    }

    private List<PartitionHeight> unreached(List<PartitionHeight> claims) {
        return claims.stream()
                .filter(claim -> {
                    Assignment assignment = fetcher.assignments().get(claim.partition());
                    return assignment != null
                            && assignment.cursor.isLocated()
                            && assignment.cursor.height() < claim.height();
                })
                .toList();
    }

    /** One proof per witness and round, so false claims cost the client little and cannot crowd out true ones. */
    private void askForProof(Witness witness, List<PartitionHeight> claims) {
        if (claims.isEmpty() || witness.lagTimeout.isRunning()) {
            witness.isBusy = false;
            return;
        }
        int partition = claims.get(scheduler.random().nextInt(claims.size())).partition();
        var newest = new ProvenHead(trusted, partition);
        witness.link.ask(newest::question, answer -> {
            witness.isBusy = false;
            Assignment assignment = fetcher.assignments().get(partition);
            if (answer != null && assignment != null && newest.accept(answer)) {
                witness.lagTimeout.begin(assignment, newest.head());
            }
        });
    }
}
