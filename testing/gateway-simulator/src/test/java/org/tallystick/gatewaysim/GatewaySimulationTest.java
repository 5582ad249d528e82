package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** For other seeds, set {@code -Dseeds=7,100..200}. With {@code -Dtrace}, it prints every message and fault. */
class GatewaySimulationTest {
    static LongStream seeds() {
        return Stream.of(System.getProperty("seeds", "1..12").split(",", -1))
                .map(range -> range.split("[.][.]", -1))
                .flatMapToLong(
                        ends -> LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1])));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void recordsAreLoggedOnceAndReadByOneOwnerWhoResumesAtItsCommit(long seed) throws Throwable {
        run(GatewaySimulation.class, seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void loneReadersSkipNothingAndUndoNoConfirmedSaveOrReset(long seed) throws Throwable {
        run(ReaderSimulation.class, seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norDoSubscribersThatShareATopicAndNoPartitionHasTwoOfThem(long seed) throws Throwable {
        run(ReaderSimulation.Shared.class, seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noOffsetShowsTwoRecordsAndNoConsumerSkipsOneThroughRecoveriesWithLosses(long seed) throws Throwable {
        run(LossSimulation.class, seed);
    }

    @Test
    void aSeedReplaysExactly() throws Throwable {
        assertThat(run(ReaderSimulation.Shared.class, 0)).isEqualTo(run(ReaderSimulation.Shared.class, 0));
        assertThat(run(GatewaySimulation.class, 0)).isEqualTo(run(GatewaySimulation.class, 0));
    }

    @Test
    void aCompactedTopicKeepsAKeyThatWasLastWritten31DaysAgo() throws Throwable {
        run(MonthOfSilence.class, 1);
    }

    private static long run(Class<?> story, long seed) throws Throwable {
        return GatewayTraces.run(story, seed, System.getProperty("trace") == null ? null : System.out::println);
    }
}
