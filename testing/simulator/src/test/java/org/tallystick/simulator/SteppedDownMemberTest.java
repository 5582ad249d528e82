package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.AppProcess;

/** One member's host is busy, so its node steps down, and stays away throughout. */
class SteppedDownMemberTest extends SevenMemberStory {
    SteppedDownMemberTest() {
        publishAndWait("saved");
        exchange.network().delay(SECOND / 4, (_, to, _) -> to.member() == SOUTH_PORT);
        runBesideTheBusyHost(5 * SECOND);
    }

    @Test
    void itStillServesAClientThatMayUseNoOther() {
        LogSpan span = spanFor(ClientOptions.DEFAULT.withOnlyMember(SOUTH_PORT));

        assertThat(span.holds(0)).isTrue();
        assertThat(span.possiblyStale()).isTrue();
    }

    @Test
    void itsAnswerMakesUpAQuorumBesideTwoLiarsThatAnswerNoClient() {
        members(WEST_BANK, INSURER).forEach(liar -> liar.setHiddenFromApps(true));

        LogSpan span = spanFor(ClientOptions.DEFAULT);

        assertThat(span.holds(0)).isTrue();
        assertThat(span.possiblyStale()).isFalse();
    }

    private LogSpan spanFor(ClientOptions options) {
        var reader = new AppProcess(exchange.context(), exchange.newApp(EAST_BANK, "teller"), options);
        List<LogSpan> spans = new ArrayList<>();
        reader.use(client -> reader.whenDone(
                client.queries().span(new TopicPartition("releases", 0)), spans::add, reader::onUnexpected));
        for (int second = 0; second < 20 && spans.isEmpty(); second++) {
            assertThat(member(SOUTH_PORT).is(Standing.CATCHING_UP)).isTrue();
            runBesideTheBusyHost(SECOND);
        }
        assertThat(spans).hasSize(1);
        return spans.getFirst();
    }

    private void runBesideTheBusyHost(long micros) {
        for (long end = nowMicros() + micros; nowMicros() < end; ) {
            member(SOUTH_PORT).setPaused(true);
            exchange.runFor(SECOND / 30);
            member(SOUTH_PORT).setPaused(false);
            exchange.runFor(SECOND / 1_000);
        }
    }
}
