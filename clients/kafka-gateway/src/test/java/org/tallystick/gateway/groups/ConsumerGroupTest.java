package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.AmpleMemory;
import org.tallystick.gateway.wire.ConnectionHandle;

class ConsumerGroupTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();
    private final ConsumerGroup group = new ConsumerGroup(awaited);
    private final List<Long> lastHeard = new ArrayList<>();
    private final ConsumerGroup running = new ConsumerGroup(new AwaitedConsumers(), lastHeard::add);

    @Test
    void aGroupIsNotEmptyWhileItsConsumersAreAwaited() {
        awaited.add(new ConsumerTrace(1, 2, 0, 45_000, 300_000), 0);

        assertThat(group.describe().groupState()).isEqualTo("PreparingRebalance");
    }

    @Test
    void aConsumerThatTheGatewayHasDismissedDoesNotEndItsGroupsRun() {
        join(null);

        running.endGeneration(2000);
        running.onTime(60_000);

        assertThat(lastHeard).containsExactly(Long.MIN_VALUE);
    }

    /** librdkafka drops its ID in a long outage, and a heartbeat that it sent before that is taken afterwards. */
    @Test
    void aHeartbeatJustAfterAnOutageDoesNotShowThatItsConsumerHasKeptItsId() {
        String id = join(null);
        long outageAtMillis = 2000;

        running.heartbeat(id, null, running.generation(), outageAtMillis + 100);
        running.onTime(60_000);

        assertThat(lastHeard).singleElement().matches(millis -> millis <= outageAtMillis);
    }

    /** It commits before it joins again, and would stop for good if it were told of a twin. */
    @Test
    void aStaticMemberThatHasDroppedItsIdIsNotFencedByItsEarlierSelf() {
        join("one");
        var commit = new OffsetCommitRequestData().setGroupInstanceId("one");

        assertThat(running.objectionToCommit(commit.setMemberId(""), 2000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(running.objectionToCommit(commit.setMemberId("twin"), 2000)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    private String join(@Nullable String instanceId) {
        var terms = new JoinGroupRequestData()
                .setGroupId("billing")
                .setGroupInstanceId(instanceId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(10_000);
        terms.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
        var caller = new GroupCoordinator.Caller(
                "desk",
                "",
                AmpleMemory.SHARE,
                new ConnectionHandle(1, () -> {}),
                ClientSoftware.UNNAMED,
                true,
                true,
                false);
        var answer = running.join(terms, (short) 2, caller, new OfferedIds(), 0);
        running.onTime(1000);
        return answer.resultNow().memberId();
    }
}
