package org.tallystick.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.roster.AppId;

class FetchBuffersTest {
    /** The name is not valid, so starting to read it fails before any client is needed. */
    private static final TopicPartition PARTITION = new TopicPartition("not valid", 0);

    private static final Position AT_FIVE =
            Position.after(PARTITION, new ChainHead(1, 1, 5, 0, 0, Records.hashOf(new byte[0])));

    private final EmbeddedChannel connection = new EmbeddedChannel();

    @SuppressWarnings("NullAway")
    private final FetchBuffers buffers = new FetchBuffers(
            new GatewayApp(null, "customs", new AppId(0, "desk", null)), null, connection.eventLoop(), null, () -> {});

    private Errors fetch(long offset) {
        PartitionBuffer buffer = buffers.at(PARTITION, offset);
        connection.runPendingTasks();
        Errors answer = Errors.forCode(buffer.answer(0, 1, 1, true).errorCode());
        buffers.onErrorAnswered(PARTITION);
        return answer;
    }

    @Test
    void aConsumerOnALostBranchIsToldUntilItSeeksElsewhere() {
        divergeAtFive();

        assertThat(fetch(5)).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(fetch(5)).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(fetch(2)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    }

    @Test
    void evenIfItHasPausedThePartitionMeanwhile() {
        divergeAtFive();
        assertThat(fetch(5)).isEqualTo(Errors.CORRUPT_MESSAGE);

        buffers.tidy(System.nanoTime() + TimeUnit.HOURS.toNanos(1), true);

        assertThat(fetch(5)).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    /** NEW-CORE-61. The next fetch finds the subscriber's verdict, or its next message. */
    @Test
    void aConsumerWhosePositionIsOnlyUnconfirmedIsNotStopped() {
        PartitionBuffer buffer = buffers.at(PARTITION, 5);

        buffers.live.onError(ClientException.unconfirmed(AT_FIVE));

        assertThat(fetch(5)).isNotEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(buffer.hasDiverged()).isFalse();
    }

    @Test
    void aConsumerWhosePositionCannotBeVerifiedIsStopped() {
        buffers.at(PARTITION, 5);

        buffers.live.onError(ClientException.unconfirmed(AT_FIVE));
        buffers.live.onError(new ClientException(Failure.UNVERIFIABLE, "trimmed", AT_FIVE));

        assertThat(fetch(5)).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    private void divergeAtFive() {
        buffers.at(PARTITION, 5);
        buffers.live.onError(new ClientException(Failure.DIVERGED, "lost", AT_FIVE));
    }
}
