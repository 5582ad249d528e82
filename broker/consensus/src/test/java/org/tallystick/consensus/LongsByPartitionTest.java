package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.LongsByPartition;

class LongsByPartitionTest {
    @Test
    void itHoldsIdsOnBothSidesOfAPageAndFarApart() {
        int[] ids = {0, 63, 64, 1 << 24, Integer.MAX_VALUE};
        var table = new LongsByPartition(-1);
        for (int id : ids) {
            table.put(id, 2L * id);
        }

        assertThat(table.partitions().sorted().toArray()).isEqualTo(ids);
        for (int id : ids) {
            assertThat(table.get(id)).isEqualTo(2L * id);
        }
        assertThat(new long[] {table.get(1), table.get(128), table.get(-1)}).containsOnly(-1);
    }
}
