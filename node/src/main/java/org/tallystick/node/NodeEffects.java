package org.tallystick.node;

import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.Effects;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.peers.PeerSender;
import org.tallystick.node.work.DiskThread;
import org.tallystick.node.work.PeerReads;
import org.tallystick.node.work.Readers;
import org.tallystick.serving.Serving;

/** Sends each of the replica's effects to the part that carries it out. */
record NodeEffects(PeerSender peers, DiskThread disk, PeerReads peerReads, Readers clientReaders, Serving serving)
        implements Effects {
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
    public void flush(Flush flush) {
        disk.flush(flush);
    }

    @Override
    public void serveHistory(int member, HistoryQuery query) {
        peerReads.answer(member, query);
    }

    @Override
    public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        serving.certified(batches, range);
        clientReaders.onCertified(batches);
    }

    @Override
    public void passed(SliceHeader slice) {
        serving.passed(slice);
    }

    @Override
    public void refused(SliceHeader slice, Refusal reason) {
        serving.refused(slice, reason);
    }

    @Override
    public void governanceCommitted(long height) {
        serving.governanceCommitted(height);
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
    public void note(String event) {
        LOG.info(event);
    }
}
