package org.tallystick.node.peers;

import java.util.List;
import org.tallystick.consensus.message.Lane;
import org.tallystick.node.work.Urgency;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** The network threads that face peers, and which traffic runs on which. Votes share a thread with nothing else. */
public final class PeerLoops implements AutoCloseable {
    /** A node sends its votes just when its peers' arrive, so on one thread they share a wake-up. */
    private final Transport votes;

    private final Transport dataOut;
    private final Transport views;
    private final Transport historyOut;
    /** A wave's proposals come together, so on few threads they cost few wake-ups. */
    private final Transport dataIn;
    /** A node that is catching up gets as history all that it would otherwise get as proposals. */
    private final Transport historyIn;

    private final int self;
    private final int place;

    /** @param laneThreads how many there are of each kind of which a group uses one */
    public PeerLoops(int self, int dataThreads, int laneThreads) {
        this.self = self;
        place = 0;
        votes = Urgency.VOTES.giveTo(Transport.prompt("votes", laneThreads));
        dataOut = Urgency.VOTES.giveTo(Transport.prompt("data-out", laneThreads));
        views = Transport.prompt("views", laneThreads);
        historyOut = Transport.prompt("history-out", laneThreads);
        dataIn = Urgency.PROPOSALS.giveTo(Transport.prompt("data-in", dataThreads));
        historyIn = Transport.prompt("history-in", dataThreads);
    }

    public PeerLoops(int self, int dataThreads) {
        this(self, dataThreads, 1);
    }

    private PeerLoops(PeerLoops owner, int self, int place) {
        this.self = self;
        this.place = place;
        votes = owner.votes.shareOne(place);
        dataOut = owner.dataOut.shareOne(place);
        views = owner.views.shareOne(place);
        historyOut = owner.historyOut.shareOne(place);
        dataIn = owner.dataIn.share();
        historyIn = owner.historyIn.share();
    }

    /** One group's share of these threads. Closing it leaves the others' connections alone. */
    public PeerLoops share(int member, int placeInNode) {
        return new PeerLoops(this, member, placeInNode);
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
        return loops.get((place + (sender < self ? sender : sender - 1)) % loops.size());
    }

    @Override
    public void close() {
        List.of(votes, dataOut, views, historyOut, dataIn, historyIn).forEach(Transport::close);
    }
}
