package org.tallystick.serving;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** One connection's slices at the {@link AdmissionController}: those that wait, in order, and the tickets of those that have gone in. */
final class AdmissionQueue {
    /** Beyond this the connection is not read. It is more than one publisher sends unanswered, so pings still pass. */
    static final int MAX_WAITING_BYTES = 6 * Limits.MIB;

    /** Added to the size of each slice, because it costs the exchange some work however small it is. */
    private static final int SLICE_OVERHEAD_BYTES = 2 * Limits.KIB;

    /** A slice that takes longer counts as having waited. It is less than it takes an ordinary slice to be overtaken. */
    private static final long SLOW_MICROS = 100_000;

    /** The age that a client claims for a slice is capped at this, so that a false one cannot put it first for ever. */
    private static final long MAX_AGE_MICROS = 30_000_000;

    /** @param ageMicros how long it had waited in the client by then, on the client's word */
    private record Arrival(AuthenticSlice slice, long atMicros, long ageMicros) {}

    long bulkBytes;

    private final Session session;
    private final Shard shard;
    private final AdmissionController controller;
    private final BaselineRate baselineRate;
    /** By digest, oldest first. */
    private final SequencedMap<Digest, Arrival> waiting = new LinkedHashMap<>(2);

    private final List<AdmissionWindow.Ticket> tickets = new ArrayList<>(2);
    private long ordinaryBytes;
    private long waitingBytes;
    private long slowAtMicros = Long.MIN_VALUE;
    private boolean isPaused;

    AdmissionQueue(Session session, AdmissionController controller) {
        this.session = session;
        this.shard = session.shard;
        this.controller = controller;
        shard.readClock();
        baselineRate = new BaselineRate(shard.nowMicros);
    }

    /** False if there is no room for it even to wait. */
    boolean offer(AuthenticSlice slice, long ageMicros) {
        shard.overloadNotice.start();
        int costBytes = costOf(slice);
        boolean isOrdinary = isOrdinary(slice);
        boolean isHeld = !waiting.isEmpty() || !(controller.isOpen(isOrdinary) || skipsTheQueue(slice));
        baselineRate.add(slice.submission().sizeBytes(), isHeld || controller.isStrained(), shard.nowMicros);
        if (!isHeld) {
            return submit(slice, 0, costBytes, isOrdinary ? controller.ordinary : controller.bulk);
        }
        Digest digest = slice.submission().slice().digest();
        if (waiting.containsKey(digest)) {
            // Clients send again what is late. A second copy would double the queue, and cost a read of the log to
            // answer.
            return true;
        }
        if (controller.isFull()) {
            return false;
        }
        waiting.put(digest, new Arrival(slice, shard.nowMicros, Math.min(ageMicros, MAX_AGE_MICROS)));
        countWaiting(costBytes);
        shard.servingCounters.slicesHeld.increment();
        if (waiting.size() == 1) {
            controller.enqueue(this);
        }
        return true;
    }

    /** A member's proposal or vote waits for no other traffic (P9). Couriers have few connections, and each gets one at a time. */
    private boolean skipsTheQueue(AuthenticSlice slice) {
        return tickets.isEmpty() && Courier.carriesGovernance(slice.submission().header());
    }

    /** A connection that is not being read would get no answer to its pings, so it is answered unasked. */
    void showSignOfLife() {
        if (isPaused && session.isWritable()) {
            session.send(new ToClient.Pong(0));
        }
    }

    boolean hasWaitedSince(long micros) {
        return slowAtMicros > micros || !waiting.isEmpty() || (!tickets.isEmpty() && isSlow(tickets.getFirst()));
    }

    private boolean isSlow(AdmissionWindow.Ticket ticket) {
        return shard.nowMicros - ticket.issuedAtMicros > SLOW_MICROS;
    }

    /** Only while it has something waiting. */
    long waitingSinceMicros() {
        return waiting.firstEntry().getValue().atMicros;
    }

    /**
     * Since when its next slice counts as waiting. A client keeps only so much unanswered, so a busy one does most of
     * its waiting in its own buffer. Its word for that counts only within its baseline rate, so a lie gains it little,
     * and delays only its own member's apps.
     */
    long seniorityMicros() {
        Arrival next = waiting.firstEntry().getValue();
        boolean isWithinBaseline = baselineRate.covers(next.slice.submission().sizeBytes(), shard.nowMicros);
        return next.atMicros - (isWithinBaseline ? next.ageMicros : 0);
    }

    boolean isNextOrdinary() {
        return isOrdinary(waiting.firstEntry().getValue().slice);
    }

    void admitNext(AdmissionWindow window) {
        Arrival next = waiting.pollFirstEntry().getValue();
        AuthenticSlice slice = next.slice;
        int costBytes = costOf(slice);
        countWaiting(-costBytes);
        if (!submit(slice, shard.nowMicros - next.atMicros, costBytes, window)) {
            session.publishHandler.refuse(slice.submission().header(), Refusal.BUSY);
        }
        if (!waiting.isEmpty()) {
            controller.enqueue(this);
        }
    }

    private boolean submit(AuthenticSlice slice, long waitedMicros, int costBytes, AdmissionWindow window) {
        if (!shard.host.submit(slice, waitedMicros)) {
            return false;
        }
        shard.servingCounters.slicesTaken.increment();
        if (window.equals(controller.ordinary)) {
            controller.onOrdinary(costBytes);
            int bytes = slice.submission().sizeBytes();
            if (baselineRate.covers(bytes, shard.nowMicros)) {
                baselineRate.spend(bytes, shard.nowMicros);
            }
        }
        AdmissionWindow.Ticket ticket = window.issue(this, slice.submission().header(), costBytes, shard.nowMicros);
        tickets.add(ticket);
        countInWindow(ticket, costBytes);
        return true;
    }

    /** A slice that was sent again has several tickets, and only one certificate. */
    void onCertified(SliceHeader slice) {
        AdmissionWindow.Ticket ticket = ticketOf(slice);
        if (ticket != null) {
            controller.onCertified(ticket);
            onDeclined(slice);
        }
    }

    /** The replica will not get the slice logged. */
    void onDeclined(SliceHeader slice) {
        for (AdmissionWindow.Ticket ticket; (ticket = ticketOf(slice)) != null; ) {
            ticket.window.release(ticket);
        }
    }

    boolean hasTickets() {
        return !tickets.isEmpty();
    }

    void onReturned(AdmissionWindow.Ticket ticket) {
        slowAtMicros = isSlow(ticket) ? shard.nowMicros : slowAtMicros;
        tickets.remove(ticket);
        countInWindow(ticket, -ticket.costBytes);
        if (tickets.isEmpty() && session.isClosed()) {
            session.settleLater();
        }
    }

    /** P5: a node without a quorum takes no publishes. */
    void refuseWaiting() {
        waiting.values()
                .forEach(each ->
                        session.publishHandler.refuse(each.slice.submission().header(), Refusal.UNAVAILABLE));
        dropWaiting();
    }

    /** Its tickets stay in their windows until their slices are certified, or a client could make room for itself by connecting again. */
    void dropWaiting() {
        if (!waiting.isEmpty()) {
            controller.leave(this);
            waiting.clear();
            countWaiting(-waitingBytes);
        }
    }

    private AdmissionWindow.@Nullable Ticket ticketOf(SliceHeader slice) {
        for (int i = 0; i < tickets.size(); i++) {
            SliceHeader header = tickets.get(i).header;
            if (header.partition() == slice.partition()
                    && header.firstSequence() == slice.firstSequence()
                    && header.publisher().equals(slice.publisher())) {
                return tickets.get(i);
            }
        }
        return null;
    }

    private void countInWindow(AdmissionWindow.Ticket ticket, int bytes) {
        if (ticket.window.equals(controller.ordinary)) {
            ordinaryBytes += bytes;
        } else {
            bulkBytes += bytes;
        }
    }

    private void countWaiting(long bytes) {
        waitingBytes += bytes;
        controller.waitingBytes += bytes;
        boolean shouldPause = waitingBytes > (controller.isCrowded() ? 0 : MAX_WAITING_BYTES);
        if (shouldPause != isPaused) {
            isPaused = shouldPause;
            session.setPaused(shouldPause);
        }
    }

    private boolean isOrdinary(AuthenticSlice slice) {
        return ordinaryBytes + costOf(slice) <= shard.admissionSizes.ordinaryShareBytes()
                || baselineRate.covers(slice.submission().sizeBytes(), shard.nowMicros);
    }

    private static int costOf(AuthenticSlice slice) {
        return slice.submission().sizeBytes() + SLICE_OVERHEAD_BYTES;
    }
}
