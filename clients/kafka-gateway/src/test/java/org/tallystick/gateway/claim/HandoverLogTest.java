package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

        assertThat(log.encode().length)
                .as("with room for the list of pages and the holder")
                .isLessThan(Limits.MIB - 32 * Limits.KIB);
    }

    /** It tells a successor that no run is lost, and the gateway may die before its next write. */
    @Test
    void aNoteThatIsLeftIsNotWrittenBeforeTheEntries() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        IntStream.range(0, 5_000).forEach(_ -> log.append(new byte[1], Long.MAX_VALUE));
        log.encode();
        log.leaveNoteUnlessEntriesWait(HandoverLog.Note.RECOVERY, new byte[] {1});
        log.onWritten(0);

        var next = new HandoverLog(_ -> CompletableFuture.completedFuture(Optional.empty()), () -> {});
        next.restore(log.encode(), Runnable::run).join();

        assertThat(next.note(HandoverLog.Note.RECOVERY)).isEmpty();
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

    @Test
    void aQuietAppsWritesStaySmallThoughADaysEntriesReachTheSuccessor() {
        var writes = new ArrayList<byte[]>();
        var log = new HandoverLog(
                offset -> CompletableFuture.completedFuture(Optional.of(writes.get((int) offset))), () -> {});
        for (int minute = 0; minute < 24 * 60; minute += 15) {
            log.forgetUpTo(Duration.ofMinutes(minute).toMillis());
            var _ = log.append(new byte[100], Duration.ofMinutes(minute + 45L).toMillis());
            writes.add(log.encode());
            log.onWritten(writes.size() - 1);
        }

        log.restore(writes.getLast(), Runnable::run).join();

        assertThat(writes).allMatch(write -> write.length < 2 * Limits.KIB);
        assertThat(log.takeInherited()).hasSize(96);
    }
}
