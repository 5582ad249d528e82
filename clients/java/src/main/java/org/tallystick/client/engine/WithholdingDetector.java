package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
        final LagTimeout trial;
        boolean isBusy;
        long askedAtMicros;

        Witness(Link link, LagTimeout trial) {
            this.link = link;
            this.trial = trial;
        }
    }

    private final ClientContext clientContext;
    private final Fetcher fetcher;
    private final Route route;
    private final Scheduler.Alarm round;
    private final DoublingTimeout doublingTimeout;
    private final List<Witness> witnesses = new ArrayList<>();
    private long recruitAtMicros = Long.MIN_VALUE;
    private long recruitPauseMicros = RECRUIT_MICROS;
    private int nextPartition;

    WithholdingDetector(ClientContext clientContext, Fetcher fetcher) {
        this.clientContext = clientContext;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.round = clientContext.scheduler.alarm(this::onRound);
        this.doublingTimeout = new DoublingTimeout(clientContext.scheduler, LagTimeout.PATIENCE_MICROS);
    }

    void start() {
        if (clientContext.maxFaulty() > 0 && !round.isSet()) {
            round.setIn(clientContext.jittered(ROUND_MICROS));
        }
    }

    private void onRound() {
        if (fetcher.cursors().isEmpty()) {
            return;
        }
        start();
        if (!fetcher.hasBeenFreeSince(clientContext.now())) {
            return;
        }
        witnesses.removeIf(this::isUseless);
        recruit();
        List<Integer> partitions = nextPartitions();
        for (Witness witness : witnesses) {
            if (!witness.isBusy) {
                witness.isBusy = true;
                witness.askedAtMicros = clientContext.now();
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
                && Math.min(clientContext.now() - witness.askedAtMicros, link.silenceMicros())
                        > WITNESS_PATIENCE_MICROS) {
            link.fail(MemberChange.Reason.FROZEN, "it did not say how far its partitions have come");
            return true;
        }
        // One that is cut off still knows something, so it stays until another may be tried with some hope.
        if (route.writer() != null
                && link.standing() != null
                && link.standing() != Standing.CURRENT
                && clientContext.now() >= recruitAtMicros) {
            route.memberRanking.mark(link.member, MemberChange.Reason.CUT_OFF);
            link.close();
            return true;
        }
        return false;
    }

    private void recruit() {
        if (clientContext.now() < recruitAtMicros) {
            return;
        }
        if (witnesses.size() == clientContext.maxFaulty()) {
            recruitPauseMicros = RECRUIT_MICROS;
            return;
        }
        recruitAtMicros = clientContext.now() + clientContext.jittered(recruitPauseMicros);
        recruitPauseMicros = Math.min(2 * recruitPauseMicros, MAX_RECRUIT_MICROS);
        for (int member : route.memberRanking.ranked()) {
            Link existing = route.existingLink(member);
            boolean isTaken = existing != null
                    && (route.uses(existing) || witnesses.stream().anyMatch(other -> other.link.equals(existing)));
            if (witnesses.size() < clientContext.maxFaulty() && !isTaken && !route.memberRanking.isLiar(member)) {
                witnesses.add(new Witness(
                        route.linkTo(member), new LagTimeout(clientContext, fetcher, member, doublingTimeout)));
            }
        }
    }

    /** All of them, or the next share of more than one question can hold. */
    private List<Integer> nextPartitions() {
        List<Integer> share = fetcher.cursors().tailMap(nextPartition, true).keySet().stream()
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
            clientContext
                    .scheduler
                    .alarm(() -> askForProof(witness, unreached(ahead)))
                    .setIn(SETTLE_MICROS);
        }
    }

    private List<PartitionHeight> unreached(List<PartitionHeight> claims) {
        return claims.stream()
                .filter(claim -> {
                    Cursor cursor = fetcher.cursors().get(claim.partition());
                    return cursor != null && cursor.isLocated() && cursor.height() < claim.height();
                })
                .toList();
    }

    /** One proof per witness and round, so false claims cost the client little and cannot crowd out true ones. */
    private void askForProof(Witness witness, List<PartitionHeight> claims) {
        if (claims.isEmpty() || witness.trial.isRunning()) {
            witness.isBusy = false;
            return;
        }
        int partition = claims.get(clientContext.random.nextInt(claims.size())).partition();
        var newest = new ProvenHead(clientContext, partition);
        witness.link.ask(newest::question, answer -> {
            witness.isBusy = false;
            Cursor cursor = fetcher.cursors().get(partition);
            if (answer != null && cursor != null && newest.accept(witness.link.member, answer)) {
                witness.trial.begin(cursor, newest.head());
            }
        });
    }
}
