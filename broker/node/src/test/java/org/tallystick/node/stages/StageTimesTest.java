package org.tallystick.node.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;

class StageTimesTest {
    private long nowMicros = 1_000_000_000;
    private final StageTimes times = new StageTimes(new SimpleMeterRegistry(), () -> nowMicros / 1000);

    @Test
    void eachSecondKeepsItsThreeSlowestSlices() {
        for (long micros : List.of(5L, 90L, 7L, 80L, 100L, 6L)) {
            times.record(new StageTimes.TracedSlice(0, 1, 0, 1, 0, 1, true, micros, Map.of(Stage.COMMIT, micros)));
        }
        assertThat(times.since(0)).isEmpty();
        nowMicros += 1_000_000;

        assertThat(times.since(0)).singleElement().satisfies(second -> {
            assertThat(second.slowest())
                    .extracting(StageTimes.TracedSlice::totalMicros)
                    .containsExactly(100L, 90L, 80L);
            assertThat(second.stages()).containsEntry(Stage.COMMIT, new StageTimes.Percentiles(6, 7, 100, 100));
        });
    }

    @Test
    void itKeepsFiveMinutesInOrderEvenIfTheClockIsSetBack() {
        recordForSeconds(400);
        assertThat(times.since(0)).hasSize(300);

        nowMicros -= 100_000_000;
        recordForSeconds(200);

        assertThat(times.since(0))
                .extracting(StageTimes.Second::atMillis)
                .hasSize(300)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    private void recordForSeconds(int seconds) {
        for (int i = 0; i < seconds; i++) {
            times.record(Stage.SYNC, 1);
            nowMicros += 1_000_000;
        }
    }

    @Test
    void ofTooManySlicesThatWaitTheOldestIsRecordedAsItStands(@TempDir Path folder) {
        var ignored = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, _, _) -> null);
        NodeConfig config = NodeConfig.read(Founding.onLoopback(folder, 4).configFile(0));
        var replica = new Replica(config.seat(), Tuning.DEFAULT, 1, RecoveredState.EMPTY, ignored);
        var tracer = new SliceTracer(Generation.founding(4), () -> nowMicros, () -> nowMicros / 1000, times);
        PublisherId publisher =
                new PublisherId(new AppId(0, "desk", config.keys().publicKeys()), 1);

        for (int sequence = 0; sequence <= 4096; sequence++) {
            nowMicros += 10_000;
            tracer.onAdmitted(new SliceHeader(publisher, 1, 1, sequence, 1, Digest.of(new byte[Digest.BYTES])), 7)
                    .accept(replica);
        }
        nowMicros += 1_000_000;

        assertThat(times.since(0))
                .flatExtracting(StageTimes.Second::slowest)
                .singleElement()
                .satisfies(slice -> {
                    assertThat(slice.isAcknowledged()).isFalse();
                    assertThat(slice.stageMicros())
                            .isEqualTo(Map.of(Stage.ADMISSION, 7L, Stage.INTAKE, 0L, Stage.PROPOSE, 4096 * 10_000L));
                });
    }

    @Test
    void theSampleIsEverythingWhenThereIsLittleAndAbout100ASecondWhenThereIsMuch() {
        var sampler = new Sampler(() -> nowMicros);

        assertThat(picksInASecond(sampler, 50)).isEqualTo(50);
        picksInASecond(sampler, 100_000);
        assertThat(picksInASecond(sampler, 100_000)).isBetween(90, 110);
        picksInASecond(sampler, 2_000);
        picksInASecond(sampler, 50);
        assertThat(picksInASecond(sampler, 50)).isEqualTo(50);
    }

    private int picksInASecond(Sampler sampler, int events) {
        int picks = 0;
        for (int i = 0; i < events; i++) {
            nowMicros += 1_000_000 / events;
            picks += sampler.picks() ? 1 : 0;
        }
        return picks;
    }
}
