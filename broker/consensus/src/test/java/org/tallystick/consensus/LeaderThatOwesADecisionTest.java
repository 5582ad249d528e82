package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A topic's leader alone sees a decision committed, and attests it. The network then keeps that batch from its certificate. */
class LeaderThatOwesADecisionTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final int leader;
    private boolean isAccused;

    LeaderThatOwesADecisionTest() {
        exchange.govern(new CreateTopic("topic", 1));
        exchange.runFor(SECOND);
        leader = LeaderSchedule.leader(PARTITION, node(0).replica.viewOf(PARTITION), MEMBERS);
        exchange.network = (_, to, sent) -> to == leader || !commits(sent);
        byte[] decision = new CreateTopic("other", 1).encode();
        node(0).submit(exchange.slice(0, LOG, exchange.app(0, "clerk"), 0, 0, decision));
        exchange.runUntil(
                () -> node(leader).replica.heightOwed(LOG) > node(leader).height(LOG));
        exchange.runFor(SECOND / 20);
        exchange.network = (_, _, sent) -> {
            isAccused |=
                    sent instanceof Heartbeat heartbeat && (heartbeat.opinion().accused() & (1L << leader)) != 0;
            return !proposesDecisions(sent);
        };
    }

    @Test
    void itIsNotAccusedBeforeTheCertificateIsOverdue() {
        assertThat(isAccusedOnceASliceComes()).isFalse();
    }

    /** From then on it takes no slices, and says so. */
    @Test
    void norAfterwards() {
        exchange.runFor(11 * SECOND);

        assertThat(isAccusedOnceASliceComes()).isFalse();
    }

    private boolean isAccusedOnceASliceComes() {
        Submission message = exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
        isAccused = false;
        node(0).submit(message);
        exchange.runFor(SECOND / 2);
        return isAccused;
    }

    private static boolean commits(PeerMessage sent) {
        return sent instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(said -> said instanceof Statement.Vote vote && vote.phase() == Phase.COMMIT);
    }

    private static boolean proposesDecisions(PeerMessage sent) {
        return sent instanceof Proposal proposal
                && proposal.entries().stream().anyMatch(entry -> entry.batch().partition() == LOG);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
