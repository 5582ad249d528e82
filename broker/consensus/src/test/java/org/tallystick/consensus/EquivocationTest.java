package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.roster.LeaderSchedule;

class EquivocationTest {
    private static final int PARTITION = 1;
    private static final int LEADER = 1;
    private static final int IN_THE_DARK = 3;
    private static final long SLOW_SYNC_MICROS = 100_000;

    private final MemoryGroup group = new MemoryGroup(4);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private long accused;

    @Test
    void aLeaderThatShowsOneReplicaAnotherBatchIsAccusedThoughNothingIsLate() {
        proposeToTheLast(truth -> {
            Batch batch = truth.batch();
            ChainHead genesis = ChainHead.genesis(group.roster.exchange(), PARTITION);
            Batch rival = Batch.after(genesis, 0, 0, batch.header().timeMillis() + 1, 1, batch.slices());
            return List.of(new Proposal.Entry(truth.view(), rival, truth.authenticators()));
        });

        assertThat(accused).isEqualTo(1 << LEADER);
    }

    @Test
    void aLostProposalIsNoCharge() {
        proposeToTheLast(_ -> List.of());

        assertThat(accused).isZero();
    }

    /** After a power cut it would take the partition for new again, and propose another first batch. */
    @Test
    void aLeaderProposesNothingUntilThePartitionsCreationIsOnItsDisk() {
        leader.syncMicros = SLOW_SYNC_MICROS;
        group.createPartitions(1);
        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);

        assertThat(group.runUntil(() -> leader.height(PARTITION) == 1)).isGreaterThan(SLOW_SYNC_MICROS / 2);
        assertThat(leader.replica.status().leaderChanges()).isZero();
    }

    /** The others' reports are enough to start a view, but after a power cut it would start that view again. */
    @Test
    void aLeaderProposesNothingUntilItsViewIsOnItsDisk() {
        var seven = new MemoryGroup(7);
        seven.createPartitions(1);
        seven.runFor(500_000);
        seven.hosts.get(LEADER).isUp = false;
        MemoryGroup.Host next = seven.hosts.get(LeaderSchedule.leader(PARTITION, 1, 7));
        next.syncMicros = SLOW_SYNC_MICROS;
        var said = new ArrayList<Class<?>>();
        next.sends = message -> {
            said.add(message.getClass());
            if (message instanceof Envelope envelope) {
                envelope.statements().forEach(statement -> said.add(statement.getClass()));
            }
            return true;
        };

        seven.submit(0, 0, 0, List.of(PARTITION), new byte[1]);
        seven.runUntil(() -> next.height(PARTITION) == 1);

        assertThat(said.subList(0, said.indexOf(Proposal.class))).contains(Statement.LockHeight.class);
    }

    private void proposeToTheLast(Function<Proposal.Entry, List<Proposal.Entry>> instead) {
        group.createPartitions(1);
        group.hosts.get(IN_THE_DARK).sends = message -> {
            accused |=
                    message instanceof Heartbeat heartbeat ? heartbeat.opinion().accused() : 0;
            return true;
        };
        int[] copies = {0};
        leader.sends = message -> {
            // A broadcast goes to the peers in order.
            if (message instanceof Proposal proposal && ++copies[0] == 3) {
                instead.apply(proposal.entries().getFirst())
                        .forEach(entry -> leader.deliver(IN_THE_DARK, new Proposal(List.of(entry))));
                return false;
            }
            return true;
        };

        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);
        group.runUntil(() -> group.hosts.get(IN_THE_DARK).height(PARTITION) == 1);
        group.runFor(500_000);
    }
}
