package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerIdsTest {
    /** Among so many, 42 random bits would repeat about 16 times. */
    private static final int COUNT = 12_000_000;

    @Test
    void aProcessGivesNoIdOutTwice() {
        long process = 5L << 50;
        var ids = new ProducerIds(process, -COUNT / 2);
        long first = ids.peek();

        long[] all = LongStream.range(0, COUNT).map(_ -> ids.next(0)).sorted().toArray();

        assertThat(IntStream.range(1, COUNT).filter(n -> all[n] == all[n - 1])).isEmpty();
        assertThat(ProducerIds.isAtOrAfter(first, all[0])).isTrue();
        assertThat(ProducerIds.isAtOrAfter(first, all[COUNT - 1])).isTrue();
        assertThat(ProducerIds.isAtOrAfter(ids.peek(), all[0])).isFalse();
        assertThat(ProducerIds.isAtOrAfter(ids.peek(), all[COUNT - 1])).isFalse();
        assertThat(ProducerIds.isAtOrAfter(first, new ProducerIds(6L << 50, 0).next(0)))
                .isFalse();
    }
}
