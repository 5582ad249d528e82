package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AwaitedConsumersTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();

    AwaitedConsumersTest() {
        awaited.add(new ConsumerTrace(1, ConsumerTrace.hashOf("one"), ConsumerTrace.hashOf("desk"), 10, 25), 0);
    }

    @Test
    void aSilentConsumerIsAwaitedForItsSession() {
        awaited.onTime(10);
        assertThat(awaited.contains("one")).isTrue();
        awaited.onTime(11);
        assertThat(awaited.isEmpty()).isTrue();
    }

    @Test
    void oneThatSendsHeartbeatsIsAwaitedForItsRebalanceTimeout() {
        awaited.onHeard("one", 24);
        awaited.onTime(25);
        assertThat(awaited.contains("one")).isTrue();
        awaited.onTime(26);
        assertThat(awaited.isEmpty()).isTrue();
    }

    /** The consumer is still reading, and its next commit would undo the reset in silence. */
    @Test
    void nobodyFromOutsideResetsTheOffsetsOfItsGroup() {
        var group = new ConsumerGroup(awaited);
        var reset = new OffsetCommitRequestData().setGenerationIdOrMemberEpoch(-1);

        assertThat(group.objectionToCommit(reset, 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        awaited.onTime(11);
        assertThat(group.objectionToCommit(reset, 11)).isEqualTo(Errors.NONE);
    }

    @Test
    void consumersAreToldToJoinTogetherUnlessOneStaysAwayForAThirdOfASession() {
        var pair = new AwaitedConsumers();
        var withOneDead = new AwaitedConsumers();
        for (String id : List.of("one", "two")) {
            var trace = new ConsumerTrace(1, ConsumerTrace.hashOf(id), 0, 6000, 60_000);
            pair.add(trace, 0);
            withOneDead.add(trace, 0);
        }

        CompletableFuture<Errors> first = pair.holdHeartbeat("one", 100);
        CompletableFuture<Errors> lonely = withOneDead.holdHeartbeat("one", 100);
        withOneDead.onTime(2099);
        assertThat(List.of(first, lonely)).noneMatch(CompletableFuture::isDone);

        withOneDead.onTime(2100);
        assertThat(List.of(pair.holdHeartbeat("two", 900), first, lonely))
                .allMatch(answer -> answer.getNow(Errors.NONE) == Errors.REBALANCE_IN_PROGRESS);
    }

    @Test
    void aNewcomerTakesThePlaceOnlyOfItsOwnInstance() {
        assertThat(awaited.remove("", null)).isFalse();
        assertThat(awaited.remove("", "another desk")).isFalse();
        assertThat(awaited.remove("", "desk")).isTrue();
    }
}
