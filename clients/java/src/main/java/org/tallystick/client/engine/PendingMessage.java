package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;

/** A message from the moment it is encoded, which any thread may do, until the engine lets go of it. */
public final class PendingMessage extends IntrusiveQueue.Item<PendingMessage> {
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
    long loggedAtHeight;

    /** The messages that it shares a slice with, if it was sent as one of several. */
    @Nullable
    Run run;

    /** Messages that get consecutive offsets, because they make one slice. */
    static final class Run {
        int count;
        int bytes;
    }

    /** The queue that holds it, or null once it is in a slice. */
    @Nullable
    Deque<PendingMessage> queue;

    PendingMessage(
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
    public static PendingMessage of(OutgoingMessage message, Compression compression) {
        byte[] key = message.content().key();
        Integer keyHash = key == null ? null : MurmurHash2.hash32(key, key.length, KAFKA_HASH_SEED) & Integer.MAX_VALUE;
        return new PendingMessage(
                message.topic(),
                message.partition(),
                keyHash,
                message.sequence(),
                message.content().encode(compression));
    }

    /** Like {@link #of}, for messages that go to one partition in as few slices as can hold them. */
    public static List<PendingMessage> together(
            TopicPartition partition, @Nullable Long firstSequence, List<Content> contents, Compression compression) {
        var messages = new ArrayList<PendingMessage>(contents.size());
        var run = new Run();
        Integer index = partition.partition();
        for (Content content : contents) {
            var message = new PendingMessage(
                    partition.topic(),
                    index,
                    null,
                    firstSequence == null ? null : firstSequence + messages.size(),
                    content.encode(compression));
            int bytes = Integer.BYTES + message.record.length;
            if (run.count == Limits.MAX_SLICE_RECORDS || run.bytes + bytes > Limits.MAX_SLICE_BODY_BYTES) {
                run = new Run();
            }
            run.count++;
            run.bytes += bytes;
            message.run = run;
            messages.add(message);
        }
        return messages;
    }

    /** What a slice needs room for, to take this message and the rest of its run. */
    int bytesInSlice() {
        return run == null ? Integer.BYTES + record.length : run.bytes;
    }

    public CompletableFuture<Receipt> receipt() {
        return receipt;
    }

    public int costBytes() {
        return record.length + OVERHEAD_BYTES;
    }

    void joinQueue(Deque<PendingMessage> next) {
        queue = next;
        next.add(this);
    }
}
