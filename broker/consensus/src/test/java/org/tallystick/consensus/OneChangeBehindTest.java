package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/**
 * Three node keys of group 0 have been retired, and leak. A node is rebuilt from a roster file that lacks only the last change. With the
 * liars', three of the five bad keys are in use for all that it knows, so their certificate seems to stand alone (P2, P7).
 */
class OneChangeBehindTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final List<Integer> LIARS = List.of(1, 6);
    private static final int LAST_ROTATED = 5;
    private static final int REBUILT = 4;

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Map<Integer, SigningKey> badKeys = new TreeMap<>();

    OneChangeBehindTest() {
        for (int member : List.of(2, 3, LAST_ROTATED)) {
            badKeys.put(member, exchange.rotate(0, member));
            exchange.runFor(3 * SECOND);
        }
        LIARS.forEach(liar -> badKeys.put(liar, exchange.signingKeyOf(0, liar)));
    }

    /** The forgery may also wait in the liar's lane until the node has heard the others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTakesNoForgedLogFromTheLiarThatReachesItFirst(boolean waits) throws InvalidProofException {
        Node rebuilt = rebuildUnheard(0);
        InspectedMessage forged = rebuilt.inspector.inspect(LIARS.getFirst(), forgedLog());
        if (waits) {
            exchange.network = (_, _, message) -> !(message instanceof HistoryReply);
            exchange.runFor(SECOND);
        }

        rebuilt.replica.onPeerMessage(forged);

        assertThatItGetsTheTrueLog(rebuilt);
    }

    @Test
    void norMayItRepairItsDiskWithThatBeforeOrAfterItHearsTheOthers() throws InvalidProofException {
        Node rebuilt = rebuildUnheard(0);
        HistoryReply reply = forgedLog();
        InspectedMessage forged = rebuilt.inspector.inspect(LIARS.getFirst(), reply);
        assertThat(rebuilt.replica.honours(reply, forged)).isFalse();

        assertThatItGetsTheTrueLog(rebuilt);

        assertThat(rebuilt.replica.honours(reply, forged)).isFalse();
    }

    @Test
    void norDoesANodeOfAFollowingGroupFromItsParent() {
        Node rebuilt = rebuildUnheard(1);

        HistoryReply forged = forgedLog();
        LIARS.forEach(liar -> rebuilt.hearFromParent(liar, forged));
        rebuilt.hearFromParent(LAST_ROTATED, forged);

        assertThatItGetsTheTrueLog(rebuilt);
    }

    /** It must learn of revocations, since it serves readers. */
    @Test
    void thatNodeFollowsAQuorumOfItsParentThoughItHearsNoPeer() {
        Node rebuilt = rebuildUnheard(1);

        exchange.hearsParent = _ -> true;

        exchange.runUntil(() -> rebuilt.height(LOG) == exchange.node(0, 0).height(LOG));
    }

    private Node rebuildUnheard(int group) {
        exchange.network = (from, to, _) -> from.seat.groupId() != group || to != REBUILT;
        exchange.hearsParent = node -> node.member != REBUILT;
        exchange.startInEpoch(2, group, REBUILT, List.of());
        exchange.runFor(SECOND / 100);
        return exchange.node(group, REBUILT);
    }

    private void assertThatItGetsTheTrueLog(Node rebuilt) {
        exchange.runFor(SECOND / 100);
        exchange.network = (_, _, _) -> true;
        exchange.hearsParent = _ -> true;
        exchange.runUntil(() -> rebuilt.height(LOG) > 0);

        assertThat(rebuilt.log(LOG).getFirst().first().hash())
                .isEqualTo(exchange.node(0, 0).log(LOG).getFirst().first().hash());
        exchange.runUntil(rebuilt::votesEverywhere);
    }

    private HistoryReply forgedLog() {
        Slice slice = exchange.slice(
                        0, LOG, exchange.app(LIARS.getFirst(), "forger"), 0, 0, new CreateTopic("forged", 1).encode())
                .slice();
        Batch batch = Batch.after(
                ChainHead.genesis(exchange.roster.exchange(), LOG), 0, 0, exchange.wallMillis(), 0, List.of(slice));
        var bundle = new Bundle(List.of(Leaf.of(0, batch)));
        List<Statement> attest = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = badKeys.entrySet().stream()
                .map(bad -> Envelope.sign(exchange.roster.asOf(0), 0, bad.getKey(), bad.getValue(), attest))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        var certificate = new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes);
        return new HistoryReply(
                HistoryQuery.Purpose.CATCH_UP, 0, List.of(new CertifiedRange(List.of(batch), certificate)));
    }
}
