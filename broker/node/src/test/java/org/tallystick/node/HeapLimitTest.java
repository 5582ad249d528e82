package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.node.local.LaunchOptions;

/** The figures are those of docs/guides/sizing.md. */
class HeapLimitTest {
    private static final long BYTES_PER_ABUSED_PARTITION = 75_000 + 27_000;
    private static final long BYTES_PER_DELETED_PARTITION = 3_000;
    private static final long ROW_STOCKS_BYTES = 400_000_000;
    private static final long OTHER_BYTES = 1_100_000_000;

    @Test
    void onTheMachineThatTheGuideAsksForTheHeapHoldsWhatTwoLiarsCanPutInEveryPartition() throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(LaunchOptions.defaultJvmOptions());
        command.addAll(List.of("-XX:MaxRAM=12g", "-XX:+PrintFlagsFinal", "-version"));

        Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
        String flags = new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        Matcher heap = Pattern.compile(" MaxHeapSize += (\\d+)").matcher(flags);

        assertThat(heap.find()).as(flags).isTrue();
        assertThat(Long.parseLong(heap.group(1))).isGreaterThan(Preflight.MIN_HEAP_BYTES);
    }

    @Test
    void soDoesTheSmallestHeapThatANodeStartsWith() {
        long ofAGroup = Catalog.MAX_PARTITIONS_PER_GROUP * BYTES_PER_ABUSED_PARTITION
                + (Catalog.MAX_HOSTED_PER_GROUP - Catalog.MAX_PARTITIONS_PER_GROUP) * BYTES_PER_DELETED_PARTITION
                + OTHER_BYTES;
        for (int groups : List.of(1, 2, 8, 143)) {
            assertThat(Preflight.minHeapBytes(groups)).isGreaterThan(groups * ofAGroup + ROW_STOCKS_BYTES);
        }
    }
}
