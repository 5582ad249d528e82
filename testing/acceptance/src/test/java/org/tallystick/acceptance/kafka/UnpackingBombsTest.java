package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** A few compressed bytes must not cost the gateway more than the 32 MiB to which a batch may unpack. */
@SuppressWarnings("NullAway.Init")
class UnpackingBombsTest {
    private static final byte SNAPPY = 2;
    private static final byte ZSTD = 4;

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void aRecordOfMillionsOfEmptyHeadersIsRefused() throws IOException {
        assertRefused(batch(ZSTD, Zstd.compress(recordWithEmptyHeaders(16_000_000))));
    }

    @Test
    void aSnappyChunkThatClaimsAGibibyteIsRefusedWithAHeaderAndWithout() throws IOException {
        byte[] framed = snappyChunkClaiming(1 << 30);
        assertRefused(batch(SNAPPY, framed));
        assertRefused(batch(SNAPPY, Arrays.copyOfRange(framed, 20, framed.length)));
    }

    private static void assertRefused(MemoryRecords records) throws IOException {
        int port = GatewayRig.freePort();
        // The gateway would otherwise only hang up, and not say that it ran out of memory.
        var environment = Map.of("TALLY_NO_BUILD", "1", "TALLY_JAVA_OPTS", "-Xmx1g -XX:+ExitOnOutOfMemoryError");
        Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
        try (var gateway = TallyProcess.tally(folder, environment, "gateway --port " + port + " --profile " + app)
                        .awaitOutput("ready:");
                var rawKafkaClient = new RawKafkaClient(port)) {
            String outcome;
            try {
                outcome = rawKafkaClient.produce(gatewayRig.topic(1), records);
            } catch (IOException e) {
                outcome = "hung up";
            }
            assertThat(gateway.hasSaid("OutOfMemoryError"))
                    .as("a batch of %d bytes used up a heap of 1 GiB", records.sizeInBytes())
                    .isFalse();
            assertThat(outcome).isIn("MESSAGE_TOO_LARGE", "INVALID_RECORD");
        }
    }

    private static byte[] recordWithEmptyHeaders(int count) {
        // Attributes, timestamp and offset, then a null key and a null value.
        var body = ByteBuffer.allocate(2 * count + 16).put(new byte[] {0, 0, 0, 1, 1});
        ByteUtils.writeVarint(count, body);
        for (int n = 0; n < count; n++) {
            body.put((byte) 0).put((byte) 1);
        }
        var record = ByteBuffer.allocate(body.flip().remaining() + 5);
        ByteUtils.writeVarint(body.remaining(), record);
        return Utils.toArray(record.put(body).flip());
    }

    private static byte[] snappyChunkClaiming(int bytes) {
        var chunk = ByteBuffer.allocate(8);
        ByteUtils.writeUnsignedVarint(bytes, chunk);
        return ByteBuffer.allocate(28)
                .put(new byte[] {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0})
                .putInt(1)
                .putInt(1)
                .putInt(chunk.capacity())
                .put(chunk.array())
                .array();
    }

    /** A batch that says that it has one record, with this as its compressed body. */
    private static MemoryRecords batch(byte codec, byte[] body) {
        int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        int checked = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        var batch = ByteBuffer.allocate(headerBytes + body.length)
                .put(RawKafkaClient.records(Compression.NONE, 1, 0, 0, "")
                        .buffer()
                        .limit(headerBytes))
                .put(body)
                .putInt(Long.BYTES, headerBytes + body.length - Long.BYTES - Integer.BYTES)
                .putShort(checked, codec);
        var crc = new CRC32C();
        crc.update(batch.array(), checked, batch.capacity() - checked);
        return MemoryRecords.readableRecords(batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue())
                .flip());
    }
}
