package org.tallystick.node.assembly;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.serving.NodeDurations;

/**
 * Fetches good copies of damaged batches. It asks one peer after another without waiting for the last, so one that is
 * dead, slow, lying or damaged too costs a single step. One thread drives it, except for {@link #takesReply}.
 */
final class RepairFetcher {

    /** The part of the store that it needs. */
    interface Damaged {
        /** The places that cannot be read, each as the height before it. */
        List<Height> places();

        /** Returns whether the range mended anything. */
        boolean repair(CertifiedRange range, @Nullable LogStart start);
    }

    private final Seat seat;
    private final Damaged store;
    private final PeerSender peers;

    /** By member, when it was asked what it has not yet answered. */
    private final Map<Integer, Long> askedNanos = new ConcurrentHashMap<>();

    private int lastAsked;
    private long queries;

    RepairFetcher(Seat seat, Damaged store, PeerSender peers) {
        this.seat = seat;
        this.store = store;
        this.peers = peers;
    }

    /** True once for each query, which bounds the replies that wait for {@link #apply}. Thread-safe. */
    boolean takesReply(int sender) {
        return askedNanos.remove(sender) != null;
    }

    /** Asks the next peer, if anything is damaged. The query's ID is negative, unlike the replica's. */
    void step(long nowNanos) {
        List<Height> places = store.places();
        askedNanos
                .values()
                .removeIf(asked -> nowNanos - asked > TimeUnit.MICROSECONDS.toNanos(NodeDurations.GIVE_UP_MICROS));
        for (int tried = 0; tried < seat.size() && !places.isEmpty(); tried++) {
            lastAsked = (lastAsked + 1) % seat.size();
            if (lastAsked != seat.member() && askedNanos.putIfAbsent(lastAsked, nowNanos) == null) {
                queries++;
                peers.send(lastAsked, new HistoryQuery(Purpose.REPAIR, queries, someOf(places)));
                return;
            }
        }
    }

    /** The reply must have passed the inspector, which checks its certificates. Returns how many ranges helped. */
    int apply(HistoryReply reply) {
        var starts = reply.startsByPartition();
        int helped = 0;
        for (CertifiedRange range : reply.ranges()) {
            helped += store.repair(
                            new CertifiedRange(
                                    range.batches(), range.certificate().bare()),
                            starts.get(range.partition()))
                    ? 1
                    : 0;
        }
        return helped;
    }

    /** In a new order each time, so that places which nobody can mend do not hold up the rest. */
    private List<Height> someOf(List<Height> places) {
        var shuffled = new ArrayList<>(places);
        Collections.shuffle(shuffled, new Random(queries));
        return List.copyOf(shuffled.subList(0, Math.min(shuffled.size(), HistoryQuery.MAX_PARTITIONS)));
    }
}
