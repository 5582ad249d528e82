package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class ServingBoundsTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient greedy = node.connect(node.bank);
    private final FakeClient modest = node.connect(node.customs);

    @Test
    void aFloodOfQueriesIsCutShortAndDelaysNobodyElse() {
        node.certifyEach(1, 1);
        node.syncAndRun();
        for (int i = 0; i < DiskReads.MAX_WAITING_PER_CONNECTION + 5; i++) {
            greedy.ask(new ToNode.Locate(i, 1, 0));
        }
        modest.ask(new ToNode.Locate(1, 1, 0));
        assertThat(node.reads).hasSize(DiskReads.MAX_RUNNING_PER_CONNECTION + 1);
        assertThat(greedy.received(ToClient.Failed.class)).hasSize(5);

        node.reads.removeLast().run();
        node.runShard();
        assertThat(modest.received(ToClient.Located.class)).hasSize(1);

        greedy.hangUp();
        node.run();
        assertThat(greedy.received(ToClient.Located.class)).isEmpty();
    }

    @Test
    void manyConnectionsShareAFewReadersAndAllGetTheirTurn() {
        node.certifyEach(1, 1);
        node.syncAndRun();
        List<FakeClient> clients =
                IntStream.range(0, 100).mapToObj(_ -> node.connect(node.bank)).toList();
        clients.forEach(client -> client.ask(new ToNode.Locate(1, 1, 0)));
        assertThat(node.reads).hasSize(Shard.MAX_PROMPT_READS);

        node.run();

        assertThat(clients)
                .allMatch(client -> client.received(ToClient.Located.class).size() == 1);
    }

    @Test
    void aClientThatAsksAndNeverReadsIsDropped() {
        greedy.setReading(false);
        var query = new ToNode.HeadQuery(1, Collections.nCopies(ToNode.MAX_ITEMS, 1));
        for (int i = 0; i < 400; i++) {
            greedy.ask(query);
        }

        assertThat(greedy.closedBecause).contains("stopped reading");
        assertThat(greedy.replies.stream()
                        .mapToLong(reply -> reply.bytes().length)
                        .sum())
                .isLessThan(UnreadBytes.MAX_BYTES_PER_CONNECTION + Limits.MIB);
        assertThat(modest.closedBecause).isNull();
    }

    @Test
    void questionsThatWaitForTheReplicaCountAgainstTheAppsShareUntilTheyAreAnswered() {
        var query = new ToNode.OwedHeadQuery(1, Collections.nCopies(ToNode.MAX_ITEMS, 1));
        for (int i = 0; i < 600; i++) {
            greedy.ask(query);
        }
        assertThat(greedy.received(ToClient.Failed.class)).contains(new ToClient.Failed(1, 0, QueryError.BUSY));

        node.run();
        greedy.ask(new ToNode.OwedHeadQuery(2, query.partitions()));
        node.run();

        assertThat(greedy.received(ToClient.Heads.class).getLast().id()).isEqualTo(2);
    }

    @Test
    void subscriptionsAreLimited() {
        node.createTopic("wide", 10_000);
        node.govern(node.guest, new CreateTopic("wider", 10_000).with(Access.OPEN));
        node.placeTopics();
        node.run();
        for (int partition = 1; partition <= ToNode.MAX_SUBSCRIPTIONS + 1; partition++) {
            greedy.subscribe(partition, 0);
        }

        assertThat(greedy.received(ToClient.Failed.class))
                .containsExactly(new ToClient.Failed(0, ToNode.MAX_SUBSCRIPTIONS + 1, QueryError.BUSY));
    }

    @Test
    void aConnectionHasOneStatusQueryOnTheReplicasThreadAtATime() {
        greedy.ask(new ToNode.StatusQuery(1, true));
        greedy.ask(new ToNode.StatusQuery(2, true));

        assertThat(greedy.received(ToClient.Failed.class)).containsExactly(new ToClient.Failed(2, 0, QueryError.BUSY));
    }

    /** CORE-205. */
    @Test
    void manyConnectionsStatusQueriesAreOneTaskForTheReplica() {
        for (int i = 0; i < 100; i++) {
            node.connect(node.customs).ask(new ToNode.StatusQuery(1, true));
        }

        assertThat(node.replicaTasks).hasSize(1);
    }

    @Test
    void aStalledShardHoldsABoundedBacklogAndStartsAfresh() {
        modest.withCredit().subscribe(2, 0);
        for (int i = 0; i < 40; i++) {
            node.certifyRange(1, 10, Limits.MIB);
            node.serving.finishTurn();
        }
        assertThat(node.shardTasks).hasSizeLessThan(30);

        node.run();
        node.run();

        assertThat(modest.closedBecause).contains("too far behind");
        FakeClient again = node.connect(node.customs);
        again.ask(new ToNode.HeadQuery(1, List.of(1)));
        assertThat(again.received()).contains(new ToClient.Heads(1, List.of(new PartitionHeight(1, 400))));
    }

    @Test
    void manyClientsThatEachLeaveOneLargeRangeUnreadShareOneBound() {
        modest.withCredit().subscribe(1, 0);
        var hoarders = new ArrayList<FakeClient>();
        for (int i = 0; i < 40; i++) {
            hoarders.add(node.connect(node.bank).withCredit().stalling());
            hoarders.getLast().subscribe(1, 0);
        }
        node.certifyRange(1, 8, Limits.MIB);
        node.run();

        long kept =
                hoarders.stream().filter(client -> client.closedBecause == null).count();
        assertThat(kept * 8 * Limits.MIB).isPositive().isLessThan(UnreadBytes.MAX_BYTES_PER_NODE);
        assertThat(hoarders.getFirst().closedBecause)
                .as("the one that stalled first goes first")
                .isNotNull();
        assertThat(modest.closedBecause).isNull();
    }

    @Test
    void fetchesWaitWhileTheirClientIsNotReading() {
        node.certifyRange(1, 40, 4000);
        node.syncAndRun();
        greedy.stalling();
        for (int i = 0; i < 100; i++) {
            greedy.ask(new ToNode.Fetch(i, 1, 0, 40, Limits.MIB));
        }
        node.run();
        assertThat(node.history.reads).isEqualTo(DiskReads.MAX_RUNNING_PER_CONNECTION);

        greedy.setReading(true);
        node.run();

        assertThat(greedy.received(ToClient.Fetched.class)).hasSize(100);
    }

    @Test
    void aReaderIsFarBehindByTheAgeOfWhatItLacksAndNotByTheAmount() {
        node.certifyEach(2, 1);
        node.age();
        node.certifyRange(1, 200, 10);
        node.syncAndRun();
        node.nowMicros += NodeDurations.MOVE_MICROS;

        modest.withCredit().subscribe(1, 0);
        assertThat(node.reads).hasSize(1);
        assertThat(node.backlogReads).isEmpty();

        modest.subscribe(2, 0);
        assertThat(node.reads).hasSize(1);
        assertThat(node.backlogReads).hasSize(1);
    }

    @Test
    void returningSubscribersTakeTurnsAndLiveOnesNeverWaitForThem() {
        for (int i = 0; i < 12; i++) {
            node.certifyRange(1, 200, 10);
        }
        node.age();
        node.certifyEach(2, 2);
        node.syncAndRun();
        List<FakeClient> returning = IntStream.range(0, 20)
                .mapToObj(_ -> node.connect(node.bank).withCredit())
                .toList();
        returning.forEach(client -> client.subscribe(1, 0));
        assertThat(node.backlogReads).hasSize(Shard.MAX_BACKLOG_READS);
        assertThat(node.serving.counters()).containsEntry("clients.backlog-reads", 20L);

        modest.withCredit().subscribe(2, 0);
        node.reads.remove().run();
        node.certifyEach(2, 1);
        node.runShard();
        assertThat(modest.heightsDelivered(2)).containsExactly(1L, 2L, 3L);

        for (int i = 0; i < 3 * returning.size(); i++) {
            node.backlogReads.remove().run();
            node.runShard();
        }
        assertThat(returning)
                .allMatch(client -> client.received(ToClient.Deliver.class).size() == 3);
    }

    @Test
    void aConnectionThatIsNotReadHearsThatTheNodeIsAlive() {
        FakeClient publisher = node.connect(node.customs);
        for (int i = 0; !publisher.isPaused; i++) {
            publisher.publish(
                    node.slice(node.customs, node.customs.keys().signing(), 1, i, List.of(new byte[Limits.MIB])));
        }
        node.runFor(500_000);

        assertThat(publisher.received(ToClient.Pong.class)).isNotEmpty();
    }
}
