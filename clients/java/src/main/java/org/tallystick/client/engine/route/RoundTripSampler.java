package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MISSED_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;

import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.wire.ToNode;

/**
 * Finds out whether a slow handshake was due to distance, or to a crowd that has gone since. A client that asks no questions would
 * otherwise go by it for good. The member in use is pinged six times at most, ever more rarely, until it proves to be near.
 */
final class RoundTripSampler {
    private final Scheduler scheduler;
    private final Route route;
    private final Link link;
    private long gapMicros = RETRY_MICROS;

    private RoundTripSampler(Scheduler scheduler, Route route, Link link) {
        this.scheduler = scheduler;
        this.route = route;
        this.link = link;
    }

    static void begin(Scheduler scheduler, Route route, Link inUse) {
        new RoundTripSampler(scheduler, route, inUse).askLater();
    }

    private void askLater() {
        if (link.roundTripMicros() > MISSED_MICROS && gapMicros < MEMORY_MICROS) {
            scheduler.alarm(this::ask).setIn(scheduler.jittered(gapMicros));
            gapMicros *= 2;
        }
    }

    private void ask() {
        if (route.uses(link)) {
            link.ask(ToNode.Ping::new, pong -> {
                // A client that has sent nothing has its patience from that handshake too.
                if (link.roundTripMicros() < QUIET_MICROS && route.isOnlyKeptReady()) {
                    route.delay.reset();
                }
                askLater();
            });
        }
    }
}
