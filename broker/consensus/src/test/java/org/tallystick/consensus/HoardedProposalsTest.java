package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;

/** A liar proposes for views that it would lead, and that never come (P9). */
class HoardedProposalsTest {
    private static final int MEMBERS = 7;
    private static final int LIAR = 2;
    private static final int PARTITION = 2;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);

    @Test
    void aReplicaKeepsAtMost48MiBOfThem() {
        group.createPartitions(MEMBERS);
        MemoryGroup.Host victim = group.hosts.getFirst();
        Submission slice = group.firstSlices(LIAR, PARTITION, IntStream.of(0), new byte[Limits.MIB])
                .getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), PARTITION),
                0,
                0,
                group.wallMillis(),
                victim.height(0),
                List.of(slice.slice()));

        for (long turn = 1; turn <= 60; turn++) {
            group.hosts
                    .get(LIAR)
                    .deliver(0, new Proposal(List.of(new Proposal.Entry(turn * MEMBERS, batch, List.of()))));
        }
        group.runFor(10_000);

        assertThat(victim.replica).extracting("core.rounds.byId", MAP).hasSizeBetween(40, 48);
    }
}
