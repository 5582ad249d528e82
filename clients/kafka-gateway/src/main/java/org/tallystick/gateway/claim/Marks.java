package org.tallystick.gateway.claim;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Register;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.gateway.claim.MarkWrites.Mark;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * Tiny values by key that the app's next gateway must know, each for some minutes. None is dropped before its time.
 *
 * <p>They change with every request of some producers. So they have a register of their own, whose writes are kept only briefly. Every
 * write is a compare-and-set, and {@link MarkWrites} says what it holds. The claim's thread does all the work.
 */
public final class Marks {
    /** As many as one write can hold. */
    public static final int MAX_MARKS = 28_000;

    private final Register register;
    private final MarkCipher cipher;
    private final ServingClaim claim;
    private final Executor thread;
    private final Map<Long, Mark> all = new HashMap<>();
    private final MarkWrites writes = new MarkWrites();

    /** Its last write. Null before the first, and after one that has failed. */
    private @Nullable Version own;

    /** The last that a write of this process has shown. */
    private long recovery;

    private boolean hasInherited;
    private boolean isWriting;

    /** Completes with the write after the one that is under way. Null if nobody waits for that. */
    private @Nullable CompletableFuture<Void> next;

    /** @param key what the app's gateways encrypt them with */
    public Marks(Register register, byte[] key, ServingClaim claim, Executor thread) {
        this.cipher = new MarkCipher(key);
        this.register = register;
        this.claim = claim;
        this.thread = thread;
    }

    /** Completes once it has the earlier gateways' marks, and those can set no more. Call nothing else before. */
    public CompletableFuture<Void> whenInherited() {
        return hasInherited ? CompletableFuture.completedFuture(null) : written();
    }

    public byte @Nullable [] get(long key) {
        Mark mark = all.get(key);
        return mark == null || mark.keepUntilMillis() < claim.clock().millis() ? null : mark.value();
    }

    public boolean hasRoomFor(long key) {
        if (all.size() >= MAX_MARKS) {
            dropExpired();
        }
        return all.size() < MAX_MARKS || all.containsKey(key);
    }

    /** For a mark that may be left out, unless it is there already. Those leave half of the room to the others. */
    public boolean hasSpareRoomFor(long key) {
        if (all.size() >= MAX_MARKS / 2 && !all.containsKey(key)) {
            dropExpired();
        }
        return all.size() < MAX_MARKS / 2 || all.containsKey(key);
    }

    /** Completes once this value or a later one is certified. Ask {@link #hasRoomFor} first. */
    public CompletableFuture<Void> set(long key, byte[] value, long keepUntilMillis) {
        all.put(key, new Mark(key, value, keepUntilMillis));
        return written();
    }

    /** That goes with the next write. Until then a later gateway may find it. */
    public void remove(long key) {
        all.remove(key);
    }

    private void dropExpired() {
        long nowMillis = claim.clock().millis();
        all.values().removeIf(mark -> mark.keepUntilMillis() < nowMillis);
    }

    private CompletableFuture<Void> written() {
        CompletableFuture<Void> result = next == null ? new CompletableFuture<>() : next;
        next = result;
        writeIfAwaited();
        return result;
    }

    private void writeIfAwaited() {
        CompletableFuture<Void> awaited = next;
        if (isWriting || awaited == null) {
            return;
        }
        isWriting = true;
        next = null;
        Version last = own;
        Futures.attempt(() -> last == null ? takeOver() : write(last))
                .whenCompleteAsync(
                        (version, error) -> {
                            own = version;
                            if (error == null) {
                                if (hasInherited && version.recovery() > recovery) {
                                    claim.doubtSinceTheLapse(Note.RECOVERY_OF_MARKS);
                                }
                                recovery = version.recovery();
                                claim.noteRecovery(Note.RECOVERY_OF_MARKS, version.recovery(), !hasInherited);
                                hasInherited = true;
                            }
                            isWriting = false;
                            var _ = error == null
                                    ? awaited.complete(null)
                                    : awaited.completeExceptionally(forProducers(error));
                            writeIfAwaited();
                        },
                        thread);
    }

    /** The claim is confirmed after the read, so a successor's first write is either seen by that, or makes this one fail. */
    private CompletableFuture<Version> takeOver() {
        register.close();
        writes.forgetBase();
        return register.latest().thenComposeAsync(this::takeOver, thread);
    }

    private CompletableFuture<Version> takeOver(Version found) {
        CompletableFuture<Void> read = hasInherited
                ? CompletableFuture.completedFuture(null)
                : MarkWrites.read(
                                cipher.decrypt(found),
                                offset -> register.valueAt(offset).thenApply(value -> value.map(cipher::decrypt)))
                        .thenAcceptAsync(
                                earlier -> {
                                    all.clear();
                                    all.putAll(earlier);
                                },
                                thread);
        return read.thenCompose(_ -> claim.confirmed())
                .thenComposeAsync(
                        _ -> {
                            if (hasInherited && writes.isAnothers(cipher.decrypt(found))) {
                                // They are those of a successor whose takeover a recovery has lost.
                                claim.doubtSinceTheLapse(Note.RECOVERY_OF_MARKS);
                            }
                            return write(found);
                        },
                        thread);
    }

    private CompletableFuture<Version> write(Version last) {
        dropExpired();
        return register.replace(last, cipher.encrypt(writes.encode(all)))
                .thenComposeAsync(
                        version ->
                                writes.onWritten(version) ? CompletableFuture.completedFuture(version) : write(version),
                        thread);
    }

    /** P4: a producer would take the register's error for its batch's. Only that its topic cannot be created is final. */
    private static ApiException forProducers(Throwable error) {
        ApiException cause = KafkaErrors.asKafkas(error);
        return cause instanceof PolicyViolationException
                ? cause
                : new TimeoutException("The gateway could not store where these records go. " + cause.getMessage());
    }
}
