package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

class WriteCoalescerTest {
    private final FakeNode node = new FakeNode();

    @Test
    void aLoneMessageReachesManySubscribersWithoutWaiting() {
        List<FakeClient> crowd = subscribers(WriteCoalescer.BURST_WRITES);
        certifyOne();

        assertThat(crowd).allMatch(client -> client.heightsDelivered(1).equals(List.of(1L)));
    }

    @Test
    void underLoadDeliveriesShareAWriteAndNoneWaitsPastTheLimit() {
        List<FakeClient> crowd = subscribers(WriteCoalescer.BURST_WRITES);
        certifyOne();
        FakeClient last = crowd.getLast();
        int writes = last.writes;
        certifyOne();
        certifyOne();
        assertThat(last.heightsDelivered(1)).containsExactly(1L);

        node.runFor(NodeDurations.MIN_GATHER_MICROS);

        assertThat(crowd).allMatch(client -> client.heightsDelivered(1).equals(List.of(1L, 2L, 3L)));
        assertThat(last.writes).isEqualTo(writes + 1);
    }

    @Test
    void aWaveIsWrittenAtOnceAndInOneFrameHoweverManySubscribersThereAre() {
        FakeClient last = subscribers(4 * WriteCoalescer.BURST_WRITES).getLast();
        for (int wave = 1; wave <= 3; wave++) {
            node.nowMicros += 2 * NodeDurations.MIN_GATHER_MICROS;
            int frames = last.replies.size();
            node.certifyEach(1, 5);
            node.runShard();

            assertThat(last.heightsDelivered(1)).hasSize(5 * wave);
            assertThat(last.replies).hasSize(frames + 1);
        }
    }

    @Test
    void anAcknowledgementNeverWaitsAndTakesHeldDeliveriesAlong() {
        FakeClient last = subscribers(WriteCoalescer.BURST_WRITES).getLast();
        Submission slice = node.slice(node.bank, 2, 0, "release");
        certifyOne();
        last.publish(slice);
        node.certify(node.slice(node.customs, 1, 0, "held"));
        node.runShard();
        assertThat(last.heightsDelivered(1)).containsExactly(1L);

        node.certify(slice);
        node.runShard();

        assertThat(last.replies.getLast().messages())
                .hasExactlyElementsOfTypes(ToClient.Deliver.class, ToClient.Logged.class);
    }

    @Test
    void whileSlicesQueueDeliveriesGatherForLongerButNotWithoutEnd() {
        FakeClient last = subscribers(WriteCoalescer.BURST_WRITES).getLast();
        acknowledgeAfter(5_000, 60);
        acknowledgeAfter(400_000, 3);
        certifyOne();
        certifyOne();

        node.runFor(2 * NodeDurations.MIN_GATHER_MICROS);
        assertThat(last.heightsDelivered(1)).containsExactly(1L);
        node.runFor(NodeDurations.MAX_GATHER_MICROS);
        assertThat(last.heightsDelivered(1)).containsExactly(1L, 2L);
    }

    @Test
    void aHeldDeliveryIsNotOvertakenByAChangeOfStanding() {
        FakeClient last = subscribers(WriteCoalescer.BURST_WRITES).getLast();
        certifyOne();
        certifyOne();
        assertThat(last.heightsDelivered(1)).containsExactly(1L);

        node.serving.standingChanged(Standing.CATCHING_UP);
        node.runShard();

        assertThat(last.heightsDelivered(1)).containsExactly(1L, 2L);
        assertThat(last.received().getLast()).isEqualTo(new ToClient.StandingIs(Standing.CATCHING_UP));
    }

    private List<FakeClient> subscribers(int count) {
        List<FakeClient> clients = IntStream.range(0, count)
                .mapToObj(_ -> node.connect(node.bank).withCredit())
                .toList();
        clients.forEach(client -> client.subscribe(1, 0));
        return clients;
    }

    private void acknowledgeAfter(long micros, int times) {
        FakeClient publisher = node.connect(node.customs);
        Submission slice = node.slice(node.customs, 2, 0, "release");
        for (int i = 0; i < times; i++) {
            publisher.publish(slice);
            node.runFor(micros);
            node.certify(slice);
            node.runShard();
        }
    }

    private void certifyOne() {
        node.certifyEach(1, 1);
        node.runShard();
    }
}
