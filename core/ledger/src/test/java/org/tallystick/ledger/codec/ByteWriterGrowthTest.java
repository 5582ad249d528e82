package org.tallystick.ledger.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByteWriterGrowthTest {
    @Test
    void aBufferOfOneGibGrowsByMoreThanTheNextWrite() {
        assertThat(ByteWriter.grownLength(1 << 30, (1 << 30) + 8)).isGreaterThan(2_000_000_000);
    }
}
