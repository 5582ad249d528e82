package org.tallystick.consensus.intake;

import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.log.Limits;

/**
 * Bounds how many of a peer's slices without tags a leader takes up at a time. Each costs every follower a signature check,
 * and the leader's other proposals wait behind those. The rest wait here, in order, where no timer runs for them.
 *
 * <p>A replica that does not lead the partition takes up no more either, tagged or not. It passes them on and times them, so
 * it must not have more than the leader soon takes from it. Every pair of peer and issuer has windows of its own: a lying home,
 * or a lying member's apps, hold up only themselves (P6).
 */
public final class RelayWindows {
    public static final int OPEN_SLICES = 256;
    /** Beyond this a slice is dropped. An honest home sends it again. */
    private static final long MAX_WAITING_BYTES = 2L * Limits.MIB;

    /** Slices that may never be logged have windows apart, so they cannot keep out one that others are timing. */
    private enum Kind {
        NEXT_FOR_THE_LEADER,
        LATER_FOR_THE_LEADER,
        FOR_A_WITNESS
    }

    private static final class Window {
        final ArrayDeque<PublisherQueue.Request> waiting = new ArrayDeque<>(0);
        long waitingBytes;
        int open;

        PublisherQueue.Request takeFirst() {
            PublisherQueue.Request first = waiting.remove();
            waitingBytes -= first.sizeBytes();
            return first;
        }
    }

    private final Environment env;
    private final Window[][][] windows;
    private final IdentityHashMap<PublisherQueue.Request, Window> takenUp = new IdentityHashMap<>();
    private final Set<Window> crowded = new LinkedHashSet<>();
    private @Nullable Window resuming;
    private boolean haveLeadersChanged;

    RelayWindows(Environment env) {
        this.env = env;
        windows = new Window[Kind.values().length][env.seat().size()][env.seat().size()];
    }

    /** False if the slice has to wait. Otherwise it must be {@link #release}d in the end. */
    boolean tryTakeUp(PublisherQueue.Request request, boolean isLeader, boolean isNext) {
        if (request.origin() == env.self() || (isLeader && request.slice().isTagged())) {
            return true;
        }
        Kind kind = !isLeader ? Kind.FOR_A_WITNESS : isNext ? Kind.NEXT_FOR_THE_LEADER : Kind.LATER_FOR_THE_LEADER;
        Window[] byIssuer = windows[kind.ordinal()][request.origin()];
        if (byIssuer[request.issuer()] == null) {
            byIssuer[request.issuer()] = new Window();
        }
        Window window = byIssuer[request.issuer()];
        if (window.open < OPEN_SLICES && (window.waiting.isEmpty() || window.equals(resuming))) {
            window.open++;
            takenUp.put(request, window);
            return true;
        }
        if (window.waitingBytes < MAX_WAITING_BYTES) {
            window.waiting.add(request);
            window.waitingBytes += request.sizeBytes();
            crowded.add(window);
        }
        return false;
    }

    void release(PublisherQueue.Request request) {
        Window window = takenUp.isEmpty() ? null : takenUp.remove(request);
        if (window != null) {
            window.open--;
        }
    }

    void onNewLeader() {
        haveLeadersChanged = true;
    }

    /** Offers those slices again that may now pass. After a change of leader that can be any of them. */
    void resume(Consumer<PublisherQueue.Request> offer) {
        boolean mayAllPass = haveLeadersChanged;
        haveLeadersChanged = false;
        if (crowded.isEmpty()) {
            return;
        }
        for (Window window : List.copyOf(crowded)) {
            resuming = window;
            for (int left = window.waiting.size(); left > 0 && (mayAllPass || window.open < OPEN_SLICES); left--) {
                offer.accept(window.takeFirst());
            }
        }
        resuming = null;
        crowded.removeIf(window -> window.waiting.isEmpty());
    }
}
