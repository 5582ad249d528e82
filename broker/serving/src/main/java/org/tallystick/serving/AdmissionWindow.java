package org.tallystick.serving;

import java.util.ArrayDeque;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Bounds the slices that have been admitted and are not yet certified. Its size is what the exchange has lately
 * certified in one target delay, plus a floor. So it grows while slices take less than the target, and shrinks when
 * they take more.
 *
 * <p>A slice that waits for a frozen leader, or for a sequence number that never comes, says nothing about the queue
 * that all others share. It is written off once a much later one has overtaken it, and then neither fills nor widens
 * the window.
 */
final class AdmissionWindow {
    /** One slice's place in a window. */
    static final class Ticket {
        final AdmissionWindow window;
        final AdmissionQueue queue;
        final SliceHeader header;
        final int costBytes;
        final long issuedAtMicros;
        boolean isReturned;

        private Ticket(
                AdmissionWindow window, AdmissionQueue queue, SliceHeader header, int costBytes, long issuedAtMicros) {
            this.window = window;
            this.queue = queue;
            this.header = header;
            this.costBytes = costBytes;
            this.issuedAtMicros = issuedAtMicros;
        }
    }

    /**
     * A window that has been shut this long past its target lets one sender in. If its slices are merely stuck, that one's
     * will overtake them. To write them off by age would admit a whole new window just when the exchange is slowest.
     */
    static final long WRITE_OFF_MICROS = 1_000_000;

    /** No slice counts for longer, so that an idle node forgets them. */
    private static final long MAX_AGE_MICROS = 20_000_000;

    /** The rate is a mean over at least this long, so that one pause does not close the window. */
    private static final long MIN_MEMORY_MICROS = 250_000;

    private final BaselineLatency baselineLatency;
    private final ServingHost host;
    private final ArrayDeque<Ticket> oldestFirst = new ArrayDeque<>();
    private long floorBytes;
    private long slackMicros;
    private long usedBytes;
    private long issuedAtMicros;
    private double bytesPerMicro;
    private long ratedAtMicros;
    private long newestCertifiedMicros = Long.MIN_VALUE;

    AdmissionWindow(long floorBytes, long slackMicros, BaselineLatency baselineLatency, ServingHost host) {
        this.host = host;
        this.floorBytes = floorBytes;
        this.slackMicros = slackMicros;
        this.baselineLatency = baselineLatency;
    }

    void resize(long newFloorBytes, long newSlackMicros) {
        floorBytes = newFloorBytes;
        slackMicros = newSlackMicros;
    }

    /** The slice that is let in next may overfill it. It narrows, and at last closes, while the store is behind. */
    boolean hasRoom() {
        long targetMicros = targetMicros();
        double pressure = host.storePressure();
        return usedBytes < (floorBytes + bytesPerMicro * targetMicros) * (1 - pressure)
                || (pressure < 1 && ratedAtMicros - issuedAtMicros >= targetMicros + WRITE_OFF_MICROS);
    }

    boolean isEmpty() {
        return usedBytes == 0;
    }

    /** As of the last {@link #advanceTo}. */
    long oldestAgeMicros() {
        Ticket oldest = oldestFirst.peek();
        return oldest == null ? 0 : ratedAtMicros - oldest.issuedAtMicros;
    }

    Ticket issue(AdmissionQueue queue, SliceHeader header, int costBytes, long nowMicros) {
        var ticket = new Ticket(this, queue, header, costBytes, nowMicros);
        oldestFirst.add(ticket);
        usedBytes += costBytes;
        issuedAtMicros = nowMicros;
        return ticket;
    }

    void onCertified(Ticket ticket) {
        bytesPerMicro += (double) ticket.costBytes / memoryMicros();
        onOvertakenBy(ticket);
        release(ticket);
    }

    /** The ticket may be another window's. */
    void onOvertakenBy(Ticket certified) {
        newestCertifiedMicros = Math.max(newestCertifiedMicros, certified.issuedAtMicros);
    }

    void release(Ticket ticket) {
        ticket.isReturned = true;
        usedBytes -= ticket.costBytes;
        ticket.queue.onReturned(ticket);
    }

    /** Lets the rate fade, and writes off what is stuck. */
    void advanceTo(long nowMicros) {
        bytesPerMicro /= 1 + (double) (nowMicros - ratedAtMicros) / memoryMicros();
        ratedAtMicros = nowMicros;
        // The margin for overtaking grows with the present delay, because with long queues the leaders' delays differ
        // more.
        long marginMicros = (targetMicros() + baselineLatency.excessMicros(nowMicros)) / 2;
        for (Ticket oldest; (oldest = oldestFirst.peek()) != null; oldestFirst.remove()) {
            if (!oldest.isReturned) {
                boolean isOvertaken = newestCertifiedMicros > oldest.issuedAtMicros + marginMicros;
                if (!isOvertaken && nowMicros - oldest.issuedAtMicros < MAX_AGE_MICROS) {
                    return;
                }
                release(oldest);
            }
        }
    }

    /**
     * One and a half times the baseline latency, plus the slack: some leaders are further away, and a window needs room
     * to grow.
     */
    private long targetMicros() {
        return baselineLatency.micros() * 3 / 2 + slackMicros;
    }

    private long memoryMicros() {
        return Math.max(MIN_MEMORY_MICROS, targetMicros());
    }
}
