package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.LONG_MESSAGE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MAX_PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import org.tallystick.client.engine.time.Scheduler;

/**
 * How long a route waits before it pings the member in use, and before it asks a second one.
 *
 * <p>The patience is also the budget for hedges: there is one for each patience, and each that does not help lengthens it. So an
 * overload costs a client one hedge in several seconds. Slow answers alone never lengthen it, or a liar could slow down by degrees.
 */
public final class HedgeDelay {
    /** The weight of the past in the usual delay, as in TCP's smoothed round trip. */
    private static final int SAMPLES_REMEMBERED = 8;

    /** A ping and its pong take two of the client's own turns, and so do a slice and its acknowledgement. */
    private static final int TIMES_OWN_LATENESS = 4;

    /** The time for a long message grows by this factor, and is remembered for as many times its length. */
    private static final int LONG_MESSAGE_FACTOR = 4;

    /** A megabyte gets two minutes, which at 250 kbit/s is enough for it and its hedges. That doubles twice at most. */
    private static final long FIRST_MICROS_PER_BYTE = 128;

    private static final long MAX_MICROS_PER_BYTE = 4 * FIRST_MICROS_PER_BYTE;

    private final Scheduler scheduler;
    private long usualMicros;
    private long patienceMicros = PATIENCE_MICROS;
    private long raisedAtMicros;
    private long longMessageMicros;
    private long lengthenedAtMicros;
    private long longestGapMicros;
    private long microsPerByte;
    private double carriedBytes;
    private long carriedAtMicros;

    HedgeDelay(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.carriedAtMicros = scheduler.now();
    }

    /** Takes the time that an acknowledgement took, or the gap between two deliveries. */
    public void onSample(long micros) {
        usualMicros += (Math.min(micros, PATIENCE_MICROS / 4) - usualMicros) / SAMPLES_REMEMBERED;
    }

    /** Something was awaited for this long, and turned out to be in time. */
    public void onTimely(long tookMicros) {
        if (tookMicros < patienceMicros / 4) {
            patienceMicros = Math.max(PATIENCE_MICROS, patienceMicros / 2);
        }
    }

    /** A slice of this size was acknowledged after so long. If it was a large one and quick, the line is not slow. */
    public void onCarried(int bytes, long tookMicros) {
        carriedBytes = recentlyCarriedBytes() + bytes;
        carriedAtMicros = scheduler.now();
        if (bytes * MAX_MICROS_PER_BYTE > TIMEOUT_MICROS && tookMicros < PATIENCE_MICROS) {
            microsPerByte = 0;
        }
    }

    /** About what the line has shown that it can carry while a member is silent and then leaves a ping unanswered. */
    double recentlyCarriedBytes() {
        return carriedBytes * 2 * QUIET_MICROS / (2 * QUIET_MICROS + scheduler.now() - carriedAtMicros);
    }

    /** How much longer the member in use may be silent with so much in flight. It is nothing until a request has been cut short. */
    long sendingMicros(long bytes) {
        return bytes * microsPerByte;
    }

    /**
     * The member in use is left for its silence. If the client's own line is slow, the next would be left in the middle of the same
     * request, so it gets longer. That delays no hedge, and a member that is truly silent is left as soon as another acknowledges.
     */
    void allowSlowerSending(long bytes) {
        if (bytes * MAX_MICROS_PER_BYTE > TIMEOUT_MICROS) {
            microsPerByte = Math.min(Math.max(FIRST_MICROS_PER_BYTE, 2 * microsPerByte), MAX_MICROS_PER_BYTE);
        }
    }

    /** Waits at least this long from now on. Call it only when a second member did no better. */
    public void backOffTo(long micros) {
        if (micros > rememberedMicros()) {
            patienceMicros = Math.min(micros, MAX_PATIENCE_MICROS);
            raisedAtMicros = scheduler.now();
        }
    }

    /** The wait was the fault of a member that has now been left. */
    public void reset() {
        patienceMicros = PATIENCE_MICROS;
    }

    /** The silence after which to ping: twice the usual delay. */
    public long quietMicros() {
        return Math.max(2 * usualMicros, pongMicros());
    }

    /** How long a ping may go unanswered before the member counts as silent. */
    public long pongMicros() {
        return rememberedMicros() * QUIET_MICROS / PATIENCE_MICROS + ownDelayMicros();
    }

    /** How long a member that is not silent gets. */
    public long patienceMicros() {
        return rememberedMicros() + ownDelayMicros();
    }

    /** How long a member gets while a message of it is arriving. It is nothing until one has been cut short. */
    public long longMessageMicros() {
        return scheduler.now() - lengthenedAtMicros > LONG_MESSAGE_FACTOR * longMessageMicros ? 0 : longMessageMicros;
    }

    /** How long the next part of a message may take, by the gaps that the line has shown since one was cut short. */
    public long partMicros() {
        return Math.min(2 * longestGapMicros, longMessageMicros());
    }

    public void onGapBeforeAPart(long micros) {
        longestGapMicros = Math.max(longestGapMicros, Math.min(micros, TIMEOUT_MICROS));
    }

    public void allowLongerMessages() {
        if (longMessageMicros() == 0) {
            longestGapMicros = 0;
        }
        longMessageMicros =
                Math.min(Math.max(SLOW_RETRY_MICROS, LONG_MESSAGE_FACTOR * longMessageMicros()), LONG_MESSAGE_MICROS);
        lengthenedAtMicros = scheduler.now();
    }

    public void forgetLongMessages() {
        longMessageMicros = 0;
    }

    boolean isCalm() {
        return rememberedMicros() == PATIENCE_MICROS;
    }

    private long rememberedMicros() {
        if (scheduler.now() - raisedAtMicros > MEMORY_MICROS) {
            reset();
        }
        return patienceMicros;
    }

    /**
     * To a client that is short of CPU every member seems slow, and handshakes would take the little that it has. It is
     * bounded, because one long pause of the process says nothing about the time after it.
     */
    long ownDelayMicros() {
        return Math.min(TIMES_OWN_LATENESS * scheduler.lateMicros(), MAX_PATIENCE_MICROS);
    }
}
