package org.tallystick.faults.node;

import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.machine.DelayLine;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One client's connection, with the lies and the distance. A client sits at the site of the member that issued its credential. */
final class FaultyClientLink {
    /** TCP, TLS and the greeting each take a round trip, which the real ones on this machine did not. */
    private static final int SETUP_TRIPS = 6;

    private final Consumer<ToClient> network;
    private final FaultSwitches switches;
    private final Behaviour lies;
    private final long oneWayNanos;
    private final DelayLine inbound;
    private final DelayLine outbound;
    private volatile boolean hasWithheld;

    FaultyClientLink(
            Consumer<ToClient> network,
            Liar liar,
            FaultSwitches switches,
            ScheduledExecutorService timer,
            long oneWayNanos) {
        this.network = network;
        this.switches = switches;
        this.lies = liar.towards(this::send);
        this.oneWayNanos = oneWayNanos;
        this.inbound = new DelayLine(timer, SETUP_TRIPS * oneWayNanos);
        this.outbound = new DelayLine(timer, (SETUP_TRIPS - 1) * oneWayNanos);
    }

    /** Status is asked by whoever runs the test, who is at every site. */
    void request(ToNode request, Consumer<ToNode> node) {
        // The node closes a connection on which this is thrown.
        MalformedException.require(!needsFreshStart(), "this member has stopped lying, and starts afresh");
        if (request instanceof ToNode.StatusQuery) {
            node.accept(request);
            return;
        }
        for (ToNode shown : lies.heed(request)) {
            if (oneWayNanos == 0) {
                node.accept(shown);
            } else {
                inbound.run(oneWayNanos, () -> node.accept(shown));
            }
        }
    }

    /**
     * True once the lies are over, if they left a hole in what this connection was sent. The honest node inside knows nothing of
     * the hole, so the connection must be closed for the member to be honest again.
     */
    private boolean needsFreshStart() {
        return hasWithheld && !switches.isOn(Fault.TAMPER) && !switches.isOn(Fault.STALE);
    }

    void answer(ToClient answer) {
        List<ToClient> told = lies.tell(answer);
        if (answer instanceof ToClient.Deliver && !told.contains(answer)) {
            hasWithheld = true;
        }
        told.forEach(answer instanceof ToClient.Status ? network : this::send);
    }

    private void send(ToClient answer) {
        if (oneWayNanos == 0) {
            network.accept(answer);
        } else {
            outbound.run(oneWayNanos, () -> network.accept(answer));
        }
    }
}
