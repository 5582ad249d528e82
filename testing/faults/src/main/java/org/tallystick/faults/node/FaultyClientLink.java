package org.tallystick.faults.node;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.tallystick.faults.lies.ConnectionLies;
import org.tallystick.faults.lies.LyingMember;
import org.tallystick.faults.lies.StatusLies;
import org.tallystick.faults.machine.DelayLine;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One client's connection, with the lies and the distance. A client sits at the site of the member that issued its credential. */
final class FaultyClientLink {
    /** TCP, TLS and the greeting each take a round trip, which the real ones on this machine did not. */
    private static final int SETUP_TRIPS = 6;

    private final Consumer<ToClient> network;
    private final LyingMember lyingMember;
    private final ConnectionLies lies;
    private final long oneWayNanos;
    private final DelayLine inbound;
    private final DelayLine outbound;

    FaultyClientLink(
            Consumer<ToClient> network, LyingMember lyingMember, ScheduledExecutorService timer, long oneWayNanos) {
        this.network = network;
        this.lyingMember = lyingMember;
        this.lies = new ConnectionLies(lyingMember, this::send);
        this.oneWayNanos = oneWayNanos;
        this.inbound = new DelayLine(timer, SETUP_TRIPS * oneWayNanos);
        this.outbound = new DelayLine(timer, (SETUP_TRIPS - 1) * oneWayNanos);
    }

    /** Status is asked by whoever runs the test, who is at every site. */
    void request(ToNode request, Consumer<ToNode> node) {
        // The node closes a connection on which this is thrown.
        MalformedException.require(!lies.needsFreshStart(), "this member has stopped lying, and starts afresh");
        if (request instanceof ToNode.StatusQuery) {
            node.accept(request);
            return;
        }
        ToNode shown = lies.onRequest(request);
        if (shown == null) {
            return;
        }
        if (oneWayNanos == 0) {
            node.accept(shown);
        } else {
            inbound.run(oneWayNanos, () -> node.accept(shown));
        }
    }

    void answer(ToClient answer) {
        if (answer instanceof ToClient.Status status) {
            network.accept(new ToClient.Status(status.id(), StatusLies.told(lyingMember, status.status())));
            return;
        }
        ToClient told = lies.onAnswer(answer);
        if (told != null) {
            send(told);
        }
    }

    private void send(ToClient answer) {
        if (oneWayNanos == 0) {
            network.accept(answer);
        } else {
            outbound.run(oneWayNanos, () -> network.accept(answer));
        }
    }
}
