package org.tallystick.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.Recorder;

/** Histories of many blocks, written by several threads. {@code -Dhistory.messages=20000000} gives the peak's size. */
class LargeHistoryTest {
    private static final int MESSAGES = Integer.getInteger("history.messages", 200_000);
    private static final int PARTITIONS = 6_000;
    private static final int PUBLISHERS = 38;
    private static final int COPIES = 4;
    private static final int MEMBERS = 7;

    @TempDir
    Path directory;

    @Test
    void oneAlteredDeliveryIsFoundAmongAllTheRest() throws IOException {
        // Zipf's law, so that the busiest partition holds a ninth of the messages.
        double weights = IntStream.rangeClosed(1, PARTITIONS)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        int[] sizes = IntStream.rangeClosed(1, PARTITIONS)
                .map(rank -> (int) Math.ceil(MESSAGES / weights / rank))
                .toArray();
        try (var recorder = Recorder.create(directory, "load")) {
            IntStream.range(0, COPIES).parallel().forEach(thread -> {
                for (int partition = thread; partition < PARTITIONS; partition += COPIES) {
                    recordCleanPartition(recorder, partition, sizes[partition]);
                }
            });
            recorder.accepted(COPIES, new ObservedMessage(77, 0, 0, 666), 0, 0);
        }

        long startNanos = System.nanoTime();
        HistoryVerdict verdict = HistoryChecker.judge(directory, CheckRules.forMembers(MEMBERS));
        System.out.printf(
                "Judged %,d bytes in %.1f s%n",
                Files.size(directory.resolve("load.history")), (System.nanoTime() - startNanos) / 1e9);

        long total = IntStream.of(sizes).sum();
        assertThat(verdict.violations())
                .isEqualTo(Map.of(Violation.DIFFERENT_BYTES, 1L, Violation.NEVER_PUBLISHED, 1L));
        assertThat(verdict.acknowledged()).isEqualTo(total);
        assertThat(verdict.delivered()).isEqualTo(COPIES * total + 1);
        assertThat(verdict.readBack()).isEqualTo(MEMBERS * total);
    }

    @Test
    void aMissingCutOrDamagedFileIsRefusedRatherThanPassed() throws IOException {
        var rules = CheckRules.forMembers(MEMBERS);
        assertThatThrownBy(() -> HistoryChecker.judge(directory, rules)).hasMessageContaining("no history file");

        try (var recorder = Recorder.create(directory, "load")) {
            recordCleanPartition(recorder, 0, 1_000);
            assertThatThrownBy(() -> HistoryChecker.judge(directory, rules)).hasMessageContaining("never closed");
        }
        assertThat(HistoryChecker.judge(directory, rules).isClean()).isTrue();

        Path file = directory.resolve("load.history");
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, 1_000));
        assertThatThrownBy(() -> HistoryChecker.judge(directory, rules)).hasMessageContaining("cut off");
        bytes[1_000] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> HistoryChecker.judge(directory, rules)).hasMessageContaining("damaged");
    }

    private static void recordCleanPartition(Recorder recorder, int partition, int messages) {
        long now = System.currentTimeMillis();
        for (int offset = 0; offset < messages; offset++) {
            var message = new ObservedMessage(
                    partition, offset % PUBLISHERS, offset / PUBLISHERS, Fingerprint.of(partition + "/" + offset));
            recorder.sent(message, now);
            recorder.acknowledged(message, offset, offset / 3, now);
            for (int subscriber = 0; subscriber < COPIES; subscriber++) {
                recorder.accepted(subscriber, message, offset, offset / 3);
            }
            for (int member = 0; member < MEMBERS; member++) {
                recorder.readBack(member, message, offset, offset / 3);
            }
        }
    }
}
