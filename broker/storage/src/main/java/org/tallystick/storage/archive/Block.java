package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.RowKey;

/** Consecutive batches of one partition that end in a certificate, in the journal or in the archive. It fits one range. */
public interface Block {
    BlockStart start();

    long lastHeight();

    default long firstHeight() {
        return start().parent().height() + 1;
    }

    default int partition() {
        return start().parent().partition();
    }

    /**
     * The batches above {@code afterHeight}, up to the last certificate within the room, or null if none is. Damage throws
     * {@link MalformedException}, which names the file and position.
     */
    @Nullable
    RawRange read(long afterHeight, Room room) throws IOException;

    /** The batches above {@code afterHeight}, even if damage elsewhere in the block has spoilt their checksum. Nothing vouches for them. */
    default RawRange salvage(long afterHeight) throws IOException {
        return Objects.requireNonNull(read(afterHeight, Room.ANY));
    }

    /** Bytes among which that batch lay as it travels. Damage may have altered them, or left none. */
    default ByteBuffer uncheckedBytesWith(long height) throws IOException {
        return salvage(height - 1).batches().getFirst();
    }

    default RawRange readAll() throws IOException {
        return Objects.requireNonNull(read(firstHeight() - 1, Room.ANY));
    }

    /**
     * The height of its first batch above {@code afterHeight} that matches.
     *
     * @param publishers the {@link #bitOf} a publisher that every match has a slice of, or 0. It only saves reads
     */
    default OptionalLong firstMatch(long afterHeight, long publishers, Predicate<ByteBuffer> matches)
            throws IOException {
        List<ByteBuffer> batches =
                Objects.requireNonNull(read(afterHeight, Room.ANY)).batches();
        for (int i = 0; i < batches.size(); i++) {
            if (matches.test(batches.get(i))) {
                return OptionalLong.of(afterHeight + 1 + i);
            }
        }
        return OptionalLong.empty();
    }

    static long bitOf(RowKey publisher) {
        return 1L << (publisher.idHigh() & (Long.SIZE - 1));
    }

    /** Empty if the batch is only in memory and in the state file. */
    Optional<BatchLocation> locate(long height) throws IOException;

    /**
     * How much a reader wants.
     *
     * @param untilHeight it needs nothing past the first certificate at or above this
     * @param needsSome true if the first certificate will do however far away it is
     */
    record Room(long bytes, int batches, long untilHeight, boolean needsSome) {
        public static final Room ANY = new Room(Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, true);

        public boolean holds(long batchBytes, long batchCount) {
            return batchBytes <= bytes && batchCount <= batches;
        }
    }
}
