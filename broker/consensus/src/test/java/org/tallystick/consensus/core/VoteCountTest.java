package org.tallystick.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Roster;

class VoteCountTest {
    private static final int LEAVES = 4;

    private final Roster roster = new BareCore(1, false).env.seat().roster();
    private final VoteCount attests = new VoteCount(LEAVES, 5, 3);

    @Test
    void aVoteMovesOnlyTheLeavesThatItBringsToAThreshold() {
        assertThat(count(0, LeafSet.ALL)).isNull();
        assertThat(count(1, LeafSet.ALL)).isNull();
        assertThat(count(6, only(1))).isEqualTo(only(1));
        assertThat(count(6, only(1))).isNull();
        assertThat(count(2, LeafSet.ALL)).isEqualTo(only(0, 2, 3));
        assertThat(count(3, LeafSet.ALL)).isEqualTo(only(1));
        assertThat(count(6, only(2))).isEqualTo(only(2));
        assertThat(count(4, LeafSet.ALL)).isEqualTo(only(0, 3));
    }

    @Test
    void aQuorumOfWholeVotesSettlesABundleThoughAPartialOneCameFirst() {
        count(6, only(1));
        IntStream.range(0, 5).forEach(member -> count(member, LeafSet.ALL));
        assertThat(attests.isFull()).isTrue();

        attests.forget(0);

        assertThat(attests.isFull()).isFalse();
        assertThat(count(0, LeafSet.ALL)).isEqualTo(only(0, 2, 3));
    }

    private @Nullable LeafSet count(int member, LeafSet leaves) {
        SigningKey key = SigningKey.generate(new Random(member));
        Envelope envelope = Envelope.sign(roster, 0, member, key, List.of(new Statement.Progress(1, 1, 1)));
        return attests.count(new SignedVote(leaves, envelope.proofOf(0)));
    }

    private static LeafSet only(int... leaves) {
        var supported = new BitSet();
        IntStream.of(leaves).forEach(supported::set);
        return LeafSet.of(supported, LEAVES);
    }
}
