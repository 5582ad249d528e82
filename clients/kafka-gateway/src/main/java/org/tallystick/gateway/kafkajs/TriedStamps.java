package org.tallystick.gateway.kafkajs;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Records;

/**
 * The timestamps with which each producer's latest batch has been tried, for an app that may not read them back from the log. The
 * next gateway needs them to recognise a retry that is stamped anew. They are only guesses for a {@code PinnedBatch}, so a wrong one
 * does no harm. The producers' thread does all.
 *
 * <p>Every member can read the note, and a timestamp may be that of an encrypted record. So each is hidden under a pad that only the app's
 * keys give. A cipher for the whole note would change its length, on which gateways of format level 2 would fail.
 */
public final class TriedStamps {
    private static final int MAX_TRIES_OF_A_BATCH = 8;

    /** @param place a hash of the producer and the partition */
    private record Try(long place, int sequence, long storedStamp, long atMillis) implements Encodable {
        static final int BYTES = 3 * Long.BYTES + Integer.BYTES;

        @Override
        public void write(ByteWriter out) {
            out.i64(place).u32(sequence).i64(storedStamp).i64(atMillis);
        }
    }

    /** Oldest first. */
    private final List<Try> tries = new ArrayList<>();

    private final Duration idle;
    private final Function<String, byte[]> secrets;

    /**
     * @param idle no batch is sent again after this long
     * @param secrets gives the app's secret for a purpose
     */
    public TriedStamps(Duration idle, Function<String, byte[]> secrets) {
        this.secrets = secrets;
        this.idle = idle;
    }

    public void inherit(byte[] note) {
        for (var in = new ByteReader(note); in.remaining() > 0; ) {
            tries.add(new Try(in.i64(), in.u32(), in.i64(), in.i64()));
        }
    }

    /** Returns the note for the next gateway. */
    public byte[] add(TopicPartition partition, IncomingBatch batch, long nowMillis) {
        long place = placeOf(partition, batch);
        tries.removeIf(old -> nowMillis - old.atMillis > idle.toMillis()
                || (old.place == place && old.sequence != batch.firstSequence()));
        // An app may set the timestamps of some records. The client gives all others the present time.
        Optional<Long> stamp = batch.contents().stream()
                .map(Content::timestampMillis)
                .filter(Objects::nonNull)
                .min(Comparator.comparingLong(millis -> Math.abs(millis - nowMillis)));
        stamp.ifPresent(millis -> {
            tries.removeIf(old -> old.place == place && stampOf(old) == millis);
            tries.add(new Try(
                    place, batch.firstSequence(), millis ^ padOf(place, batch.firstSequence(), nowMillis), nowMillis));
        });
        List<Try> own = tries.stream().filter(one -> one.place == place).toList();
        if (own.size() > MAX_TRIES_OF_A_BATCH) {
            // The first try is the likeliest to be logged.
            tries.remove(own.get(1));
        }
        if (tries.size() > Note.STAMPS.maxBytes / Try.BYTES) {
            tries.removeFirst();
        }
        var out = new ByteWriter();
        tries.forEach(out::put);
        return out.toArray();
    }

    public List<Long> of(TopicPartition partition, IncomingBatch batch) {
        long place = placeOf(partition, batch);
        return tries.stream()
                .filter(one -> one.place == place)
                .map(this::stampOf)
                .toList();
    }

    /** No timestamp is negative, and every hidden one is. Gateways of format level 2 hid none. */
    private long stampOf(Try one) {
        return one.storedStamp < 0 ? one.storedStamp ^ padOf(one.place, one.sequence, one.atMillis) : one.storedStamp;
    }

    private long padOf(long place, int sequence, long atMillis) {
        return new ByteReader(secrets.apply("gateway-stamp " + place + " " + sequence + " " + atMillis)).i64()
                | Long.MIN_VALUE;
    }

    private static long placeOf(TopicPartition partition, IncomingBatch batch) {
        String name = batch.producerId() + " " + partition.topic() + " " + partition.partition();
        return Records.hashOf(name.getBytes(StandardCharsets.UTF_8)).a();
    }
}
