package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** A member's apps may hold thousands of connections, so a limit for each connection does not bound a node's memory (P9). */
class MemoryQuotasTest {
    private static final int PARTITIONS = 8_192;
    /** That many connections to every partition are one guest credential's 16 MiB. */
    private static final int CONNECTIONS = 16;

    private static final long RENEWAL_MILLIS = 450_000;

    private final FakeNode node = new FakeNode();
    private final List<FakeClient> held = new ArrayList<>();

    MemoryQuotasTest() {
        node.createTopic("wide", PARTITIONS);
        node.syncAndRun();
    }

    @Test
    void subscriptionsOverManyConnectionsAreBoundedForACredentialAndForItsMemberAndComeBack() {
        assertThat(hoard(node.guest)).isEqualTo(CONNECTIONS);
        IntStream.range(0, 3)
                .forEach(app -> assertThat(hoard(node.newApp(1, "app"))).isEqualTo(CONNECTIONS));

        assertThat(hoard(node.newApp(1, "fifth"))).isZero();
        assertThat(hoard(node.newApp(2, "rival"))).isEqualTo(CONNECTIONS);
        FakeClient reader = node.connect(node.guest);
        reader.subscribe(Catalog.GOVERNANCE_PARTITION, 0);
        assertThat(reader.received(ToClient.Failed.class)).isEmpty();

        held.getFirst().hangUp();
        assertThat(hoard(node.guest)).isEqualTo(1);
    }

    @Test
    void withItsShareUsedUpAConnectionHearsOfOnlyAFewPublisherIdsAtATime() {
        hoard(node.guest);
        FakeClient client = node.connect(node.guest);

        List<PublisherId> ids = publishUnder(node.guest, client, LongStream.rangeClosed(1001, 1100));

        assertThat(client.offsetsLogged()).hasSize(100);
        assertThat(ids.stream().filter(this::isAwaited)).isEqualTo(ids.subList(96, 100));
    }

    @Test
    void publisherIdsTakeFromTheShareUntilTheirConnectionCloses() {
        FakeClient client = node.connect(node.guest);
        publishUnder(node.guest, client, LongStream.rangeClosed(1001, 1100));
        assertThat(hoard(node.guest)).isEqualTo(CONNECTIONS - 1);

        client.hangUp();
        node.run();

        assertThat(hoard(node.guest)).isEqualTo(1);
    }

    @Test
    void aServiceThatRenewsItsIdForDaysLeavesOnlyTheLastHoursBehind() {
        FakeClient service = node.connect(node.customs);

        List<PublisherId> ids = publishUnder(
                node.customs, service, LongStream.rangeClosed(1, 500).map(turn -> turn * RENEWAL_MILLIS));

        assertThat(service.offsetsLogged()).hasSize(500);
        assertThat(ids.stream().filter(this::isAwaited)).isEqualTo(ids.subList(492, 500));
    }

    private boolean isAwaited(PublisherId id) {
        return !node.serving.shard(0).acknowledgements.sessionsOf(id).isEmpty();
    }

    private List<PublisherId> publishUnder(FakeNode.App app, FakeClient client, LongStream expiries) {
        UnaryOperator<Submission> tagger = node.tagger(app);
        var ids = new ArrayList<PublisherId>();
        expiries.forEach(expiry -> {
            Submission slice = tagger.apply(node.expiringSlice(app, expiry));
            client.publish(slice);
            node.runShard();
            node.certify(slice);
            node.runShard();
            ids.add(slice.header().publisher());
        });
        assertThat(client.refusals()).doesNotContain(Refusal.BUSY);
        return ids;
    }

    /** Opens connections that subscribe to every partition, and returns how many the node allowed in full. */
    private int hoard(FakeNode.App app) {
        int count = 0;
        for (; count <= CONNECTIONS; count++) {
            FakeClient client = node.connect(app);
            IntStream.rangeClosed(1, PARTITIONS).forEach(partition -> client.subscribe(partition, 0));
            if (!client.received(ToClient.Failed.class).isEmpty()) {
                client.hangUp();
                break;
            }
            held.add(client);
        }
        return count;
    }
}
