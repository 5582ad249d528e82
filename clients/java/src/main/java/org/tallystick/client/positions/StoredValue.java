package org.tallystick.client.positions;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

/** What positions and leases need of the {@code Register} that holds them. That class says what each method does. */
public interface StoredValue extends AutoCloseable {
    enum Kind {
        OF_THE_KEYS,
        BRIEF,
        APP_WIDE,
        BRIEF_AND_APP_WIDE
    }

    /**
     * What a register held after some write, for processes that take turns by {@link #replace}.
     *
     * @param writes how many writes it has had
     * @param offset where {@link #valueAt} finds the value again
     * @param timeMillis the certified time of the write that holds the value
     * @param recovery the last that its group had had by that write
     * @param value null if it has never been written, or has expired
     * @param writer the credential under which the value was written, if there is a value
     */
    record Version(
            long writes,
            long offset,
            long timeMillis,
            long recovery,
            byte @Nullable [] value,
            @Nullable Credential writer) {
        /** One whose writer is not known. */
        public Version(long writes, long offset, long timeMillis, long recovery, byte @Nullable [] value) {
            this(writes, offset, timeMillis, recovery, value, null);
        }

        public static Version withoutValue(long writes) {
            return new Version(writes, -1, 0, 0, null);
        }
    }

    /** A write of format level 1, where each pair of keys had registers of its own. */
    record FormerValue(AppId writer, long timeMillis, byte[] bytes) {}

    /** Whether the error says that the topic of registers has yet to be created. */
    static boolean isMissing(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return cause instanceof ClientException known && known.failure() == Failure.NO_SUCH_TOPIC;
    }

    String topic();

    CompletableFuture<Integer> group();

    CompletableFuture<Version> peek();

    CompletableFuture<Long> peekAtWrites();

    CompletableFuture<Version> latest();

    CompletableFuture<Optional<byte[]>> valueAt(long offset);

    CompletableFuture<Version> replace(Version expected, byte[] value);

    CompletableFuture<Void> write(byte[] value);

    @Override
    void close();
}
