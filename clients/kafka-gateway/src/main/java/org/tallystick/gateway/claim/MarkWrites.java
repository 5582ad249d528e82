package org.tallystick.gateway.claim;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Failure;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Records;

/**
 * What the writes of the {@link Marks} hold. Now and then one holds them all, and is the base of those that follow. These hold only
 * what differs from it, so they stay small however many marks there are. One write is under way at a time.
 */
final class MarkWrites {
    static final int MAX_VALUE_BYTES = 16;

    private static final long NO_BASE = -1;

    record Mark(long key, byte[] value, long keepUntilMillis) implements Encodable {
        static Mark read(ByteReader in) {
            return new Mark(in.i64(), in.bytes(MAX_VALUE_BYTES), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(key).bytes(value).i64(keepUntilMillis);
        }
    }

    private record Removal(long key) implements Encodable {
        @Override
        public void write(ByteWriter out) {
            out.i64(key);
        }
    }

    private record Contents(long writer, long baseOffset, long baseHash, List<Mark> set, List<Removal> removed) {
        static Contents decode(byte[] value) {
            return ByteReader.decode(
                    value,
                    in -> new Contents(
                            in.i64(),
                            in.i64(),
                            in.i64(),
                            in.list(Marks.MAX_MARKS, Mark::read),
                            in.list(Marks.MAX_MARKS, one -> new Removal(one.i64()))));
        }

        byte[] encode() {
            return new ByteWriter()
                    .i64(writer)
                    .i64(baseOffset)
                    .i64(baseHash)
                    .list(set)
                    .list(removed)
                    .toArray();
        }

        void applyTo(Map<Long, Mark> marks) {
            removed.forEach(removal -> marks.remove(removal.key));
            set.forEach(mark -> marks.put(mark.key, mark));
        }
    }

    private record Base(long offset, long recovery, long hash, Map<Long, Mark> marks) {}

    private final long writer = new SecureRandom().nextLong();

    private @Nullable Base base;

    /** The marks of the write that is under way, if it holds them all. */
    private @Nullable Map<Long, Mark> nextBase;

    private long hashOfNextBase;
    private long changesWritten;

    /** A new base is due once the writes since the last have cost as much as it will. */
    byte[] encode(Map<Long, Mark> all) {
        Base known = base;
        if (known != null) {
            List<Mark> set = all.values().stream()
                    .filter(mark -> !mark.equals(known.marks.get(mark.key)))
                    .toList();
            List<Removal> removed = known.marks.keySet().stream()
                    .filter(key -> !all.containsKey(key))
                    .map(Removal::new)
                    .toList();
            changesWritten += set.size() + removed.size();
            if (changesWritten < all.size()) {
                nextBase = null;
                return new Contents(writer, known.offset, known.hash, set, removed).encode();
            }
        }
        byte[] value = new Contents(writer, NO_BASE, 0, List.copyOf(all.values()), List.of()).encode();
        nextBase = new HashMap<>(all);
        hashOfNextBase = hashOf(value);
        return value;
    }

    /** What {@link #encode} returned last is certified. Returns false if a recovery may have lost its base, so that another must follow. */
    boolean onWritten(Version version) {
        if (nextBase != null) {
            base = new Base(version.offset(), version.recovery(), hashOfNextBase, nextBase);
            changesWritten = 0;
        } else if (base != null && base.recovery != version.recovery()) {
            base = null;
        }
        return base != null;
    }

    /** Whether another process wrote it. */
    boolean isAnothers(Version version) {
        byte[] value = version.value();
        return value != null && Contents.decode(value).writer != writer;
    }

    /** The next write holds all marks. */
    void forgetBase() {
        base = null;
    }

    /**
     * The marks as of that write. P4: its base outlives every mark in it, unless a recovery has lost or moved it. No gateway has then
     * noted that recovery, as {@link #onWritten} asks for a new base first, so the reader doubts every earlier producer.
     */
    static CompletableFuture<Map<Long, Mark>> read(
            Version latest, LongFunction<CompletableFuture<Optional<byte[]>>> earlierWrites) {
        byte[] value = latest.value();
        if (value == null) {
            return CompletableFuture.completedFuture(Map.of());
        }
        Contents changes = Contents.decode(value);
        CompletableFuture<Optional<byte[]>> base =
                changes.baseOffset == NO_BASE || changes.baseOffset >= latest.offset()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : earlierWrites.apply(changes.baseOffset);
        // A conflict says that another register's write lies at that offset.
        return base.exceptionallyCompose(error -> KafkaErrors.is(Failure.SEQUENCE_CONFLICT, error)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error))
                .thenApply(found -> {
                    var marks = new HashMap<Long, Mark>();
                    found.filter(bytes -> hashOf(bytes) == changes.baseHash)
                            .ifPresent(bytes -> Contents.decode(bytes).applyTo(marks));
                    changes.applyTo(marks);
                    return marks;
                });
    }

    private static long hashOf(byte[] value) {
        return Records.hashOf(value).a();
    }
}
