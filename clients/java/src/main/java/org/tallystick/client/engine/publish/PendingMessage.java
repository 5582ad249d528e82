package org.tallystick.client.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.client.engine.verify.OutgoingRecord;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;

/** A message from the moment it is encoded, which any thread may do, until the engine lets go of it. */
public final class PendingMessage extends OutgoingRecord {
    /** About what the objects around a record take, so that tiny records are bounded too. */
    private static final int OVERHEAD_BYTES = 256;

    private static final int KAFKA_HASH_SEED = 0x9747b28c;

    final String topic;
    final @Nullable Integer partition;

    /** The key that picks its partition, if one does. */
    final byte @Nullable [] key;

    final CompletableFuture<Receipt> receipt = new CompletableFuture<>();

    /** Its place among all that its publisher has been given. */
    long ordinal;

    long acceptedAtMicros;

    /** When it was put into a slice. Only a publisher that times out in turn notes that. */
    long cutAtMicros = Long.MIN_VALUE;

    long loggedAtHeight;
    long loggedInRecovery;

    // Only for UntoldMessages.
    boolean isUntold;

    @Nullable
    PendingMessage older;

    @Nullable
    PendingMessage newer;

    /** Null unless its topic is encrypted. */
    @Nullable
    KeyWatch keyWatch;

    /** Takes it out of the queue that holds it. It returns false if the message is in a slice, and so may be logged. */
    Predicate<PendingMessage> withdrawal = message -> false;

    /** The latest recovery that it was signed for on too few members' word, and what is known of its group's. */
    private int signedAheadFor;

    private @Nullable KnownRecovery known;

    PendingMessage(
            String topic, @Nullable Integer partition, byte @Nullable [] key, @Nullable Long sequence, byte[] record) {
        super(record, sequence);
        this.topic = topic;
        this.partition = partition;
        this.key = key;
    }

    static int kafkaHashOf(byte[] key) {
        return MurmurHash2.hash32(key, key.length, KAFKA_HASH_SEED) & Integer.MAX_VALUE;
    }

    void onSignedAhead(int recovery, KnownRecovery ofItsGroup) {
        signedAheadFor = Math.max(signedAheadFor, recovery);
        known = ofItsGroup;
    }

    /** True if it was signed for a recovery that may be yet to come. Should that lose its rival, it could still be logged. */
    boolean mayOutliveARecovery() {
        return known != null && signedAheadFor > known.number();
    }

    /** Copies what it needs, so the message's arrays may be reused. Throws a {@link ClientException} if too large. */
    public static PendingMessage of(OutgoingMessage message, Compression compression) {
        byte[] key = message.content().key();
        return new PendingMessage(
                message.topic(),
                message.partition(),
                key == null || message.partition() != null ? null : key.clone(),
                message.sequence(),
                message.content().encode(compression));
    }

    /** Like {@link #of}, for messages that go to one partition in as few slices as can hold them. */
    public static List<PendingMessage> together(
            TopicPartition partition, @Nullable Long firstSequence, List<Content> contents, Compression compression) {
        var messages = new ArrayList<PendingMessage>(contents.size());
        Integer index = partition.partition();
        for (Content content : contents) {
            Long sequence = firstSequence == null ? null : firstSequence + messages.size();
            var message = new PendingMessage(partition.topic(), index, null, sequence, content.encode(compression));
            message.hashAhead();
            messages.add(message);
        }
        keepTogether(messages);
        return messages;
    }

    public CompletableFuture<Receipt> receipt() {
        return receipt;
    }

    public int costBytes() {
        return sizeBytes() + OVERHEAD_BYTES;
    }
}
