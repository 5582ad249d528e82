package org.tallystick.node.clients;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.tallystick.consensus.Seat;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.transport.TransportException;

/**
 * Counts the connections of other members' apps. A member can invent any number of apps, so those of all the liars
 * together get only half of the node's connections, and cannot shut the others out (P6). Thread-safe.
 */
final class Guests {
    private final Seat seat;
    private final int maxPerMember;
    private final AtomicIntegerArray open;

    Guests(Seat seat, int maxClients) {
        this.seat = seat;
        this.maxPerMember = Math.max(1, maxClients / (2 * seat.maxFaulty()));
        this.open = new AtomicIntegerArray(seat.size());
    }

    /** Handshakes that end at the same moment may each pass, so the limit can be exceeded by one for each thread. */
    void requireRoomFor(AppId app) throws TransportException {
        if (app.member() != seat.member() && open.get(app.member()) >= maxPerMember) {
            throw new TransportException(
                    TransportException.Reason.OVERLOADED,
                    "the node already holds its limit of " + maxPerMember + " connections for the apps of "
                            + seat.roster().memberName(app.member()) + ". Use another member's node.");
        }
    }

    void onOpened(AppId app) {
        open.incrementAndGet(app.member());
    }

    void onClosed(AppId app) {
        open.decrementAndGet(app.member());
    }
}
