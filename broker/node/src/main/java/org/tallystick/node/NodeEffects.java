package org.tallystick.node;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.evidence.EvidenceStore;
import org.tallystick.node.peers.OutboundPeers;
import org.tallystick.node.peers.ParentLinks;
import org.tallystick.node.peers.PeerSender;
import org.tallystick.node.work.DiskThread;
import org.tallystick.node.work.PeerReadPool;
import org.tallystick.serving.Serving;
import org.tallystick.serving.ServingEffects;
import org.tallystick.transport.LocalIdentity;

/** Sends each of the replica's effects to the part that carries it out. */
record NodeEffects(
        LocalIdentity self,
        OutboundPeers links,
        PeerSender peers,
        ParentLinks parents,
        DiskThread disk,
        PeerReadPool peerReads,
        EvidenceStore locker,
        Serving serving)
        implements ServingEffects {
    private static final Logger LOG = LoggerFactory.getLogger(NodeEffects.class);

    @Override
    public void send(int member, PeerMessage message) {
        peers.send(member, message);
    }

    @Override
    public void broadcast(PeerMessage message) {
        peers.broadcast(message);
    }

    @Override
    public void absent(long members) {
        links.setAbsent(members);
    }

    @Override
    public void askParent(int member, long afterHeight) {
        parents.ask(member, afterHeight);
    }

    @Override
    public void flush(Flush flush) {
        disk.flush(flush);
    }

    @Override
    public void serveHistory(int member, HistoryQuery query) {
        peerReads.answer(member, query);
    }

    @Override
    public void standingChanged(Standing standing) {
        switch (standing) {
            case CURRENT -> LOG.info("This node is current: it has caught up with a quorum.");
            case CATCHING_UP -> LOG.info("This node is catching up, and answers no client until it has.");
            case CUT_OFF ->
                LOG.warn(
                        "This node cannot reach a quorum. It refuses publishes, and serves what it holds as possibly stale.");
        }
        serving.standingChanged(standing);
    }

    @Override
    public void rosterGrew(Roster roster) {
        self.learn(roster);
    }

    @Override
    public void rosterChanged(Roster roster) {
        self.learn(roster);
    }

    @Override
    public void evidenceFound(ProvenOffence found) {
        locker.keep(found);
    }

    @Override
    public void note(String event) {
        LOG.info(event);
    }
}
