package org.tallystick.bench.broker.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.SubscriberGroup;
import org.tallystick.bench.workload.Workload;
import org.tallystick.faults.control.Fault;

class KafkaLimitsTest {
    private static final StreamSpec PEAK = new StreamSpec(
            "trade",
            400,
            15,
            38,
            new StreamSpec.Skew(0, 0, 0),
            List.of(),
            1,
            List.of(),
            0,
            List.of(new SubscriberGroup(4, 500, List.of(), List.of())));

    @Test
    void tooManyClientsAreRefusedWithAScaleThatFits() {
        var limits = new KafkaLimits(20_000, Long.MAX_VALUE);
        Workload peak = workload(List.of(), List.of());

        assertThatThrownBy(() -> limits.requireRoomFor(peak))
                .hasMessageContaining("17,200 Kafka clients")
                .hasMessageContaining("--client-scale 0.71");
        assertThatCode(() -> limits.requireRoomFor(peak.withScales(1, 0.71))).doesNotThrowAnyException();
    }

    @Test
    void whatCannotBeDoneToKafkaIsRefusedRatherThanSkipped() {
        KafkaLimits.requireSupported(workload(List.of(), List.of(fault(Fault.PAUSE))));

        assertThatThrownBy(() -> KafkaLimits.requireSupported(workload(List.of(), List.of(fault(Fault.TAMPER)))))
                .hasMessageContaining("'tamper'");
        assertThatThrownBy(() -> KafkaLimits.requireSupported(workload(Collections.nCopies(7, 40.0), List.of())))
                .hasMessageContaining("rtt_ms");
    }

    private static FaultSpec fault(Fault action) {
        return new FaultSpec(0, new Interval(1, 2), action, List.of(0), 0, List.of(), 0);
    }

    private static Workload workload(List<Double> rttMs, List<FaultSpec> faults) {
        return new Workload(1, 1, 1, 10, 1, 5, null, rttMs, List.of(PEAK), faults);
    }
}
