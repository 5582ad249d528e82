package org.tallystick.serving;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.inspect.Authentic;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** One connection's slices at the {@link Door}: those that wait, in order, and the tickets of those that have gone in. */
final class Intake {
    /** Beyond this the connection is not read. It is more than one publisher sends unanswered, so pings still pass. */
    static final int MAX_WAITING_BYTES = 6 * Limits.MIB;

    /** A slice costs the exchange work that does not depend on its size. */
    private static final int SLICE_OVERHEAD_BYTES = 2 * Limits.KIB;

    /** Less than it takes an ordinary slice to be overtaken. */
    private static final long SLOW_MICROS = 100_000;

    /** A client that says more gains no more. */
    private static final long MAX_AGE_MICROS = 30_000_000;

    /** @param ageMicros how long it had waited in the client by then, on the client's word */
    private record Arrival(Authentic slice, long atMicros, long ageMicros) {}

    long bulkBytes;

    private final Session session;
    private final Shard shard;
    private final Door door;
    private final Habit habit;
    /** By digest, oldest first. */
    private final SequencedMap<Digest, Arrival> waiting = new LinkedHashMap<>(2);

    private final List<Window.Ticket> tickets = new ArrayList<>(2);
    private long ordinaryBytes;
    private long waitingBytes;
    private long slowAtMicros = Long.MIN_VALUE;
    private boolean isPaused;

    Intake(Session session, Door door) {
        this.session = session;
        this.shard = session.shard;
        this.door = door;
        shard.readClock();
        habit = new Habit(shard.nowMicros);
    }

    /** False if there is no room for it even to wait. */
    boolean offer(Authentic slice, long ageMicros) {
        shard.reassurance.start();
        int costBytes = costOf(slice);
        boolean isOrdinary = isOrdinary(slice);
        boolean isHeld = !waiting.isEmpty() || !(door.isOpen(isOrdinary) || skipsTheQueue(slice));
        habit.add(slice.submission().sizeBytes(), isHeld || door.isStrained(), shard.nowMicros);
        if (!isHeld) {
            return submit(slice, costBytes, isOrdinary ? door.ordinary : door.bulk);
        }
        Digest digest = slice.submission().slice().digest();
        if (waiting.containsKey(digest)) {
            // Clients send again what is late. A second copy would double the queue, and cost a read of the log to
            // answer.
            return true;
        }
        if (door.isFull()) {
            return false;
        }
        waiting.put(digest, new Arrival(slice, shard.nowMicros, Math.min(ageMicros, MAX_AGE_MICROS)));
        countWaiting(costBytes);
        shard.counters.slicesHeld.increment();
        if (waiting.size() == 1) {
            door.enqueue(this);
        }
        return true;
    }

    /** A member's proposal or vote waits for no other traffic (P9). Couriers have few connections, and each gets one at a time. */
    private boolean skipsTheQueue(Authentic slice) {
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

    private boolean isSlow(Window.Ticket ticket) {
        return shard.nowMicros - ticket.issuedAtMicros > SLOW_MICROS;
    }

    /** Only while it has something waiting. */
    long waitingSinceMicros() {
        return waiting.firstEntry().getValue().atMicros;
    }

    /**
     * Since when its next slice counts as waiting. A client keeps only so much unanswered, so a busy one does most of its
     * waiting in its own buffer. Its word for that moves only its habit forward, and none but its own member's apps back.
     */
    long seniorityMicros() {
        Arrival next = waiting.firstEntry().getValue();
        boolean isHabit = habit.covers(next.slice.submission().sizeBytes(), shard.nowMicros);
        return next.atMicros - (isHabit ? next.ageMicros : 0);
    }

    boolean isNextOrdinary() {
        return isOrdinary(waiting.firstEntry().getValue().slice);
    }

    void admitNext(Window window) {
        Authentic slice = waiting.pollFirstEntry().getValue().slice;
        int costBytes = costOf(slice);
        countWaiting(-costBytes);
        if (!submit(slice, costBytes, window)) {
            session.publishing.refuse(slice.submission().header(), Refusal.BUSY);
        }
        if (!waiting.isEmpty()) {
            door.enqueue(this);
        }
    }

    private boolean submit(Authentic slice, int costBytes, Window window) {
        if (!shard.host.submit(slice)) {
            return false;
        }
        shard.counters.slicesTaken.increment();
        if (window.equals(door.ordinary)) {
            door.onOrdinary(costBytes);
            int bytes = slice.submission().sizeBytes();
            if (habit.covers(bytes, shard.nowMicros)) {
                habit.spend(bytes, shard.nowMicros);
            }
        }
        Window.Ticket ticket = window.issue(this, slice.submission().header(), costBytes, shard.nowMicros);
        tickets.add(ticket);
        countInWindow(ticket, costBytes);
        return true;
    }

    /** A slice that was sent again has several tickets, and only one certificate. */
    void onCertified(SliceHeader slice) {
        Window.Ticket ticket = ticketOf(slice);
        if (ticket != null) {
            door.onCertified(ticket);
            onDeclined(slice);
        }
    }

    /** The replica will not get the slice logged. */
    void onDeclined(SliceHeader slice) {
        for (Window.Ticket ticket; (ticket = ticketOf(slice)) != null; ) {
            ticket.window.release(ticket);
        }
    }

    boolean hasTickets() {
        return !tickets.isEmpty();
    }

    void onReturned(Window.Ticket ticket) {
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
                        session.publishing.refuse(each.slice.submission().header(), Refusal.UNAVAILABLE));
        dropWaiting();
    }

    /** Its tickets stay in their windows until their slices are certified, or a client could make room for itself by connecting again. */
    void dropWaiting() {
        if (!waiting.isEmpty()) {
            door.leave(this);
            waiting.clear();
            countWaiting(-waitingBytes);
        }
    }

    private Window.@Nullable Ticket ticketOf(SliceHeader slice) {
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

    private void countInWindow(Window.Ticket ticket, int bytes) {
        if (ticket.window.equals(door.ordinary)) {
            ordinaryBytes += bytes;
        } else {
            bulkBytes += bytes;
        }
    }

    private void countWaiting(long bytes) {
        waitingBytes += bytes;
        door.waitingBytes += bytes;
        boolean shouldPause = waitingBytes > (door.isCrowded() ? 0 : MAX_WAITING_BYTES);
        if (shouldPause != isPaused) {
            isPaused = shouldPause;
            session.setPaused(shouldPause);
        }
    }

    private boolean isOrdinary(Authentic slice) {
        return ordinaryBytes + costOf(slice) <= shard.doorSizes.ordinaryShareBytes()
                || habit.covers(slice.submission().sizeBytes(), shard.nowMicros);
    }

    private static int costOf(Authentic slice) {
        return slice.submission().sizeBytes() + SLICE_OVERHEAD_BYTES;
    }
}
