package org.tallystick.consensus.catchup;

import java.util.List;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Fetches the governance log in a group that does not order it. It asks the parent group and its own peers, so one honest path to
 * any node of the group is enough, and a bad source costs only time.
 */
public final class GovernanceFetcher {
    /** Another member's node in the parent group is asked at every so many steps, in case its own is down or stale. */
    private static final int STEPS_PER_SECOND_OPINION = 5;
    /** Catch-up numbers its queries from 1 up, and repairs count down. */
    private static final long QUERY_ID = 0;

    /**
     * A node that starts empty asks only the parent group for so many steps. Its peers may be on a branch that a recovery of group 0
     * has lost, and it could not leave that again.
     */
    private static final int STEPS_WITHOUT_PEERS = 30;

    private final Environment env;
    private final Core core;
    private final Peers peers;
    private final DiskState disk;
    private long steps;
    private boolean startedEmpty;
    private boolean hasNotedARival;

    public GovernanceFetcher(Environment env, Core core, Peers peers, DiskState disk) {
        this.env = env;
        this.core = core;
        this.peers = peers;
        this.disk = disk;
    }

    /** Once for each heartbeat. */
    public void step() {
        long height = core.partitions().governanceHeight();
        List<Peer> others = peers.others();
        startedEmpty |= height == 0;
        steps++;
        env.effects().askParent(env.self(), height);
        if (steps % STEPS_PER_SECOND_OPINION == 0) {
            env.effects().askParent(inTurn(others, steps / STEPS_PER_SECOND_OPINION).member, height);
        }
        List<Peer> ahead =
                others.stream().filter(peer -> peer.governanceHeight() > height).toList();
        if (!ahead.isEmpty() && hearsPeers()) {
            var after = new Height(Catalog.GOVERNANCE_PARTITION, height);
            env.effects()
                    .send(inTurn(ahead, steps).member, new HistoryQuery(Purpose.CATCH_UP, QUERY_ID, List.of(after)));
        }
    }

    /** A liar does not wait to be asked, so a peer's ranges count only when its peers may be asked. */
    public boolean hearsPeers() {
        boolean isEmpty = startedEmpty || core.partitions().governanceHeight() == 0;
        return !isEmpty || steps > STEPS_WITHOUT_PEERS;
    }

    /** Nodes start at different places, so that they do not all ask the same one. */
    private Peer inTurn(List<Peer> sources, long turn) {
        return sources.get((int) ((turn + env.self()) % sources.size()));
    }

    public void onReply(HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            if (range.partition() == Catalog.GOVERNANCE_PARTITION && !disk.isBehind()) {
                noteIfRival(range);
                core.onGovernanceRange(range);
            }
        }
    }

    private void noteIfRival(CertifiedRange range) {
        ChainHead head = core.partitions().catalog().head();
        if (!hasNotedARival && Chain.contradict(range.batches(), head.height(), head.hash())) {
            hasNotedARival = true;
            env.effects()
                    .note("A certified batch of the governance log contradicts this node's copy at height "
                            + head.height()
                            + ", so a recovery of group 0 has lost one of the two. If this node's is the lost one, it takes no more decisions."
                            + " Keep its data folder, and see docs/guides/recovery.md.");
        }
    }
}
