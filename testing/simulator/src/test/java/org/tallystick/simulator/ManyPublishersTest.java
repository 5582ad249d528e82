package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RowStock;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.invariant.SequenceModel;
import org.tallystick.simulator.world.SimulatedMembers;

/** A member's apps run on the defaults, and nobody votes. The exchange has so many partitions that a new topic gets the least budget. */
@Tag("slow")
class ManyPublishersTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;

    private final Topic topic;

    ManyPublishersTest() {
        topicOf("earlier", 512);
        topic = topicOf("orders", 8);
    }

    @Test
    void twoHundredProcessesOfOneAppOutliveTheirFirstIds() {
        SimulatedMembers.App service = exchange.newApp(EAST_BANK, "service");
        exchange.context()
                .checker()
                .apps()
                .expectManyProcessesOf(service.credential().app());
        List<TestPublisher> processes = Stream.generate(
                        () -> new TestPublisher(exchange, service, PublisherOptions.DEFAULT))
                .limit(200)
                .toList();

        for (int round = 0; round < 3; round++) {
            exchange.runFor(round == 0 ? 0 : 8 * MINUTE);
            for (int n = 0; n < processes.size(); n++) {
                processes.get(n).send(topic, 0, n + " in round " + round);
            }
            awaitAll(processes);
        }

        assertThat(processes)
                .allSatisfy(process -> assertThat(process.receipts.values().stream()
                                .map(Receipt::publisher)
                                .distinct())
                        .hasSize(3));
        assertThat(SequenceModel.after(logOf(topic.partitionId(0)))).hasSize(200);
        assertThat(rowsDrawnBy(EAST_BANK)).as("a budget of 512").isEqualTo(8 * (512 - 64));
    }

    /** A consumer group keeps its positions and its gateway's claim under two named IDs, in a topic of eight partitions. */
    @Test
    void twoThousandTwoHundredAppsEachKeepTwoNamedIds() {
        for (int hundred = 0; hundred < 22; hundred++) {
            var running = new ArrayList<TestPublisher>();
            for (int n = 100 * hundred; n < 100 * (hundred + 1); n++) {
                var first = new TestPublisher(
                        exchange, exchange.newApp(EAST_BANK, "app-" + n), PublisherOptions.DEFAULT.withInstance(0));
                var second = new TestPublisher(exchange, first.process, PublisherOptions.DEFAULT.withInstance(1));
                running.add(first.send(topic, n % 8, "claim " + n));
                running.add(second.send(topic, (n + 1) % 8, "positions " + n));
            }
            awaitAll(running);
            running.stream().map(publisher -> publisher.process).distinct().forEach(AppProcess::kill);
        }

        assertThat(SequenceModel.after(logOf(topic.partitionId(0)))).hasSize(550);
    }

    @Test
    void liarsThatRefuseSlicesDrawNothingFromTheStock() {
        victimsAre(EAST_BANK);
        liar(EAST_BANK, Lie.FALSE_REFUSAL);
        liar(NORTH_PORT, Lie.FALSE_REFUSAL);
        SimulatedMembers.App job = exchange.newApp(EAST_BANK, "job");

        for (int run = 0; run < 20; run++) {
            awaitAll(List.of(new TestPublisher(exchange, job, PublisherOptions.DEFAULT).send(topic, 0, "run " + run)));
        }

        assertHappened(Lie.FALSE_REFUSAL);
        assertThat(rowsDrawnBy(EAST_BANK)).isZero();
    }

    private void awaitAll(List<TestPublisher> publishers) {
        publishers.forEach(publisher -> assertThat(publisher.await().failures).isEmpty());
    }

    private int rowsDrawnBy(int member) {
        var catalog = new Catalog(exchange.context().founders().roster());
        logOf(Catalog.GOVERNANCE_PARTITION).forEach(catalog::apply);
        return RowStock.ROWS - catalog.rowStock().rowsLeft(member);
    }

    private List<Batch> logOf(int partition) {
        return exchange.context().messageRecord().log(partition);
    }
}
