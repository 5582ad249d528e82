package org.tallystick.serving;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * Admission control. What the exchange cannot certify promptly waits here, where it delays only its sender, and not in
 * the queues of leaders, links and disks, where it would delay everyone and get leaders deposed.
 *
 * <p>There are two ways in. Each connection may put a fixed share, or else its {@link BaselineRate}, into the ordinary
 * window. That window closes only when the exchange is overloaded by such traffic alone, and then all wait about
 * equally long. The rest goes through the bulk window, which closes as soon as a queue forms, if {@link TrafficMix}
 * says that bulk is the cause. So a flood gets the capacity that is left, and ordinary traffic hardly waits behind it.
 *
 * <p>A member can invent any number of apps and fill the windows with slices that can never be logged. So a shard has
 * one controller for each member's apps, and a liar blocks only its own (P6).
 */
final class AdmissionController {
    static final long ORDINARY_SLACK_MICROS = 200_000;
    static final long BULK_SLACK_MICROS = 10_000;

    /** From half of this on, a connection that has anything waiting is not read. Beyond all of it, slices are refused. */
    static final long MAX_WAITING_BYTES_PER_NODE = 96L * Limits.MIB;

    /**
     * Another member's apps get a quarter of each size, because they come only when their own node fails, and spread
     * over the rest.
     */
    static final int GUEST_DIVISOR = 4;

    private static final long TICK_MICROS = 50_000;
    /** A connection that is not being read gets a pong this often, so that its client does not take the node for frozen. */
    private static final int TICKS_PER_SIGN_OF_LIFE = 2;
    /**
     * The ordinary window's floor is at least what usually passes in this time. In an overload the members' windows
     * share the capacity in proportion to their floors, so with equal floors a busy member's clients would do all the
     * waiting.
     */
    private static final long BASELINE_FLOOR_MICROS = 200_000;

    private static final double EARNINGS_MEMORY_MICROS = 2_000_000;

    private record Place(AdmissionQueue queue, long seniorityMicros) {
        Place(AdmissionQueue queue) {
            this(queue, queue.seniorityMicros());
        }
    }

    final AdmissionWindow ordinary;
    final AdmissionWindow bulk;
    final BaselineLatency baselineLatency;
    long waitingBytes;

    private final Shard shard;
    private final BaselineRate ordinaryBaseline = new BaselineRate(0);
    private final int ordinaryFloorBytes;
    private final int bulkFloorBytes;
    private final long maxWaitingBytes;
    /** Connections whose next slice is ordinary. The oldest goes first, which keeps the longest wait shortest. */
    private final PriorityQueue<Place> ordinaryQueue =
            new PriorityQueue<>(Comparator.comparingLong(Place::seniorityMicros));
    /**
     * Connections whose next slice is bulk. The one with the least in the bulk window goes next, so that floods share
     * it evenly.
     */
    private final List<AdmissionQueue> bulkQueue = new ArrayList<>();

    /** What has lately been certified through the bulk window. */
    private double earnedBytes;

    private long resizedAtMicros;
    private boolean isTickSet;
    private int ticks;

    /** @param own the controller for the apps of the node's own member, or null if this is that one */
    AdmissionController(Shard shard, int shardCount, @Nullable AdmissionController own) {
        this.shard = shard;
        // Guests' baseline latency is capped by that of the node's own apps, because guests tend to arrive during
        // trouble, and would take its delay for the usual one.
        baselineLatency = new BaselineLatency(own == null ? null : own.baselineLatency, shard.servingCounters);
        int parts = shardCount * (own == null ? 1 : GUEST_DIVISOR);
        ordinaryFloorBytes = shard.admissionSizes.ordinaryFloorBytes() / parts;
        bulkFloorBytes = shard.admissionSizes.bulkFloorBytes() / parts;
        ordinary = new AdmissionWindow(ordinaryFloorBytes, ORDINARY_SLACK_MICROS, baselineLatency, shard.host);
        bulk = new AdmissionWindow(bulkFloorBytes, BULK_SLACK_MICROS, baselineLatency, shard.host);
        maxWaitingBytes = MAX_WAITING_BYTES_PER_NODE / parts;
    }

    boolean isCrowded() {
        return waitingBytes > maxWaitingBytes / 2;
    }

    boolean isFull() {
        return waitingBytes > maxWaitingBytes;
    }

    /** Whether a slice may go straight in, which it may not ahead of others that wait for the same window. */
    boolean isOpen(boolean isOrdinary) {
        return isOrdinary ? ordinaryQueue.isEmpty() && ordinary.hasRoom() : bulkQueue.isEmpty() && bulk.hasRoom();
    }

    boolean isIdle() {
        return waitingBytes == 0 && ordinary.isEmpty() && bulk.isEmpty();
    }

    /**
     * The longest present wait from arrival to certificate. Overtaken slices do not count, since only their leader
     * delays them.
     */
    long longestWaitMicros() {
        long sinceMicros = shard.nowMicros;
        for (Place place : ordinaryQueue) {
            sinceMicros = Math.min(sinceMicros, place.queue.waitingSinceMicros());
        }
        for (AdmissionQueue queue : bulkQueue) {
            sinceMicros = Math.min(sinceMicros, queue.waitingSinceMicros());
        }
        return shard.nowMicros - sinceMicros + Math.max(ordinary.oldestAgeMicros(), bulk.oldestAgeMicros());
    }

    void enqueue(AdmissionQueue queue) {
        if (queue.isNextOrdinary()) {
            ordinaryQueue.add(new Place(queue));
        } else {
            bulkQueue.add(queue);
        }
        setTick();
    }

    void leave(AdmissionQueue queue) {
        if (!bulkQueue.remove(queue)) {
            ordinaryQueue.removeIf(place -> place.queue.equals(queue));
        }
    }

    void onOrdinary(int costBytes) {
        ordinaryBaseline.add(
                costBytes, !ordinaryQueue.isEmpty() || !ordinary.hasRoom() || isStrained(), shard.nowMicros);
    }

    /**
     * True while slices take much longer than usual. Baseline rates are not learned then, because senders hold back by
     * themselves.
     */
    boolean isStrained() {
        return Math.max(
                        baselineLatency.excessMicros(shard.nowMicros),
                        ordinary.oldestAgeMicros() - baselineLatency.micros())
                > ORDINARY_SLACK_MICROS;
    }

    void onCertified(AdmissionWindow.Ticket ticket) {
        long tookMicros = shard.nowMicros - ticket.issuedAtMicros;
        baselineLatency.add(tookMicros, waitingBytes > 0, shard.nowMicros);
        earnedBytes += ticket.window.equals(bulk) ? ticket.costBytes : 0;
        ordinary.onOvertakenBy(ticket);
        // Only a large slice counts as overtaking bulk ones, because small slices pass them even when nothing is stuck.
        if (ticket.costBytes >= TrafficMix.LARGE_SLICE_BYTES) {
            bulk.onOvertakenBy(ticket);
        }
        ticket.window.onCertified(ticket);
    }

    /** Call whenever room may have come free. */
    void admit() {
        long baselineBytes = (long) (ordinaryBaseline.bytesPerMicro() * BASELINE_FLOOR_MICROS);
        ordinary.resize(Math.max(ordinaryFloorBytes, baselineBytes), ORDINARY_SLACK_MICROS);
        resizeBulk();
        ordinary.advanceTo(shard.nowMicros);
        bulk.advanceTo(shard.nowMicros);
        for (int i = bulkQueue.size() - 1; i >= 0; i--) {
            if (bulkQueue.get(i).isNextOrdinary()) {
                ordinaryQueue.add(new Place(bulkQueue.remove(i)));
            }
        }
        while (true) {
            if (!ordinaryQueue.isEmpty() && ordinary.hasRoom()) {
                ordinaryQueue.remove().queue.admitNext(ordinary);
            } else if (!bulkQueue.isEmpty() && bulk.hasRoom()) {
                bulkQueue.remove(indexOfLeastServed()).admitNext(bulk);
            } else {
                return;
            }
        }
    }

    /**
     * Raises the bulk floor by no more than has lately been certified through it, because {@link TrafficMix} sees a
     * flood only after some of it is certified.
     */
    private void resizeBulk() {
        earnedBytes /= 1 + (shard.nowMicros - resizedAtMicros) / EARNINGS_MEMORY_MICROS;
        resizedAtMicros = shard.nowMicros;
        long floorBytes = Math.min(blend(ordinaryFloorBytes, bulkFloorBytes), bulkFloorBytes + (long) earnedBytes);
        // Once the delay exceeds the ordinary slack, the floor shrinks in proportion, so that ordinary traffic gets the
        // room.
        long excessMicros = Math.max(baselineLatency.excessMicros(shard.nowMicros), ORDINARY_SLACK_MICROS);
        bulk.resize(
                Math.max(bulkFloorBytes, floorBytes * ORDINARY_SLACK_MICROS / excessMicros),
                blend(ORDINARY_SLACK_MICROS, BULK_SLACK_MICROS));
    }

    private long blend(long lenient, long strict) {
        return lenient - (long) ((lenient - strict) * shard.mix.bulkiness());
    }

    private int indexOfLeastServed() {
        int least = 0;
        for (int i = 1; i < bulkQueue.size(); i++) {
            if (bulkQueue.get(i).bulkBytes < bulkQueue.get(least).bulkBytes) {
                least = i;
            }
        }
        return least;
    }

    /** A timer runs while slices wait, because if nothing is certified, no other event would free room. */
    private void setTick() {
        if (!isTickSet && waitingBytes > 0) {
            isTickSet = true;
            shard.thread.schedule(TICK_MICROS, this::onTick);
        }
    }

    private void onTick() {
        shard.readClock();
        admit();
        if (++ticks % TICKS_PER_SIGN_OF_LIFE == 0) {
            ordinaryQueue.forEach(place -> place.queue.showSignOfLife());
            bulkQueue.forEach(AdmissionQueue::showSignOfLife);
        }
        isTickSet = false;
        setTick();
        shard.settle();
    }
}
