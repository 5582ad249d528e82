package org.tallystick.client.engine;

import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;

/** A message from the moment it is encoded, which any thread may do, until the engine lets go of it. */
public final class Pending extends Line.Item<Pending> {
    /** About what the objects around a record take, so that tiny records are bounded too. */
    private static final int OVERHEAD_BYTES = 256;

    private static final int KAFKA_HASH_SEED = 0x9747b28c;

    final String topic;
    final @Nullable Integer partition;
    final @Nullable Integer keyHash;
    final @Nullable Long sequence;
    final byte[] record;
    final CompletableFuture<Receipt> receipt = new CompletableFuture<>();

    long acceptedAtMicros;

    /** The queue that holds it, or null once it is in a slice. */
    @Nullable
    Deque<Pending> queue;

    Pending(
            String topic,
            @Nullable Integer partition,
            @Nullable Integer keyHash,
            @Nullable Long sequence,
            byte[] record) {
        this.topic = topic;
        this.partition = partition;
        this.keyHash = keyHash;
        this.sequence = sequence;
        this.record = record;
    }

    /** Copies what it needs, so the message's arrays may be reused. Throws a {@link ClientException} if too large. */
    public static Pending of(OutgoingMessage message, Compression compression) {
        byte[] key = message.content().key();
        Integer keyHash = key == null ? null : MurmurHash2.hash32(key, key.length, KAFKA_HASH_SEED) & Integer.MAX_VALUE;
        return new Pending(
                message.topic(),
                message.partition(),
                keyHash,
                message.sequence(),
                message.content().encode(compression));
    }

    public CompletableFuture<Receipt> receipt() {
        return receipt;
    }

    public int costBytes() {
        return record.length + OVERHEAD_BYTES;
    }

    void joinQueue(Deque<Pending> next) {
        queue = next;
        next.add(this);
    }
}
