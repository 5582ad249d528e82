package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class SubscriptionsTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient reader = node.connect(node.bank);

    private static List<Long> heights(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    @Test
    void subscribersAtTheHeadShareOneEncodingOfALargeBatchAndNeedNoDisk() {
        FakeClient other = node.connect(node.customs).withCredit();
        other.subscribe(1, 0);
        reader.withCredit().subscribe(1, 0);
        node.certifyEach(1, 2);
        node.certifyRange(1, 1, 20_000);
        node.certifyEach(2, 1);
        node.runShard();

        assertThat(reader.heightsDelivered(1)).isEqualTo(heights(1, 3));
        assertThat(reader.heightsDelivered(2)).isEmpty();
        assertThat(reader.replies.getLast().bytes())
                .isSameAs(other.replies.getLast().bytes());
        assertThat(node.reads).isEmpty();
    }

    @Test
    void aSubscriberReachesTheHeadAlthoughTheDiskAlwaysTrailsIt() {
        node.certifyEach(1, 20);
        node.run();
        reader.withCredit().subscribe(1, 0);
        for (int round = 0; round < 3; round++) {
            node.sync();
            node.certifyEach(1, 2);
            node.run();
        }

        assertThat(reader.heightsDelivered(1)).isEqualTo(heights(1, 26));
        assertThat(node.history.height(1)).isEqualTo(24);
    }

    @Test
    void aSubscriptionMayStartInsideARangeThatIsYetToCome() {
        reader.withCredit().subscribe(1, 3);
        node.certifyEach(1, 1);
        node.certifyRange(1, 4, 10);
        node.run();

        assertThat(reader.heightsDelivered(1)).containsExactly(4L, 5L);
    }

    @Test
    void deliveriesStopWithTheCreditAndGoOnWithIt() {
        reader.subscribe(1, 0);
        reader.ask(new ToNode.Credit(1));
        node.certifyEach(1, 5);
        node.syncAndRun();
        assertThat(reader.heightsDelivered(1)).containsExactly(1L);

        reader.withCredit();
        node.run();

        assertThat(reader.heightsDelivered(1)).isEqualTo(heights(1, 5));
    }

    @Test
    void aClientThatStopsReadingIsSentNothingAndLosesNothing() {
        reader.withCredit().subscribe(1, 0);
        reader.setReading(false);
        for (int i = 0; i < 80; i++) {
            node.certifyRange(1, 1, Limits.MIB);
            node.syncAndRun();
        }
        assertThat(reader.heightsDelivered(1)).isEmpty();
        assertThat(node.history.reads).isZero();

        reader.setReading(true);
        node.run();

        assertThat(reader.heightsDelivered(1)).isEqualTo(heights(1, 80));
        assertThat(node.history.reads).as("the oldest were evicted from memory").isBetween(1, 79);
    }

    @Test
    void aSeekDiscardsTheReadThatWasUnderWay() {
        node.certifyEach(1, 10);
        node.syncAndRun();
        reader.withCredit().subscribe(1, 0);
        assertThat(node.reads).hasSize(1);
        reader.subscribe(1, 7);
        node.run();

        assertThat(reader.heightsDelivered(1)).isEqualTo(heights(8, 10));
        assertThat(reader.received().get(2)).isEqualTo(new ToClient.Subscribed(7));
    }

    @Test
    void unsubscribingLeavesTheOthersAlone() {
        FakeClient other = node.connect(node.customs).withCredit();
        reader.withCredit().subscribe(1, 0);
        other.subscribe(1, 0);
        reader.ask(new ToNode.Unsubscribe(List.of(1, 999_999_999)));
        node.certifyEach(1, 1);
        node.run();

        assertThat(reader.heightsDelivered(1)).isEmpty();
        assertThat(other.heightsDelivered(1)).containsExactly(1L);
    }

    @Test
    void damageEndsOnlyThatSubscriptionAndIsReported() {
        node.certifyEach(1, 1);
        node.certifyEach(2, 1);
        node.syncAndRun();
        node.history.damaged.add(1);
        reader.withCredit().subscribe(1, 0);
        reader.subscribe(2, 0);
        reader.subscribe(Integer.MAX_VALUE, 0);
        node.run();
        node.certifyEach(1, 1);
        node.run();

        assertThat(reader.received(ToClient.Failed.class))
                .containsExactly(
                        new ToClient.Failed(0, Integer.MAX_VALUE, QueryError.UNKNOWN_PARTITION),
                        new ToClient.Failed(0, 1, QueryError.DAMAGED));
        assertThat(reader.heightsDelivered(1)).isEmpty();
        assertThat(reader.heightsDelivered(2)).containsExactly(1L);
        assertThat(node.damageReports).containsExactly(1);
    }

    @Test
    void theGovernanceLogIsFreeAndReadOnceForAllClients() {
        for (int i = 2; i < 400; i++) {
            node.govern(node.bank, new CreateTopic("topic-" + i, 1));
        }
        node.syncAndRun();
        for (int i = 0; i < 20; i++) {
            FakeClient client = node.connect(node.bank);
            client.subscribe(Catalog.GOVERNANCE_PARTITION, 0);
            node.run();
            assertThat(client.heightsDelivered(0)).isEqualTo(heights(1, 400));
        }

        assertThat(node.history.reads).isEqualTo(2);
    }

    @Test
    void aGrowingGovernanceLogIsNotServedInEverMorePieces() {
        for (int i = 2; i < 6; i++) {
            node.govern(node.bank, new CreateTopic("topic-" + i, 1));
            node.syncAndRun();
            FakeClient client = node.connect(node.bank);
            client.subscribe(Catalog.GOVERNANCE_PARTITION, 0);
            node.run();
            assertThat(client.received(ToClient.Deliver.class)).hasSize(1);
            assertThat(client.heightsDelivered(0)).isEqualTo(heights(1, i + 1));
        }
    }

    @Test
    void noOrderOfEventsCausesAGapOrARepeat() {
        for (int seed = 0; seed < 40; seed++) {
            runRandomly(seed);
        }
    }

    private static void runRandomly(int seed) {
        var random = new Random(seed);
        var node = new FakeNode();
        var clients = List.of(node.connect(node.bank), node.connect(node.bank), node.connect(node.customs));
        var starts = new HashMap<List<Integer>, Long>();
        boolean isCatchingUp = false;
        for (int step = 0; step < 600; step++) {
            node.nowMicros += NodeDurations.MOVE_MICROS / 50;
            int who = random.nextInt(clients.size());
            int partition = 1 + random.nextInt(8);
            switch (random.nextInt(10)) {
                case 0, 1 -> node.certifyRange(partition, 1 + random.nextInt(3), random.nextInt(9000));
                case 2 -> node.sync();
                case 3 -> node.runShard();
                case 4 ->
                    Optional.ofNullable(node.reads.pollLast())
                            .or(() -> Optional.ofNullable(node.backlogReads.poll()))
                            .ifPresent(Runnable::run);
                case 5 -> Optional.ofNullable(node.timers.poll()).ifPresent(Runnable::run);
                case 6 -> clients.get(who).ask(new ToNode.Credit(random.nextInt(100_000)));
                case 7 -> clients.get(who).setReading(random.nextInt(3) > 0);
                case 8 -> {
                    isCatchingUp = random.nextInt(4) == 0;
                    node.serving.standingChanged(isCatchingUp ? Standing.CATCHING_UP : Standing.CURRENT);
                    node.runShard();
                }
                default -> {
                    long start = random.nextLong(node.height(partition) + 3);
                    if (!isCatchingUp && starts.putIfAbsent(List.of(who, partition), start) == null) {
                        clients.get(who).subscribe(partition, start);
                    }
                }
            }
        }
        node.serving.standingChanged(Standing.CURRENT);
        clients.forEach(client -> client.withCredit().setReading(true));
        node.syncAndRun();

        starts.forEach((key, start) -> assertThat(clients.get(key.getFirst()).heightsDelivered(key.getLast()))
                .as("seed %d", seed)
                .isEqualTo(heights(start + 1, node.height(key.getLast()))));
    }
}
