package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

/**
 * Three node keys have been retired, and leak. A node that was down during the last change finds rot before it hears an honest peer.
 * For all that it knows, three of the five bad keys are in use, and inside the damaged block it has no hash to compare with (P2, P7).
 */
class ForgedRepairTest extends SevenMemberStory {
    private static final List<Integer> LIARS = List.of(NORTH_PORT, INSURER);
    private static final List<Integer> ROTATED = List.of(SOUTH_PORT, SHIPPING_LINE, WEST_BANK);

    private final SimulatedMachine victim = member(EAST_BANK);
    private final List<String> texts = new ArrayList<>();

    @Test
    void aNodeThatHasMissedAChangeOfKeysStoresNoForgedRepairAndIsMendedByTheOthers() {
        while (texts.size() < 20) {
            texts.add("release " + texts.size());
            publishAndWait(texts.getLast());
        }
        missTheLastOfThreeChanges();
        Runnable heal = exchange.network().isolate(List.of(victim));
        var queries = messagesFrom(EAST_BANK, HistoryQuery.class);
        victim.start();
        victim.rotBatch(RELEASES, 1);
        exchange.runUntil(() -> queries.stream()
                        .filter(query -> query.purpose() == HistoryQuery.Purpose.REPAIR)
                        .count()
                >= 6);

        LIARS.forEach(liar -> victim.receiveUnderKnownKeyOf(member(liar), _ -> forgedRepair()));
        exchange.runFor(SECOND);

        assertThat(victim.epochKnown()).isEqualTo(2);
        assertThat(exchange.count(Milestone.MESSAGE_REJECTED))
                .as("the forgery passes inspection")
                .isZero();
        assertThat(exchange.count(Milestone.DAMAGED_HISTORY_REPAIRED)).isZero();
        heal.run();
        exchange.runUntilMended(victim);
        SubscriberApp reader = exchange.readerOfOnly(EAST_BANK, releases);
        exchange.runUntil(() -> reader.texts().equals(texts));
    }

    private void missTheLastOfThreeChanges() {
        var changes = new RandomRosterChanges(exchange, true);
        for (int seat : ROTATED.subList(0, 2)) {
            changes.change(seat, false, _ -> {});
            exchange.runUntil(changes::isDoneEverywhere);
        }
        exchange.runUntilCaughtUp(exchange.machines());
        victim.cutPower();
        changes.change(ROTATED.getLast(), false, _ -> {});
        exchange.runUntil(() -> exchange.machines().stream().allMatch(other -> other == victim || other.hasRekeyed(3)));
        LIARS.forEach(this::liar);
    }

    /** Another first batch, of epoch 0, certified by the liars' keys and the three retired ones. */
    private HistoryReply forgedRepair() {
        Roster founding = exchange.context().founders().roster();
        Map<Integer, SigningKey> badKeys = new TreeMap<>();
        for (List<Integer> seats : List.of(LIARS, ROTATED)) {
            seats.forEach(seat -> badKeys.put(
                    seat, exchange.context().founders().nodeKeys(seat).signing()));
        }
        Batch model = exchange.context().messageRecord().log(RELEASES).getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(founding.exchange(), RELEASES),
                0,
                0,
                model.header().timeMillis() + 1,
                model.header().governanceHeight(),
                model.slices());
        var bundle = new Bundle(List.of(Leaf.of(0, batch)));
        List<Statement> attest = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = badKeys.entrySet().stream()
                .map(bad -> Envelope.sign(founding, 0, bad.getKey(), bad.getValue(), attest))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        var certificate = new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes);
        return new HistoryReply(
                HistoryQuery.Purpose.REPAIR, 0, List.of(new CertifiedRange(List.of(batch), certificate)));
    }
}
