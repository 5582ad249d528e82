package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.world.SimulatedMembers;

/** A gateway that takes over reads up to a thousand receipts, and its own member may well be down. */
class ReceiptsWithTheHomeDownTest extends SevenMemberStory {
    private static final int LOOKUPS = 50;

    @Test
    void noLookUpWaitsForAMemberThatIsDown() {
        SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");
        var partition = new TopicPartition(releases.name(), 0);
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT)
                .send(releases, 0, "page")
                .await();
        exchange.runFor(SECOND);
        member(EAST_BANK).cutPower();
        var process = new AppProcess(exchange.context(), teller, ClientOptions.DEFAULT);
        var receipts = new ArrayList<Optional<Receipt>>();
        Runnable lookUp = () -> process.use(client ->
                process.whenDone(client.queries().receiptAt(partition, 0), receipts::add, process::onUnexpected));
        lookUp.run();
        exchange.runUntil(() -> !receipts.isEmpty());

        for (int n = 1; n < LOOKUPS; n++) {
            int before = n;
            lookUp.run();
            assertThat(exchange.context().world().runUntil(() -> receipts.size() > before, SECOND / 5))
                    .as("look-up %d", n)
                    .isTrue();
        }
        assertThat(receipts).allMatch(Optional::isPresent);
    }
}
