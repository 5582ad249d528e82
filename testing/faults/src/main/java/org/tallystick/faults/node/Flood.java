package org.tallystick.faults.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.lies.SpamLies;

/**
 * Spams the peers whenever the switch is on: well-signed messages all the time, and badly signed ones in waves.
 *
 * <p>A node reads a lane very slowly once it has found a bad signature there. Left alone, the wave would take minutes to
 * drain, with the spammer's heartbeats and its well-signed flood stuck behind it. So after each wave it hangs up. Under {@link Fault#FORGE} it gives up
 * its own traffic instead, and sends bad signatures without a pause.
 */
record Flood(FaultSwitches switches, SpamLies spam, FaultyPeerLinks links, Runnable hangUp) implements Runnable {
    private static final Duration WAVE = Duration.ofMillis(300);
    private static final Duration LULL = Duration.ofMillis(1_700);
    private static final Duration BETWEEN_VOLLEYS = Duration.ofMillis(5);
    private static final Duration BETWEEN_FORGERIES = Duration.ofMillis(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
    private static final int BAD_MESSAGES_PER_LANE_AND_VOLLEY = 4;

    @Override
    public void run() {
        while (true) {
            if (switches.isOn(Fault.SPAM)) {
                flood(LULL, 0);
                if (flood(WAVE, BAD_MESSAGES_PER_LANE_AND_VOLLEY)) {
                    links.afterAllSent(hangUp);
                }
            } else if (switches.isOn(Fault.FORGE)) {
                forge();
                links.afterAllSent(hangUp);
            } else {
                LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            }
        }
    }

    private void forge() {
        while (switches.isOn(Fault.FORGE)) {
            var volley = new ArrayList<>(spam.forgedSlices());
            volley.addAll(spam.badlySigned());
            volley.forEach(message -> switches.fire(Fault.FORGE, links.inject(message)));
            LockSupport.parkNanos(BETWEEN_FORGERIES.toNanos());
        }
    }

    /** Returns false if the fault had ended before it could send anything. */
    private boolean flood(Duration length, int badPerLane) {
        long end = System.nanoTime() + length.toNanos();
        boolean hasSent = false;
        while (System.nanoTime() - end < 0 && switches.isOn(Fault.SPAM)) {
            var volley = new ArrayList<>(spam.wellSigned());
            for (int i = 0; i < badPerLane; i++) {
                volley.addAll(spam.badlySigned());
            }
            volley.forEach(message -> switches.fire(Fault.SPAM, links.inject(message)));
            hasSent = true;
            LockSupport.parkNanos(BETWEEN_VOLLEYS.toNanos());
        }
        return hasSent;
    }
}
