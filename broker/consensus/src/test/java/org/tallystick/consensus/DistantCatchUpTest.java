package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;

/** One reply for each round trip would be slow from far away. Nearby, further queries would only keep partitions from the other peers. */
class DistantCatchUpTest {
    private static final long MILLISECOND = 1_000;
    private static final int RETURNING = 3;
    private static final int QUERIES = 27;

    private final MemoryGroup group = new MemoryGroup(4);
    private final MemoryGroup.Host returning = group.hosts.get(RETURNING);
    private final int[] open = new int[RETURNING];
    private int mostOpen;

    @ParameterizedTest
    @CsvSource({"5, 1", "200, 3"})
    void aDistantPeerHasUpToThreeQueriesOpen(long roundTripMillis, int expected) {
        int partitions = QUERIES * HistoryQuery.MAX_PARTITIONS;
        group.createPartitions(partitions);
        returning.isUp = false;
        for (int first = 1; first < partitions; first += HistoryQuery.MAX_PARTITIONS) {
            var some = IntStream.range(first, first + HistoryQuery.MAX_PARTITIONS);
            group.submit(0, 0, 0, some.boxed().toList(), new byte[1]);
            group.runFor(100 * MILLISECOND);
        }
        returning.reaches = (to, message) -> {
            mostOpen = Math.max(mostOpen, message instanceof HistoryQuery ? ++open[to] : 0);
            group.after(roundTripMillis * MILLISECOND, () -> returning.deliver(to, message));
            return false;
        };
        IntStream.range(0, RETURNING)
                .forEach(peer -> group.hosts.get(peer).sends = message -> {
                    open[peer] -= message instanceof HistoryReply ? 1 : 0;
                    return true;
                });

        returning.isUp = true;
        group.runUntil(() -> returning.height(partitions) > 0);

        assertThat(mostOpen).isEqualTo(expected);
    }
}
