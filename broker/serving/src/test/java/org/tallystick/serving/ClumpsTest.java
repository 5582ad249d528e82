package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClumpsTest {
    private final FakeNode node = new FakeNode();

    @Test
    void withABareQuorumAClumpGoesInPartsAndItsNoticesWithTheLast() {
        missOneMember();
        var client = node.connect(node.bank);
        var slice = node.slice(node.bank, 2, 0, "oldest");
        client.publish(slice);
        int replies = client.replies.size();
        var notices = new AtomicInteger();
        node.certify(slice);
        node.serving.afterAcknowledging(slice.header(), notices::incrementAndGet);

        assertThat(partsOfAClump()).isEqualTo(Clumps.MAX_PARTS);
        node.shardTasks.remove().run();
        assertThat(client.replies).hasSize(replies + 1);
        while (!node.shardTasks.isEmpty()) {
            assertThat(notices).hasValue(0);
            node.shardTasks.remove().run();
        }
        assertThat(notices).hasValue(1);
        assertThat(node.serving.shard(0).heights.of(1)).isEqualTo(node.height(1));
    }

    @Test
    void aTurnWithADecisionStaysWhole() {
        missOneMember();
        node.createTopic("more", 1);

        assertThat(partsOfAClump()).isOne();
    }

    @Test
    void soDoesEveryTurnWhileNobodyIsMissed() {
        assertThat(tasksForAClump()).isOne();
    }

    @Test
    void andEveryTurnOfALastingLoad() {
        missOneMember();
        for (int turn = 0; turn < 50; turn++) {
            tasksForAClump();
            node.runShard();
        }

        assertThat(partsOfAClump()).isOne();
    }

    private void missOneMember() {
        node.serving.missed(0b10);
        node.syncAndRun();
    }

    /** With a bare quorum, the first task only measures the shard's wait. */
    private int partsOfAClump() {
        int tasks = tasksForAClump();
        node.shardTasks.remove().run();
        return tasks - 1;
    }

    private int tasksForAClump() {
        node.certifyEach(1, 40);
        node.serving.finishTurn();
        return node.shardTasks.size();
    }
}
