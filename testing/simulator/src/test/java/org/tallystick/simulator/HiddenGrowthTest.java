package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.invariant.AppAudit;

/** Two liars, one of them the apps' home, keep quiet about a topic's new partitions. */
class HiddenGrowthTest extends SevenMemberStory {
    HiddenGrowthTest() {
        exchange.expectGrowth();
        liar(EAST_BANK, Lie.GROWTH_HIDDEN);
        liar(WEST_BANK, Lie.GROWTH_HIDDEN);
    }

    private Topic growTo(int partitions) {
        var grown = new ArrayList<Topic>();
        exchange.growTopic(new GrowTopic(releases.name(), partitions), CUSTOMS, grown::add);
        exchange.runUntil(() -> !grown.isEmpty());
        return grown.getFirst();
    }

    @Test
    void anIdleSubscriberReadsThemFromTheirBeginning() {
        SubscriberApp reader = exchange.subscriberAt(EAST_BANK, releases);
        exchange.runFor(60 * SECOND);

        desk.publish(growTo(3), 2, "in a new partition", 10);
        exchange.runFor(2 * SECOND);

        assertThat(reader.texts()).containsExactly("in a new partition");
        assertHappened(Lie.GROWTH_HIDDEN);
    }

    @Test
    void soDoesOneThatStartsLater() {
        publishEverywhereAndWait(growTo(2), "old");

        assertThat(readAt(EAST_BANK)).containsExactlyInAnyOrder("old 0", "old 1");
        assertHappened(Lie.GROWTH_HIDDEN);
    }

    @Test
    void oneThatStartsAtTheEndIsNotGivenTheirHistoryAsNews() {
        Topic grown = growTo(2);
        publishEverywhereAndWait(grown, "old");
        var process = new AppProcess(exchange.context(), exchange.newApp(EAST_BANK, "late"), ClientOptions.DEFAULT);
        var texts = new ArrayList<String>();
        var fixed = new AtomicBoolean();
        var handler = new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                texts.add(AppAudit.textOf(message.plainRecord()));
            }

            @Override
            public void onError(ClientException error) {
                texts.add(error.toString());
            }
        };
        process.use(client -> process.whenDone(
                client.newSubscriber(handler).subscribe(releases.name(), Start.end()),
                _ -> fixed.set(true),
                process::onUnexpected));
        exchange.runUntil(fixed::get);

        publishEverywhereAndWait(growTo(3), "new");
        exchange.runFor(5 * SECOND);

        assertThat(texts).containsExactlyInAnyOrder("new 0", "new 1", "new 2");
    }

    @Test
    void aPublisherThatNamesOneFindsItAndKeepsItsOrder() {
        var teller = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        teller.send(releases, 0, "before").await();
        Topic grown = growTo(2);

        teller.send(grown, 1, "first")
                .send(grown, 2, "nowhere")
                .send(grown, 1, "second")
                .await();

        assertThat(teller.receipts)
                .extractingByKeys("first", "second")
                .extracting(Receipt::offset)
                .containsExactly(0L, 1L);
        assertThat(teller.failures).containsOnlyKeys("nowhere");
        assertThat(teller.failures.get("nowhere")).hasMessageContaining("0 to 1");
    }
}
