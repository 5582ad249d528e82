package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.GROUP;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.LYING_LEADER;
import static org.tallystick.consensus.LeakedKeys.PARTITION;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Roster;

/** A key has just been retired. All have voted COMMIT for the rekey checkpoint, and nobody has its certificate. */
class BaseBelowItsLockTest {
    private final LeakedKeys rig = new LeakedKeys();
    private final Roster founding = rig.exchange.roster;
    private final SigningKey retired = rig.exchange.signingKeyOf(GROUP, 0);
    private final List<Batch> proposed = new ArrayList<>();

    BaseBelowItsLockTest() {
        rig.publish(0);
        rig.exchange.network = (from, _, sent) -> {
            if (sent instanceof Proposal proposal) {
                proposal.entries().stream()
                        .map(Proposal.Entry::batch)
                        .filter(batch -> batch.partition() == PARTITION)
                        .forEach(proposed::add);
            }
            return proposed.isEmpty()
                    || !(sent instanceof Envelope envelope
                            && envelope.statements().stream()
                                    .anyMatch(said ->
                                            said instanceof Statement.Vote vote && vote.phase() == Phase.ATTEST));
        };
        rig.exchange.rotate(GROUP, 0);
        rig.exchange.runUntil(() -> rig.node(HOME).replica.heightOwed(PARTITION) == 2);
    }

    /** A seat that begins to lie once the change is complete could otherwise finish a commit that this view has passed over (P2). */
    @Test
    void theRetiredKeyStartsNoViewBelowTheLock() {
        assertThat(viewAfterAStartFrom(rig.log().getFirst().last())).isZero();
    }

    @Test
    void butItStillStartsOneFromTheLock() {
        assertThat(viewAfterAStartFrom(proposed.getFirst())).isEqualTo(MEMBERS);
    }

    private long viewAfterAStartFrom(Batch base) {
        var said = new Statement.ViewChange(MEMBERS, Leaf.of(0, base), List.of());
        List<Signed<Statement.ViewChange>> quorum = Stream.of(0, 1, 2, 3, 5)
                .map(member -> Envelope.sign(
                        member == 0 ? founding : rig.exchange.roster,
                        GROUP,
                        member,
                        member == 0 ? retired : rig.exchange.signingKeyOf(GROUP, member),
                        List.of(said)))
                .map(envelope -> new Signed<>(said, envelope.proofOf(0)))
                .toList();
        rig.node(LYING_LEADER).deliver(HOME, new NewViews(List.of(new NewView(MEMBERS, said.lock(), null, quorum))));
        rig.exchange.runFor(SECOND / 100);
        return rig.node(HOME).replica.viewOf(PARTITION);
    }
}
