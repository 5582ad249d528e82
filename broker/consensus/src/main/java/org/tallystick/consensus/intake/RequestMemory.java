package org.tallystick.consensus.intake;

import org.agrona.collections.Object2LongHashMap;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.Seat;

/**
 * Bounds the memory that waiting slices take (P9). There is a bound for each peer and one for all of this node's
 * clients. Within the latter, each publisher ID has a bound, and so do each other member's apps together. One app has
 * no bound of its own, since it may use several IDs.
 */
final class RequestMemory {
    private static final long LOCAL_BYTES = 32L * Limits.MIB;
    private static final long PUBLISHER_BYTES = 6L * Limits.MIB;
    /** More than a peer lets its own clients queue, so that overload is refused on admission and not blamed on a leader. */
    private static final long PEER_BYTES = 40L * Limits.MIB;
    /** Kept for slices that can be logged at once, so that ones that cannot do not crowd them out. */
    private static final long RESERVE_BYTES = 8L * Limits.MIB;

    /** For each member's proposals and votes, from each origin. No other traffic can take it (P9). */
    private static final long COURIER_BYTES = 128L * Limits.KIB;

    private static final int OVERHEAD_BYTES = 512;

    private final int self;
    private final long[] byOrigin;
    private final long[] byLocalIssuer;
    private final long[][] couriersByOrigin;
    private final long guestBytes;
    private final long littleBytes;
    private final Object2LongHashMap<PublisherId> byLocalPublisher = new Object2LongHashMap<>(0);

    RequestMemory(Seat seat) {
        self = seat.member();
        byOrigin = new long[seat.size()];
        byLocalIssuer = new long[seat.size()];
        couriersByOrigin = new long[seat.size()][seat.size()];
        // A member can invent any number of apps, so those of all the liars together must leave half for the rest.
        guestBytes = LOCAL_BYTES / (2L * seat.maxFaulty());
        littleBytes = PEER_BYTES / (4L * seat.maxFaulty());
    }

    boolean hasRoom(PublisherQueue.Request request, boolean isNext) {
        if (isCouriers(request)) {
            return couriersByOrigin[request.origin()][request.issuer()] < (isNext ? 2 : 1) * COURIER_BYTES;
        }
        long reserve = isNext ? RESERVE_BYTES : 0;
        if (request.origin() != self) {
            return byOrigin[request.origin()] < PEER_BYTES + reserve;
        }
        int issuer = request.issuer();
        return byOrigin[self] < LOCAL_BYTES + reserve
                && (issuer == self || byLocalIssuer[issuer] < guestBytes + reserve / 8)
                && byLocalPublisher.getValue(request.content().publisher()) < PUBLISHER_BYTES + reserve / 4;
    }

    private static boolean isCouriers(PublisherQueue.Request request) {
        return request.content().partition() == Catalog.GOVERNANCE_PARTITION
                && Courier.carriesGovernance(request.content().header());
    }

    /** If so, f peers like it would fill no more than a quarter of this node's share at a leader. */
    boolean holdsLittleOf(int peer) {
        return byOrigin[peer] <= littleBytes;
    }

    void take(PublisherQueue.Request request) {
        add(request, 1);
    }

    void release(PublisherQueue.Request request) {
        add(request, -1);
    }

    private void add(PublisherQueue.Request request, long sign) {
        long bytes = sign * (request.sizeBytes() + OVERHEAD_BYTES);
        if (isCouriers(request)) {
            couriersByOrigin[request.origin()][request.issuer()] += bytes;
            return;
        }
        byOrigin[request.origin()] += bytes;
        if (request.origin() == self) {
            byLocalIssuer[request.issuer()] += bytes;
            PublisherId publisher = request.content().publisher();
            long total = byLocalPublisher.getValue(publisher) + bytes;
            if (total == 0) {
                byLocalPublisher.removeKey(publisher);
            } else {
                byLocalPublisher.put(publisher, total);
            }
        }
    }
}
