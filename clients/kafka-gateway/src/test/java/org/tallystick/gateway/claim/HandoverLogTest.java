package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.log.Limits;

class HandoverLogTest {
    /** Its batch would otherwise stay charged to its user for good. */
    @Test
    void anEntryThatComesAfterTheClaimIsLostFails() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        log.fail(new ServedElsewhereException("replaced"));

        assertThat(log.append(new byte[1], Long.MAX_VALUE)).isCompletedExceptionally();
    }

    /** That what is needed for longer is appended again is for {@code StoredRunsTest} to show. */
    @Test
    void anEntryReachesTheSuccessorUntilTheMostThatAreKeptHaveFollowedIt() {
        var writes = new ArrayList<byte[]>();
        var first = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        var _ = first.append(new byte[] {1}, Long.MAX_VALUE);
        for (int n = 1; n <= HandoverLog.MAX_ENTRIES; n++) {
            var _ = first.append(new byte[0], Long.MAX_VALUE);
            if (n % 200 == 0) {
                writes.add(first.encode());
                first.onWritten(writes.size() - 1);
            }
        }
        var second = new HandoverLog(
                offset -> CompletableFuture.completedFuture(Optional.of(writes.get((int) offset))), () -> {});

        second.restore(writes.getLast(), Runnable::run).join();

        assertThat(second.takeInherited().getFirst()).containsExactly(1);
    }

    @Test
    void aWriteOfTheLargestEntriesAndNotesFitsTheRegister() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        for (HandoverLog.Note note : HandoverLog.Note.values()) {
            var _ = log.setNote(note, new byte[note.maxBytes]);
        }
        for (int n = 0; n < 2_000; n++) {
            var _ = log.append(new byte[Limits.KIB], Long.MAX_VALUE);
        }
        for (int n = 0; log.hasRoomForMark(n); n++) {
            var _ = log.setMark(n, new byte[HandoverLog.MAX_MARK_BYTES], Long.MAX_VALUE);
        }

        assertThat(log.encode().length)
                .as("with room for the list of pages and the holder")
                .isLessThan(Limits.MIB - 32 * Limits.KIB);
    }

    /** Such a write precedes each batch of some producers, and is kept for a month. */
    @Test
    void aWriteOfAMarkAloneRepeatsNothingElse() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        var _ = log.setNote(HandoverLog.Note.CONSUMERS, new byte[100_000]);
        var _ = log.append(new byte[Limits.KIB], Long.MAX_VALUE);
        log.encode();
        log.onWritten(0);

        var _ = log.setMark(1, new byte[HandoverLog.MAX_MARK_BYTES], Long.MAX_VALUE);

        assertThat(log.encode().length).isLessThan(100);
    }

    @Test
    void marksThatComeAndGoLeaveNothingInAWrite() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        log.encode();
        log.onWritten(0);

        for (int key = 0; key < 50; key++) {
            log.removeMark(key - 1);
            var _ = log.setMark(key, new byte[HandoverLog.MAX_MARK_BYTES], Long.MAX_VALUE);
        }

        assertThat(log.encode().length).isLessThan(100);
    }

    /** Its offset may since hold anything. */
    @Test
    void aPageThatARecoveryHasLostIsNotListedAndItsEntriesAreAskedForAgain() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        IntStream.range(0, 500).forEach(_ -> log.append(new byte[1], Long.MAX_VALUE));
        log.encode();
        log.onWritten(7);
        log.whenEntriesAreLost(() -> log.append(new byte[] {42}, Long.MAX_VALUE));

        log.onWritesLost(6);

        var next = new HandoverLog(_ -> CompletableFuture.failedFuture(new AssertionError()), () -> {});
        next.restore(log.encode(), Runnable::run).join();
        assertThat(next.takeInherited()).containsExactly(new byte[] {42});
    }

    /** A write that fails may be in the log or not. A mark that went missing could let a request be logged twice. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100, 3_000})
    void aSuccessorFindsAllThatTheLastWriteStoodForAndNoEarlierMark(int keys) {
        var random = new Random(keys);
        var writes = new ArrayList<byte[]>();
        LongFunction<CompletableFuture<Optional<byte[]>>> earlier =
                offset -> CompletableFuture.completedFuture(Optional.of(writes.get((int) offset)));
        var log = new HandoverLog(earlier, () -> {});
        var marks = new HashMap<Integer, byte[]>();
        int entries = 0;
        for (int step = 0; step < 1_000; step++) {
            for (int n = random.nextInt(20); n > 0; n--) {
                int key = random.nextInt(keys);
                byte[] value = random.nextInt(5) == 0
                        ? new byte[0]
                        : ByteBuffer.allocate(Long.BYTES)
                                .putLong(random.nextLong())
                                .array();
                if (value.length == 0) {
                    log.removeMark(key);
                } else {
                    var _ = log.setMark(key, value, Long.MAX_VALUE);
                }
                marks.put(key, value);
            }
            if (random.nextInt(4) == 0) {
                var _ = log.append(new byte[1], Long.MAX_VALUE);
                entries++;
            }
            byte[] write = log.encode();
            if (random.nextInt(8) == 0) {
                continue;
            }
            writes.add(write);
            if (random.nextInt(8) != 0) {
                log.onWritten(writes.size() - 1);
            }

            var next = new HandoverLog(earlier, () -> {});
            next.restore(write, Runnable::run).join();
            assertThat(next.takeInherited()).hasSize(entries);
            assertThat(marks.keySet().stream().filter(key -> {
                        byte[] found = next.mark(key);
                        return found == null
                                ? marks.getOrDefault(key, new byte[0]).length > 0
                                : !Arrays.equals(found, marks.get(key));
                    }))
                    .isEmpty();
            log = random.nextInt(50) == 0 ? next : log;
        }
    }

    @Test
    void aSuccessorReadsManyPagesInFewRoundsAndKeepsTheirOrder() {
        var writes = new ArrayList<byte[]>();
        var first = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        for (int n = 0; n < 20_000; n++) {
            var _ = first.append(ByteBuffer.allocate(Integer.BYTES).putInt(n).array(), Long.MAX_VALUE);
            if (n % 200 == 199) {
                writes.add(first.encode());
                first.onWritten(writes.size() - 1);
            }
        }
        var answers = new ArrayList<Runnable>();
        var second = new HandoverLog(
                offset -> new CompletableFuture<Optional<byte[]>>()
                        .completeAsync(() -> Optional.of(writes.get((int) offset)), answers::add),
                () -> {});

        CompletableFuture<Void> restored = second.restore(writes.getLast(), Runnable::run);
        for (int round = 0; round < 10; round++) {
            var due = List.copyOf(answers);
            answers.clear();
            due.reversed().forEach(Runnable::run);
        }

        assertThat(restored).isCompleted();
        assertThat(second.takeInherited())
                .map(entry -> ByteBuffer.wrap(entry).getInt())
                .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
    }
}
