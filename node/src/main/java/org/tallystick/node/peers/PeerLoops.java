package org.tallystick.node.peers;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Lane;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** The network threads that face peers, and which traffic runs on which. Votes share a thread with nothing else. */
public final class PeerLoops implements AutoCloseable {
    private final List<Transport> all = new ArrayList<>();
    private final Transport votesIn = start("votes-in", 1);
    private final Transport votesOut = start("votes-out", 1);
    private final Transport dataOut = start("data-out", 1);
    private final Transport views = start("views", 1);
    private final Transport historyOut = start("history-out", 1);
    private final Transport historyIn;
    private final Transport proposalsIn;
    private final Transport requestsIn;
    private final int self;

    public PeerLoops(int self, int proposalThreads, int requestThreads) {
        this.self = self;
        proposalsIn = start("proposals-in", proposalThreads);
        // A node that is catching up gets as history all that it would otherwise get as proposals.
        historyIn = start("history-in", proposalThreads);
        requestsIn = start("requests-in", requestThreads);
    }

    /** Anyone can make a node shake hands, so that happens where a delay does least harm. */
    Transport forHandshakes() {
        return historyOut;
    }

    Transport forSending(Lane lane) {
        return switch (lane) {
            case VOTES -> votesOut;
            case PROPOSALS, REQUESTS -> dataOut;
            case VIEWS -> views;
            case HISTORY -> historyOut;
        };
    }

    Loop forReceiving(int sender, Lane lane) {
        List<Loop> loops = switch (lane) {
            case VOTES -> votesIn.loops();
            case PROPOSALS -> proposalsIn.loops();
            case REQUESTS -> requestsIn.loops();
            case VIEWS -> views.loops();
            case HISTORY -> historyIn.loops();
        };
        return loops.get((sender < self ? sender : sender - 1) % loops.size());
    }

    @Override
    public void close() {
        all.forEach(Transport::close);
    }

    private Transport start(String name, int threads) {
        var transport = Transport.prompt(name, threads);
        all.add(transport);
        return transport;
    }
}
