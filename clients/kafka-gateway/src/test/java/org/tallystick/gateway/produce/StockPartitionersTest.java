package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StockPartitionersTest {
    /** The partitions are those that kafkajs 2.2.4 picks among 1,000. */
    @ParameterizedTest
    @CsvSource({
        "'', 681, 684",
        "a, 524, 815",
        "ab, 434, 235",
        "abc, 107, 907",
        "abcd, 100, 264",
        "container 4711, 385, 524",
        "Zürich–Genève €, 298, 814"
    })
    void itKnowsBothChoicesAndNoOther(String key, int byDefault, int byLegacy) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);

        assertThat(IntStream.range(0, 1000).filter(partition -> StockPartitioners.mayChoose(bytes, partition, 1000)))
                .containsExactlyInAnyOrder(byDefault, byLegacy);
    }
}
