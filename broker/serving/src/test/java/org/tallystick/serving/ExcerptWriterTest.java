package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.RecoveryLog;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class ExcerptWriterTest {
    private final FakeNode node = new FakeNode();

    /** KN-49. Without a date, a guest takes the recovery for recent for ever. */
    @Test
    void aGuestLearnsWhenTheLastTrueRecoveryWasRecorded() {
        node.timeMillis = 1000;
        node.record(0, 1, 3);
        node.timeMillis = 2000;
        node.record(0, 2, 3);
        node.timeMillis = 3000;
        node.record(0, 3, 2);
        node.syncAndRun();
        FakeClient guest = node.connect(node.newGuest("shipper"));

        guest.ask(new ToNode.ExcerptQuery(1));
        node.run();

        RecoveryLog known = node.catalogOf(
                        guest.received(ToClient.Excerpt.class).getFirst().excerpt())
                .recoveries();
        assertThat(known.loggedAtMillis(0, 2)).contains(2000L);
        assertThat(known.loggedAtMillis(0, 3)).isEmpty();
    }
}
