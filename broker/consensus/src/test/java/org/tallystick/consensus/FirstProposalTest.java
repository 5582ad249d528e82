package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;

class FirstProposalTest {
    /** Found by a random seed: a leader that had never signed anything lost its disk, and proposed one height twice. */
    @Test
    void aLeaderShowsItsPeersACounterBeforeItFirstProposes() {
        var group = new MemoryGroup(7);
        var sent = new ArrayList<PeerMessage>();
        group.hosts.getFirst().sends = sent::add;

        group.createPartitions(1);

        assertThat(sent.stream().takeWhile(message -> !(message instanceof Proposal)))
                .hasAtLeastOneElementOfType(Envelope.class);
    }
}
