package org.tallystick.ledger.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TagKeyTest {
    private final Digest counting = Digest.fromHex("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
    private final TagKey key = new TagKey(counting);
    private final byte[] tags = new byte[3 + TagKey.TAG_BYTES];

    /** The expected value is from {@code openssl mac SIPHASH}. */
    @Test
    void aTagIsSipHashWithSixteenBytesOfOutput() {
        key.tag(counting, tags, 3);
        assertThat(tags).asHexString().isEqualTo("0000007C3956CA5EEAFC3E363E9D556546EB68");
    }

    @Test
    void itPassesForNoOtherKeyOrMessageAndWithNoChangedBit() {
        key.tag(counting, tags, 3);
        assertThat(new TagKey(new Digest(counting.a(), 0, 0, 0)).verifies(counting, tags, 3))
                .isFalse();
        assertThat(key.verifies(new Digest(counting.a(), counting.b(), counting.c(), 0), tags, 3))
                .isFalse();
        for (int bit = 0; bit < Byte.SIZE * TagKey.TAG_BYTES; bit++) {
            byte[] changed = tags.clone();
            changed[3 + bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(key.verifies(counting, changed, 3)).isFalse();
        }
        assertThat(key.verifies(counting, tags, 3)).isTrue();
    }
}
