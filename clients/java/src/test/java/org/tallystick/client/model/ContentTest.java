package org.tallystick.client.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

class ContentTest {
    private static Content valueOf(byte @Nullable [] value) {
        return new Content(null, value, List.of(), null);
    }

    @Test
    void aPlainValueHasTheDocumentedBytes() {
        assertThat(HexFormat.of().formatHex(valueOf(new byte[] {42}).encode(Compression.NONE)))
                .isEqualTo("00" + "00" + "00" + "0000" + "01" + "00000001" + "2a");
    }

    @ParameterizedTest
    @EnumSource
    void everythingSurvivesTheRoundTrip(Compression compression) {
        var full = new Content(
                new byte[] {1}, new byte[Limits.MIB], List.of(Header.of("a", "b"), new Header("a", null)), -5L);

        for (Content content : List.of(full, valueOf(null), valueOf(new byte[0]))) {
            Content decoded = Content.decode(content.encode(compression));
            assertThat(decoded.value()).isEqualTo(content.value());
            assertThat(decoded.key()).isEqualTo(content.key());
            assertThat(decoded.headers()).isEqualTo(content.headers());
            assertThat(decoded.timestampMillis()).isEqualTo(content.timestampMillis());
        }
        assertThat(full.encode(compression).length < Limits.MIB / 10).isEqualTo(compression != Compression.NONE);
    }

    @Test
    void aValueOverOneMebibyteIsRefusedEvenIfItWouldCompress() {
        assertThatThrownBy(() -> valueOf(new byte[Limits.MIB + 1]).encode(Compression.ZSTD))
                .hasMessageContaining("too large");
    }

    @ParameterizedTest
    @EnumSource(names = {"LZ4", "ZSTD"})
    void aBombIsNotUnpacked(Compression compression) {
        byte[] bomb = compression.compress(new byte[20 * Limits.MIB]);

        for (int statedLength : List.of(0, 100, 20 * Limits.MIB, Integer.MAX_VALUE)) {
            byte[] record = new ByteWriter()
                    .u8(compression.ordinal())
                    .u32(statedLength)
                    .raw(bomb)
                    .toArray();
            assertThatThrownBy(() -> Content.decode(record)).isInstanceOf(MalformedException.class);
        }
    }

    @ParameterizedTest
    @EnumSource
    void damageOnlyEverGivesAMalformedException(Compression compression) {
        byte[] record = new Content(new byte[40], new byte[400], List.of(Header.of("a", "b")), 1L).encode(compression);
        var random = new SplittableRandom(1);
        int rejected = 0;
        for (int i = 0; i < 5_000; i++) {
            byte[] damaged = Arrays.copyOf(record, i % 4 == 0 ? 1 + random.nextInt(record.length) : record.length);
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                Content.decode(damaged);
            } catch (MalformedException expected) {
                rejected++;
            }
        }
        assertThat(rejected).isGreaterThan(1_000);
    }
}
