package org.tallystick.node.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class GovernanceViewTest {
    private record Proposal(String proposer, boolean isPending) {}

    @Test
    void aLiarsOpenProposalsHideNobodyElses() {
        var open = new Proposal("customs", true);
        var enacted = new Proposal("insurer", false);
        var proposals = new ArrayList<>(List.of(open, enacted));
        proposals.addAll(Collections.nCopies(700, new Proposal("liar", true)));

        assertThat(GovernanceView.shown(proposals, Proposal::isPending, Proposal::proposer))
                .hasSize(202)
                .endsWith(open, enacted);
    }
}
