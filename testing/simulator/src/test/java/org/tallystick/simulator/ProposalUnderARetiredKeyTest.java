package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.world.Keyring;

/** A member signs a proposal while the change of its authority key is on its way into the log. */
class ProposalUnderARetiredKeyTest extends SevenMemberStory {
    @Test
    void itIsEnactedOnceTheMemberHasSignedItAgain() {
        Keyring keyring = exchange.context().keyring();
        new RandomRosterChanges(exchange, true).change(EAST_BANK, true, _ -> {});
        exchange.runFor(SECOND / 200);
        assertThat(keyring.latest().epoch()).as("the epoch whose key signs").isZero();

        var enactedInEpochs = new ArrayList<Integer>();
        List<Change> changes = List.of(new SetRetention("releases", Retention.FOREVER));
        exchange.enact(
                EAST_BANK, changes, () -> enactedInEpochs.add(keyring.latest().epoch()));
        exchange.runUntil(() -> !enactedInEpochs.isEmpty());

        assertThat(enactedInEpochs).containsExactly(1);
    }
}
