package org.tallystick.client.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    /** Native code is unpacked into the temporary folder, so it cannot run where that is mounted noexec, or is missing as here. */
    @ParameterizedTest
    @EnumSource
    void readingNeedsNoNativeCode(Compression compression, @TempDir Path folder) throws Exception {
        Process reader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-Djava.io.tmpdir=" + folder.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LengthPrinter.class.getName(),
                        HexFormat.of().formatHex(valueOf(new byte[200]).encode(compression)))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(reader.getInputStream()).hasContent("200");
        assertThat(reader.waitFor()).isZero();
    }

    static final class LengthPrinter {
        private LengthPrinter() {}

        public static void main(String[] arguments) {
            byte[] value = Content.decode(HexFormat.of().parseHex(arguments[0])).value();
            System.out.print(Objects.requireNonNull(value).length);
        }
    }

    /** A publisher that is written without the library may use any level, and a stream, whose frame states a window and no length. */
    @ParameterizedTest
    @ValueSource(ints = {-5, 1, 3, 9, 19})
    void whatZstdsOwnCodePacksIsUnpacked(int level) throws IOException {
        var random = new SplittableRandom(level);
        for (int length : List.of(1, 300, 70_000, Limits.MIB)) {
            byte[] plain = new byte[length];
            for (int i = 0; i < length; i++) {
                plain[i] = i > 50 && random.nextInt(20) > 0 ? plain[i - 50] : (byte) random.nextInt(40);
            }
            var streamed = new ByteArrayOutputStream();
            try (var out = new ZstdOutputStream(streamed, level).setChecksum(true)) {
                out.write(plain);
            }

            assertThat(Compression.ZSTD.decompress(Zstd.compress(plain, level), length))
                    .isEqualTo(plain);
            assertThat(Compression.ZSTD.decompress(streamed.toByteArray(), length))
                    .isEqualTo(plain);
        }
    }
}
