package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * Bounds how many of a peer's slices without tags a leader takes up at a time. Each costs every follower a signature check,
 * and the leader's other proposals wait behind those. The rest wait here, in order, where no timer runs for them.
 *
 * <p>A replica that does not lead the partition takes up no more either, tagged or not. It passes them on and times them, so
 * it must not have more than the leader soon takes from it. Every pair of peer and issuer has gates of its own: a lying home,
 * or a lying member's apps, hold up only themselves (P6).
 */
final class RelayGates {
    static final int OPEN_SLICES = 256;
    /** Beyond this a slice is dropped. An honest home sends it again. */
    private static final long MAX_WAITING_BYTES = 2L * Limits.MIB;

    /** Slices that may never be logged have gates apart, so they cannot keep out one that others are timing. */
    private enum Kind {
        NEXT_FOR_THE_LEADER,
        LATER_FOR_THE_LEADER,
        FOR_A_WITNESS
    }

    private static final class Gate {
        final ArrayDeque<Backlog.Request> waiting = new ArrayDeque<>(0);
        long waitingBytes;
        int open;

        Backlog.Request takeFirst() {
            Backlog.Request first = waiting.remove();
            waitingBytes -= first.submission().sizeBytes();
            return first;
        }
    }

    private final Context context;
    private final Gate[][][] gates;
    private final IdentityHashMap<Backlog.Request, Gate> takenUp = new IdentityHashMap<>();
    private final Set<Gate> crowded = new LinkedHashSet<>();
    private @Nullable Gate resuming;
    private long leaderChanges;

    RelayGates(Context context) {
        this.context = context;
        gates = new Gate[Kind.values().length][context.seat.size()][context.seat.size()];
    }

    /** False if the slice has to wait. Otherwise it must be {@link #release}d in the end. */
    boolean tryTakeUp(Backlog.Request request, boolean isLeader, boolean isNext) {
        if (request.origin() == context.self() || (isLeader && request.slice().isTagged())) {
            return true;
        }
        Kind kind = !isLeader ? Kind.FOR_A_WITNESS : isNext ? Kind.NEXT_FOR_THE_LEADER : Kind.LATER_FOR_THE_LEADER;
        Gate[] byIssuer = gates[kind.ordinal()][request.origin()];
        if (byIssuer[request.issuer()] == null) {
            byIssuer[request.issuer()] = new Gate();
        }
        Gate gate = byIssuer[request.issuer()];
        if (gate.open < OPEN_SLICES && (gate.waiting.isEmpty() || gate.equals(resuming))) {
            gate.open++;
            takenUp.put(request, gate);
            return true;
        }
        if (gate.waitingBytes < MAX_WAITING_BYTES) {
            gate.waiting.add(request);
            gate.waitingBytes += request.submission().sizeBytes();
            crowded.add(gate);
        }
        return false;
    }

    void release(Backlog.Request request) {
        Gate gate = takenUp.isEmpty() ? null : takenUp.remove(request);
        if (gate != null) {
            gate.open--;
        }
    }

    /** Offers those slices again that may now pass. After a change of leader that can be any of them. */
    void resume(Consumer<Backlog.Request> offer) {
        boolean haveLeadersChanged = leaderChanges != context.leaderChanges;
        leaderChanges = context.leaderChanges;
        if (crowded.isEmpty()) {
            return;
        }
        for (Gate gate : List.copyOf(crowded)) {
            resuming = gate;
            for (int left = gate.waiting.size(); left > 0 && (haveLeadersChanged || gate.open < OPEN_SLICES); left--) {
                offer.accept(gate.takeFirst());
            }
        }
        resuming = null;
        crowded.removeIf(gate -> gate.waiting.isEmpty());
    }
}
