package org.tallystick.gateway.kafkajs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.ledger.codec.ByteWriter;

class TriedStampsTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
    private static final Duration IDLE = Duration.ofSeconds(10);

    private final TriedStamps stamps = new TriedStamps(IDLE, TriedStampsTest::secretFor);

    private static IncomingBatch batch(long producer, int sequence, long... millis) {
        List<Content> contents = LongStream.of(millis)
                .mapToObj(one -> new Content(null, null, List.of(), one))
                .toList();
        return new IncomingBatch(producer, (short) 0, sequence, contents, 1);
    }

    @Test
    void theNextGatewayKnowsTheFirstTryOfTheLatestBatchHoweverManyFollowIt() {
        byte[] note = stamps.add(PARTITION, batch(7, 0, 900), 900);
        for (long now = 1_000; now < 1_100; now++) {
            note = stamps.add(PARTITION, batch(7, 1, 5, now, 99_999), now);
        }

        var next = new TriedStamps(IDLE, TriedStampsTest::secretFor);
        next.inherit(note);

        assertThat(next.of(PARTITION, batch(7, 1)))
                .hasSize(8)
                .startsWith(1_000L)
                .endsWith(1_099L);
        assertThat(next.of(PARTITION, batch(8, 1))).isEmpty();
    }

    @Test
    void theNoteStaysWithinItsLimitAndShrinksAgain() {
        for (int producer = 0; producer < 3_000; producer++) {
            assertThat(stamps.add(PARTITION, batch(producer, 0, 1), 1).length)
                    .isLessThanOrEqualTo(Note.STAMPS.maxBytes);
        }

        assertThat(stamps.add(PARTITION, batch(7, 1, 20_000), 20_000)).hasSizeLessThan(100);
    }

    @Test
    void theNoteDoesNotShowATimestamp() {
        long stampMillis = 0x0123456789AL;

        byte[] note = stamps.add(PARTITION, batch(7, 0, stampMillis), 900);

        assertThat(HexFormat.of().formatHex(note))
                .doesNotContain(HexFormat.of()
                        .formatHex(new ByteWriter().i64(stampMillis).toArray()));
        assertThat(stamps.of(PARTITION, batch(7, 0))).containsExactly(stampMillis);
    }

    private static byte[] secretFor(String purpose) {
        return new ByteWriter()
                .i64(new SplittableRandom(purpose.hashCode()).nextLong())
                .toArray();
    }
}
