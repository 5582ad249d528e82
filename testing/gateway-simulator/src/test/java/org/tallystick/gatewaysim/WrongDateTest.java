package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;

/** How a gateway whose machine has a wrong date judges records' timestamps. */
class WrongDateTest extends GatewayStory {
    private static final Duration ERROR = Duration.ofHours(2);

    @Test
    void oneThatIsBehindTakesThePresentTime() {
        SimulatedGateway gateway = takeOverWith(ERROR.negated(), startWithTheTopic());

        assertThat(produce(gateway, stamped(newProducer(gateway), Duration.ZERO)))
                .isEqualTo(Errors.NONE);
    }

    /** Consumers would be shown another timestamp. */
    @Test
    void oneThatIsAheadDoesNotTakeItsOwnTime() {
        SimulatedGateway gateway = takeOverWith(ERROR, startWithTheTopic());

        assertThat(produce(gateway, stamped(newProducer(gateway), ERROR))).isEqualTo(Errors.INVALID_TIMESTAMP);
        assertThat(produce(gateway, stamped(newProducer(gateway), Duration.ZERO)))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void oneThatIsBehindRecognisesARetryThatIsStampedAnew() {
        SimulatedGateway holder = startWithTheTopic();
        long producer = newProducer(holder);
        assertThat(produce(holder, ClientSoftware.UNNAMED, stamped(producer, Duration.ZERO)))
                .isEqualTo(Errors.NONE);

        SimulatedGateway gateway = takeOverWith(Duration.ofSeconds(-90), holder);

        assertThat(produce(gateway, ClientSoftware.UNNAMED, stamped(producer, Duration.ZERO)))
                .isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("pay");
    }

    private SimulatedGateway startWithTheTopic() {
        SimulatedGateway holder = startGateway(0);
        createTopic(holder, 1, Duration.ofDays(1));
        return holder;
    }

    private SimulatedGateway takeOverWith(Duration clockError, SimulatedGateway holder) {
        SimulatedGateway standby = startGateway(1, clockError);
        holder.kill();
        pass(Duration.ofSeconds(5));
        return standby;
    }

    private ProduceRequestData stamped(long producer, Duration ahead) {
        var record = new SimpleRecord(simulation.world.trueDateMillis() + ahead.toMillis(), Utils.utf8("pay"));
        return SimulatedProducer.requestFor(
                TOPIC, 0, MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, 0, record));
    }
}
