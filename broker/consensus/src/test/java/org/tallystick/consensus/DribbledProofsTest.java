package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/** Two liars propose to three honest members, and vote on the bundle one leaf at a time. No proof may be journalled with the other leaves' votes (P9). */
class DribbledProofsTest {
    private static final int MEMBERS = 7;
    private static final int QUORUM = 5;
    private static final int LEADER = 5;
    private static final List<Integer> LIARS = List.of(LEADER, 6);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);

    @ParameterizedTest
    @ValueSource(ints = {12, 24})
    void eachLeafCostsTheJournalOneQuorumOfVotes(int leaves) {
        group.createPartitions(MEMBERS * leaves);
        LIARS.forEach(liar -> group.hosts.get(liar).isUp = false);
        var proposal = new Proposal(IntStream.range(0, leaves)
                .mapToObj(i -> entry(LEADER + i * MEMBERS))
                .toList());
        List.of(0, 1, 2).forEach(to -> group.hosts.get(LEADER).deliver(to, proposal));
        group.runFor(10_000);
        var journal = new ArrayList<JournalRecord>();
        group.hosts.getFirst().onSynced = journal::addAll;

        for (int liar : LIARS) {
            for (int leaf = 0; leaf < leaves; leaf++) {
                var one = new BitSet();
                one.set(leaf);
                group.hosts
                        .get(liar)
                        .lie(new Statement.Vote(Phase.PREPARE, proposal.bundle().id(), LeafSet.of(one, leaves)));
            }
        }
        group.runFor(10_000);

        assertThat(journal.stream().mapToInt(DribbledProofsTest::votesIn).sum()).isEqualTo(QUORUM * leaves);
    }

    private static int votesIn(JournalRecord record) {
        return switch (record) {
            case JournalRecord.Proven proven -> proven.quorum().votes().size();
            case JournalRecord.Adopted adopted -> adopted.proof().votes().size();
            default -> 0;
        };
    }

    private Proposal.Entry entry(int partition) {
        Submission slice = group.firstSlices(LEADER, partition, IntStream.of(0), new byte[1])
                .getFirst();
        ChainHead genesis = ChainHead.genesis(group.roster.exchange(), partition);
        Batch batch = Batch.after(genesis, 0, 0, group.wallMillis(), 2, List.of(slice.slice()));
        return new Proposal.Entry(0, batch, List.of(slice.authenticator()));
    }
}
