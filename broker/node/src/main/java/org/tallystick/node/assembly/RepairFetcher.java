package org.tallystick.node.assembly;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.serving.NodeDurations;
import org.tallystick.storage.history.HistoryRepair;

/**
 * Fetches good copies of damaged batches. It asks one peer after another without waiting for the last, so one that is
 * dead, slow, lying or damaged too costs a single step. One thread drives it, except for {@link #takesReply}.
 */
final class RepairFetcher {

    /** The part of the store that it needs. */
    interface Damaged {
        /** The places that cannot be read, each as the height before it. */
        List<Height> places();

        /** Returns whether they mended anything. */
        boolean repair(List<HistoryRepair.Copy> copies);
    }

    private final Seat seat;
    private final Damaged store;
    private final PeerSender peers;

    /** By member, when it was asked what it has not yet answered. */
    private final Map<Integer, Long> askedNanos = new ConcurrentHashMap<>();

    /** By member, the places of its last query, until its reply has been applied. */
    private final Map<Integer, List<Height>> underWay = new HashMap<>();

    private Set<Height> listedAtLastStep = Set.of();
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
        askedNanos
                .values()
                .removeIf(asked -> nowNanos - asked > TimeUnit.MICROSECONDS.toNanos(NodeDurations.GIVE_UP_MICROS));
        // A place that was asked for since the last step is probably on its way.
        Set<Height> all = new LinkedHashSet<>(store.places());
        Set<Height> due = new LinkedHashSet<>(all);
        underWay.values()
                .forEach(asked -> asked.stream()
                        .filter(place -> !listedAtLastStep.contains(place))
                        .forEach(due::remove));
        listedAtLastStep = all;
        List<Height> places = List.copyOf(due);
        List<Integer> idle = idlePeers();
        if (!places.isEmpty() && !idle.isEmpty()) {
            ask(idle.getFirst(), shuffled(places), nowNanos);
        }
    }

    /** For when repairs are helping. It deals out the places for which nobody has been asked among all peers that are idle. */
    void goOn(long nowNanos) {
        var free = new LinkedHashSet<>(store.places());
        underWay.values().forEach(places -> places.forEach(free::remove));
        List<Height> places = shuffled(List.copyOf(free));
        // One whose reply has yet to be applied is not idle.
        List<Integer> idle = idlePeers().stream()
                .filter(member -> !underWay.containsKey(member))
                .toList();
        int share = Math.ceilDiv(places.size(), Math.max(1, idle.size()));
        for (int i = 0; i < idle.size() && i * share < places.size(); i++) {
            ask(idle.get(i), places.subList(i * share, Math.min(places.size(), (i + 1) * share)), nowNanos);
        }
    }

    /** In their turns. */
    private List<Integer> idlePeers() {
        return IntStream.rangeClosed(1, seat.size())
                .mapToObj(step -> (lastAsked + step) % seat.size())
                .filter(member -> seat.hasPeer(member) && !askedNanos.containsKey(member))
                .toList();
    }

    private void ask(int member, List<Height> places, long nowNanos) {
        List<Height> some = List.copyOf(places.subList(0, Math.min(places.size(), HistoryQuery.MAX_PARTITIONS)));
        lastAsked = member;
        askedNanos.put(member, nowNanos);
        underWay.put(member, some);
        peers.send(member, new HistoryQuery(Purpose.REPAIR, ++queries, some));
    }

    /** The replies, by member, must have passed the inspector, which checks their certificates. Returns whether any helped. */
    boolean apply(List<Map.Entry<Integer, HistoryReply>> replies) {
        var copies = new ArrayList<HistoryRepair.Copy>();
        for (Map.Entry<Integer, HistoryReply> reply : replies) {
            underWay.remove(reply.getKey());
            var starts = reply.getValue().startsByPartition();
            for (CertifiedRange range : reply.getValue().ranges()) {
                copies.add(new HistoryRepair.Copy(
                        new CertifiedRange(range.batches(), range.certificate().bare()),
                        starts.get(range.partition())));
            }
        }
        return !copies.isEmpty() && store.repair(copies);
    }

    /** In a new order each time, so that places which nobody can mend do not hold up the rest. */
    private List<Height> shuffled(List<Height> places) {
        var shuffled = new ArrayList<>(places);
        Collections.shuffle(shuffled, new Random(queries));
        return shuffled;
    }
}
