package org.tallystick.consensus;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.wire.Standing;

/** Watches the other nodes, not their partitions, and works out from them where this node stands. */
final class Peers {
    /** How many silences a starting node waits for its peers before it serves what it has as possibly stale. */
    private static final int STARTUP_SILENCES = 5;

    private final Context context;
    private final Patience patience;
    private final List<Peer> byMember;
    private final List<Peer> others;
    private Standing standing = Standing.CATCHING_UP;
    private long startedAt = Context.NEVER;

    private boolean isSelfFit;

    Peers(Context context, Patience patience) {
        this.patience = patience;
        this.context = context;
        byMember = IntStream.range(0, context.seat.size()).mapToObj(Peer::new).toList();
        others = byMember.stream().filter(peer -> peer.member != context.self()).toList();
    }

    Peer get(int member) {
        return byMember.get(member);
    }

    List<Peer> others() {
        return others;
    }

    Standing standing() {
        return standing;
    }

    void onHeard(Peer peer) {
        if (!isAlive(peer.member)) {
            peer.loseTouch();
        }
        peer.heardAt = context.now;
    }

    void onSaidFit(Peer peer, boolean saysFit) {
        if (!saysFit || context.since(peer.saidFitAt) > patience.silenceMicros()) {
            peer.wellSince = context.now;
        }
        peer.saysFit = saysFit;
        if (saysFit) {
            peer.saidFitAt = context.now;
        }
    }

    void onDeposed(int member) {
        get(member).wellSince = context.now;
    }

    boolean isAlive(int member) {
        return member == context.self() || context.since(get(member).heardAt) <= patience.silenceMicros();
    }

    /** When this node has only just got back in touch, the others get the benefit of the doubt. */
    boolean isFit(int member) {
        if (member == context.self()) {
            return isSelfFit;
        }
        return context.since(Math.max(get(member).saidFitAt, context.currentSince)) <= patience.silenceMicros();
    }

    boolean hasServedProbation(int member) {
        Peer peer = get(member);
        return standing == Standing.CURRENT
                && peer.saysFit
                && isFit(member)
                && context.since(peer.wellSince) >= context.tuning.probationMicros();
    }

    /** A member that asks to rejoin must own up to being unfit, which costs it the partitions that it leads. */
    boolean isRejoining(int member, long boot) {
        return get(member).boot == boot && !get(member).saysFit;
    }

    void updateStanding(boolean remembersItsVotes) {
        if (startedAt == Context.NEVER) {
            startedAt = context.now;
        }
        Standing next = judge();
        isSelfFit = next == Standing.CURRENT && remembersItsVotes;
        if (next != standing) {
            standing = next;
            context.currentSince = next == Standing.CURRENT ? context.now : context.currentSince;
            context.effects.standingChanged(next);
        }
    }

    /** A liar that overstates what it holds is never caught up with, but the honest members are enough without it. */
    private Standing judge() {
        int inTouch = 1;
        int caughtUpWith = 1;
        for (Peer peer : others) {
            if (isAlive(peer.member)) {
                inTouch++;
                caughtUpWith += peer.isCaughtUpWith() ? 1 : 0;
            }
        }
        if (caughtUpWith >= context.seat.quorum()) {
            return Standing.CURRENT;
        }
        boolean isStarting = context.currentSince == Context.NEVER
                && context.since(startedAt) < STARTUP_SILENCES * context.tuning.silenceMicros();
        return inTouch >= context.seat.quorum() || isStarting ? Standing.CATCHING_UP : Standing.CUT_OFF;
    }
}
