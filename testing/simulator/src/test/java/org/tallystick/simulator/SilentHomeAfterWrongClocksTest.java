package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.wire.ToNode;

/** A quorum's clocks once dated a batch ahead, and are right again. The publisher's home drops its slices without a word. */
class SilentHomeAfterWrongClocksTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;

    private static final Behaviour DROPS_SLICES = new Behaviour() {
        @Override
        public List<ToNode> heed(ToNode request) {
            return request instanceof ToNode.Publish ? List.of() : List.of(request);
        }
    };

    @ParameterizedTest
    @CsvSource({"0, true, true", "24, false, true", "24, true, true", "24, false, false"})
    void aPublisherOnTheDefaultOptionsResumes(int hoursAhead, boolean homeLies, boolean mayRead) {
        if (!mayRead) {
            String customs = exchange.context().founders().roster().memberName(CUSTOMS);
            exchange.enact(
                    EAST_BANK, List.of(new SetAccess(releases.name(), Right.READ, AppSet.of(customs))), () -> {});
            exchange.runFor(10 * SECOND);
        }
        Duration error = Duration.ofHours(hoursAhead);
        exchange.machines().forEach(machine -> machine.clock().setDateError(error.toMillis()));
        publishAndWait("ahead");
        exchange.machines().forEach(machine -> machine.clock().setDateError(0));
        exchange.runUntilCaughtUp(exchange.machines());
        if (homeLies) {
            member(EAST_BANK).setBehaviour(DROPS_SLICES);
        }

        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.send(releases, 0, "after");
        exchange.reaches(sender::isDone, 40 * MINUTE);

        assertThat(sender.receipts)
                .as("after 40 minutes, with the failures %s", sender.failures)
                .containsKey("after");
    }
}
