package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.wire.ToClient;

/** The node is one of four, so a quorum is three. */
class OverloadNoticeTest {
    private static final int SECOND = 1_000_000;

    private final FakeNode node = new FakeNode();
    private final FakeClient publisher = node.connect(node.customs);
    private final Submission slice = node.slice(node.customs, 1, 0, "release");

    @Test
    void aPromptExchangeReportsNothingAndKeepsNoTimer() {
        publisher.publish(slice);
        node.runFor(SECOND / 10);
        node.certify(slice);
        node.runFor(SECOND);

        assertThat(node.announcedWaits).isEmpty();
        assertThat(node.timers).isEmpty();
    }

    @Test
    void onlyThoseWhoWaitAreToldAndOnlyOnceAQuorumWaits() {
        FakeClient idle = node.connect(node.bank);
        FakeClient reader = node.connect(node.bank);
        reader.subscribe(1, 0);
        publisher.publish(slice);
        node.serving.waitReported(node.reportOf(1, 700));
        node.runFor(2 * SECOND);
        assertThat(node.announcedWaits).hasSizeBetween(3, 5).isSorted();
        assertThat(node.announcedWaits.getLast()).isBetween(1_500, 2_100);
        assertThat(publisher.received(ToClient.Overloaded.class)).isEmpty();

        node.serving.waitReported(node.reportOf(3, 900));
        node.runFor(SECOND / 2);

        assertThat(publisher.received(ToClient.Overloaded.class)).hasSize(1);
        assertThat(publisher.received(ToClient.Overloaded.class).getFirst().reports())
                .extracting(WaitReport::signer)
                .containsExactly(0, 1, 3);
        assertThat(reader.received(ToClient.Overloaded.class)).hasSize(1);
        assertThat(idle.received(ToClient.Overloaded.class)).isEmpty();
    }

    @Test
    void anotherMembersAppsCannotMakeTheNodeReportAWait() {
        node.connect(node.guest).publish(node.slice(node.guest, 1, 7, "never logged"));
        node.runFor(3 * SECOND);

        assertThat(node.announcedWaits).isEmpty();
    }

    @Test
    void aConnectionThatIsNotReadHearsThatTheNodeIsAlive() {
        for (int i = 0; !publisher.isPaused; i++) {
            publisher.publish(
                    node.slice(node.customs, node.customs.keys().signing(), 1, i, List.of(new byte[Limits.MIB])));
        }
        node.runFor(SECOND / 2);

        assertThat(publisher.received(ToClient.Pong.class)).isNotEmpty();
    }
}
