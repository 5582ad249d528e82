package org.tallystick.serving;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * Admission control. What the exchange cannot certify promptly waits here, where it delays only its sender, and
 * not in the queues of leaders, links and disks, where it would delay everyone and get leaders deposed.
 *
 * <p>There are two ways in. Each connection may put a little into the ordinary window, and whatever is its {@link BaselineRate}.
 * That window closes only when the exchange is overloaded by such traffic alone, and then all wait about equally long.
 * The rest goes through the bulk window, which closes as soon as a queue forms, if
 * {@link TrafficMix} says that bulk is the cause. So a flood gets the capacity that is left, and ordinary traffic hardly
 * waits behind it.
 *
 * <p>A member can invent any number of apps and jam a door with slices that can never be logged. So a shard has a door for
 * each member's apps, and a liar jams only its own (P6).
 */
final class AdmissionController {
    static final long ORDINARY_SLACK_MICROS = 200_000;
    static final long BULK_SLACK_MICROS = 10_000;

    /** From half of this on, a connection that has anything waiting is not read. Beyond all of it, slices are refused. */
    static final long MAX_WAITING_BYTES_PER_NODE = 96L * Limits.MIB;

    /** Other members' apps come only when their own node fails them, and spread over all the rest. */
    static final int GUEST_DIVISOR = 4;

    private static final long TICK_MICROS = 50_000;
    /** Sooner than a client gives a silent member up. */
    private static final int TICKS_PER_SIGN_OF_LIFE = 2;
    /**
     * In an overload each window gets a part of the capacity in proportion to its floor. So the floor is at least what
     * usually passes in this time, or a busy member's clients would do all the waiting.
     */
    private static final long HABITUAL_FLOOR_MICROS = 200_000;

    private static final double EARNINGS_MEMORY_MICROS = 2_000_000;

    private record Place(AdmissionQueue intake, long seniorityMicros) {
        Place(AdmissionQueue admissionQueue) {
            this(admissionQueue, admissionQueue.seniorityMicros());
        }
    }

    final AdmissionWindow ordinary;
    final AdmissionWindow bulk;
    final BaselineLatency baselineLatency;
    long waitingBytes;

    private final Shard shard;
    private final BaselineRate ordinaryHabit = new BaselineRate(0);
    private final int ordinaryFloorBytes;
    private final int bulkFloorBytes;
    private final long maxWaitingBytes;
    /** Connections whose next slice is ordinary. The oldest goes first, which keeps the longest wait shortest. */
    private final PriorityQueue<Place> ordinaryQueue =
            new PriorityQueue<>(Comparator.comparingLong(Place::seniorityMicros));
    /** The others, which are few, as each holds much. The one with the least in the bulk window goes next. */
    private final List<AdmissionQueue> bulkQueue = new ArrayList<>();

    /** What has lately been certified through the bulk window. */
    private double earnedBytes;

    private long resizedAtMicros;
    private boolean isTickSet;
    private int ticks;

    /** @param main null for the door of the node's own member, and otherwise that door */
    AdmissionController(Shard shard, int shardCount, @Nullable AdmissionController main) {
        this.shard = shard;
        // Guests tend to arrive in the middle of trouble, and would take its delay for the usual one.
        baselineLatency = new BaselineLatency(main == null ? null : main.baselineLatency, shard.servingCounters);
        int parts = shardCount * (main == null ? 1 : GUEST_DIVISOR);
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

    /** From arrival to certificate, at present. A slice that others have overtaken is its leader's affair, and not counted. */
    long longestWaitMicros() {
        long sinceMicros = shard.nowMicros;
        for (Place place : ordinaryQueue) {
            sinceMicros = Math.min(sinceMicros, place.intake.waitingSinceMicros());
        }
        for (AdmissionQueue admissionQueue : bulkQueue) {
            sinceMicros = Math.min(sinceMicros, admissionQueue.waitingSinceMicros());
        }
        return shard.nowMicros - sinceMicros + Math.max(ordinary.oldestAgeMicros(), bulk.oldestAgeMicros());
    }

    void enqueue(AdmissionQueue admissionQueue) {
        if (admissionQueue.isNextOrdinary()) {
            ordinaryQueue.add(new Place(admissionQueue));
        } else {
            bulkQueue.add(admissionQueue);
        }
        setTick();
    }

    void leave(AdmissionQueue admissionQueue) {
        if (!bulkQueue.remove(admissionQueue)) {
            ordinaryQueue.removeIf(place -> place.intake.equals(admissionQueue));
        }
    }

    void onOrdinary(int costBytes) {
        ordinaryHabit.add(costBytes, !ordinaryQueue.isEmpty() || !ordinary.hasRoom() || isStrained(), shard.nowMicros);
    }

    /** If so, senders hold back by themselves, and an open door does not show what they would send. */
    boolean isStrained() {
        return Math.max(
                        baselineLatency.excessMicros(shard.nowMicros),
                        ordinary.oldestAgeMicros() - baselineLatency.micros())
                > ORDINARY_SLACK_MICROS;
    }

    void onCertified(AdmissionWindow.Ticket ticket) {
        baselineLatency.add(shard.nowMicros - ticket.issuedAtMicros, waitingBytes > 0, shard.nowMicros);
        earnedBytes += ticket.admissionWindow.equals(bulk) ? ticket.costBytes : 0;
        ordinary.onOvertakenBy(ticket);
        // Small slices may pass a flood's large ones, and must not get those written off.
        if (ticket.costBytes >= TrafficMix.LARGE_SLICE_BYTES) {
            bulk.onOvertakenBy(ticket);
        }
        ticket.admissionWindow.onCertified(ticket);
    }

    /** Call whenever room may have come free. */
    void admit() {
        long habitualBytes = (long) (ordinaryHabit.bytesPerMicro() * HABITUAL_FLOOR_MICROS);
        ordinary.resize(Math.max(ordinaryFloorBytes, habitualBytes), ORDINARY_SLACK_MICROS);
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
                ordinaryQueue.remove().intake.admitNext(ordinary);
            } else if (!bulkQueue.isEmpty() && bulk.hasRoom()) {
                bulkQueue.remove(indexOfLeastServed()).admitNext(bulk);
            } else {
                return;
            }
        }
    }

    /** The mix shows a flood only once some of it is certified. So the lenient floor is not given at once, but earned. */
    private void resizeBulk() {
        earnedBytes /= 1 + (shard.nowMicros - resizedAtMicros) / EARNINGS_MEMORY_MICROS;
        resizedAtMicros = shard.nowMicros;
        long floorBytes = Math.min(blend(ordinaryFloorBytes, bulkFloorBytes), bulkFloorBytes + (long) earnedBytes);
        // Where even habits have to wait, it gives way to them.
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

    /** If nothing at all is certified, only time frees room. */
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
            ordinaryQueue.forEach(place -> place.intake.showSignOfLife());
            bulkQueue.forEach(AdmissionQueue::showSignOfLife);
        }
        isTickSet = false;
        setTick();
        shard.settle();
    }
}
