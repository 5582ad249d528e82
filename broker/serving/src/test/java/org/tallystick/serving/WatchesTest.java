package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class WatchesTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient client = node.connect(node.bank);

    @Test
    void aWatchHearsOfWhatHasGrownAndOfNothingElse() {
        node.certifyEach(2, 1);
        node.runShard();
        client.ask(new ToNode.Watch(7, List.of(1, 2)));
        certify(3);
        certify(1);

        assertThat(client.received(ToClient.Heads.class))
                .containsExactly(
                        new ToClient.Heads(7, List.of(new PartitionHeight(1, 0), new PartitionHeight(2, 1))),
                        new ToClient.Heads(7, List.of(new PartitionHeight(1, 1))));
        node.runFor(2 * NodeDurations.NEWS_MICROS);
        assertThat(node.timers).isEmpty();
    }

    @Test
    void aBusyPartitionBringsFewNoticesButItsLastBatchIsNotLeftOut() {
        client.ask(new ToNode.Watch(7, List.of(1)));
        for (int i = 0; i < 20; i++) {
            certify(1);
        }
        node.runFor(NodeDurations.NEWS_MICROS);

        assertThat(client.received(ToClient.Heads.class))
                .extracting(heads -> heads.heights().getFirst().height())
                .containsExactly(0L, 1L, 20L);
    }

    @Test
    void aNodeThatIsCatchingUpSavesItsNoticeForLater() {
        client.ask(new ToNode.Watch(7, List.of(1)));
        node.serving.standingChanged(Standing.CATCHING_UP);
        certify(1);
        assertThat(client.received(ToClient.Heads.class)).hasSize(1);

        node.serving.standingChanged(Standing.CURRENT);
        node.runFor(NodeDurations.NEWS_MICROS);
        assertThat(client.received(ToClient.Heads.class)).hasSize(2);
    }

    @Test
    void oneThatIsNotRenewedEnds() {
        client.ask(new ToNode.Watch(7, List.of(1)));
        node.nowMicros += NodeDurations.GIVE_UP_MICROS;
        certify(1);

        assertThat(client.received(ToClient.Heads.class)).hasSize(1);
    }

    @Test
    void anAppsWatchesAreBoundedByItsShareWhichAClosedConnectionGivesBack() {
        var large = new ToNode.Watch(7, Collections.nCopies(ToNode.MAX_ITEMS, 1));
        FakeClient first = node.connect(node.guest);
        first.ask(large);
        FakeClient last = first;
        for (int i = 0; i < 40; i++) {
            last = node.connect(node.guest);
            last.ask(large);
        }
        assertThat(last.received(ToClient.Failed.class)).containsExactly(new ToClient.Failed(7, 0, QueryError.BUSY));

        first.hangUp();
        last.ask(large);
        assertThat(last.received(ToClient.Heads.class)).hasSize(1);
    }

    private void certify(int partition) {
        node.certifyEach(partition, 1);
        node.runShard();
        node.run();
    }
}
