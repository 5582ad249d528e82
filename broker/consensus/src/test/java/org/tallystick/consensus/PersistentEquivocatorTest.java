package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/** A leader that deceives the same two replicas every time. They are too few to shun it, and nothing is late for the rest. */
class PersistentEquivocatorTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LIAR = 1;
    private static final int PARTITION = LIAR;
    private static final int IDLE_PARTITION = LIAR + MEMBERS;
    private static final List<Integer> DECEIVED = List.of(3, 4);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host liar = group.hosts.get(LIAR);
    private final MemoryGroup.Host home = group.hosts.getFirst();

    @BeforeEach
    void equivocate() {
        group.createPartitions(2 * MEMBERS);
        liar.reaches = (to, message) -> {
            if (message instanceof Proposal truth && DECEIVED.contains(to)) {
                Proposal rival = rivalOf(truth.entries().getFirst());
                liar.deliver(to, rival);
                liar.lie(new Statement.Vote(Phase.PREPARE, rival.bundle().id(), LeafSet.ALL));
                return false;
            }
            return true;
        };
        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);
        group.runUntil(() -> home.height(PARTITION) == 1);
    }

    @Test
    void theDeceivedDoNotWaitForARoundThatNoQuorumHasJoined() {
        long took = group.runUntil(() ->
                DECEIVED.stream().allMatch(member -> group.hosts.get(member).height(PARTITION) == 1));

        assertThat(took).isLessThan(350 * MILLISECOND);
    }

    @Test
    void theirEvidenceMakesAllShunIt() {
        group.runFor(1_000 * MILLISECOND);

        assertThat(home.cases).isNotEmpty();
        assertThat(home.replica.gauges().conduct(LIAR).isShunned()).isTrue();
    }

    @Test
    void itIsThenSentNoSliceToEquivocateOn() {
        group.runFor(1_000 * MILLISECOND);

        assertThatItIsSentNoSlice();
    }

    @Test
    void norIsItWhileItStillLeads() {
        group.runUntil(() -> home.replica.gauges().conduct(LIAR).isShunned());
        assertThat(home.replica.viewOf(IDLE_PARTITION)).isZero();

        assertThatItIsSentNoSlice();
    }

    private void assertThatItIsSentNoSlice() {
        var relayedTo = new ArrayList<Integer>();
        home.reaches = (to, message) -> !(message instanceof Relay) || relayedTo.add(to);

        group.submit(0, 0, 0, List.of(IDLE_PARTITION), new byte[1]);

        assertThat(group.runUntil(() -> home.height(IDLE_PARTITION) == 1)).isLessThan(100 * MILLISECOND);
        assertThat(relayedTo).isNotEmpty().doesNotContain(LIAR);
    }

    private Proposal rivalOf(Proposal.Entry truth) {
        Batch batch = truth.batch();
        ChainHead genesis = ChainHead.genesis(group.roster.exchange(), batch.partition());
        Batch rival = Batch.after(
                genesis, 0, 0, batch.header().timeMillis() + 1, batch.header().governanceHeight(), batch.slices());
        return new Proposal(List.of(new Proposal.Entry(truth.view(), rival, truth.authenticators())));
    }
}
