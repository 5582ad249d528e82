package org.tallystick.node.peers;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Lane;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** The network threads that face peers, and which traffic runs on which. Votes share a thread with nothing else. */
public final class PeerLoops implements AutoCloseable {
    private final List<Transport> all = new ArrayList<>();
    /** A node sends its votes just when its peers' arrive, so on one thread they share a wake-up. */
    private final Transport votes = start("votes", 1);

    private final Transport dataOut = start("data-out", 1);
    private final Transport views = start("views", 1);
    private final Transport historyOut = start("history-out", 1);
    private final Transport historyIn;
    private final Transport dataIn;
    private final int self;

    public PeerLoops(int self, int dataThreads) {
        this.self = self;
        // A wave's proposals come together, so on few threads they cost few wake-ups.
        dataIn = start("data-in", dataThreads);
        // A node that is catching up gets as history all that it would otherwise get as proposals.
        historyIn = start("history-in", dataThreads);
    }

    /** Anyone can make a node shake hands, so that happens where a delay does least harm. */
    Transport forHandshakes() {
        return historyOut;
    }

    Transport forSending(Lane lane) {
        return switch (lane) {
            case VOTES -> votes;
            case PROPOSALS, REQUESTS -> dataOut;
            case VIEWS -> views;
            case HISTORY -> historyOut;
        };
    }

    Loop forReceiving(int sender, Lane lane) {
        List<Loop> loops = switch (lane) {
            case VOTES -> votes.loops();
            case PROPOSALS, REQUESTS -> dataIn.loops();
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
