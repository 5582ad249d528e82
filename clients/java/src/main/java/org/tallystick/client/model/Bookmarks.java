package org.tallystick.client.model;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Names;

/**
 * Where a reader, or a Kafka consumer group, goes on in each partition. It is kept as one value in the exchange.
 *
 * @param nativeSaves how many saves of native readers it follows. They and the gateway write in different places, and this shows
 *     which of the two wrote last
 */
public record Bookmarks(Map<TopicPartition, Bookmark> byPartition, long nativeSaves) implements Encodable {
    public static final Bookmarks NONE = new Bookmarks(Map.of(), 0);
    public static final int MAX_NOTE_BYTES = 4096;
    private static final int FORMAT = 2;

    /**
     * @param batch pins the history that was read. Kafka's consumers commit only an offset
     * @param note the application's own text
     */
    public record Bookmark(long nextOffset, @Nullable ChainHead batch, String note) {
        /** All of a reader's bookmarks are one value, so one that could not be read back would take the others with it. */
        public Bookmark {
            if (nextOffset >>> 61 != 0) {
                throw new IllegalArgumentException(nextOffset + " is not an offset");
            }
            if (note.getBytes(StandardCharsets.UTF_8).length > MAX_NOTE_BYTES) {
                throw new IllegalArgumentException("A bookmark's note may have " + MAX_NOTE_BYTES + " bytes");
            }
        }

        public Start startIn(TopicPartition partition) {
            return batch == null ? Start.offset(nextOffset) : new Position(partition, nextOffset, batch);
        }
    }

    public Bookmarks {
        byPartition = Map.copyOf(byPartition);
    }

    public Bookmarks with(Map<TopicPartition, Bookmark> newer) {
        var all = new HashMap<>(byPartition);
        all.putAll(newer);
        return new Bookmarks(all, nativeSaves);
    }

    public Bookmarks asNextNativeSave() {
        return new Bookmarks(byPartition, nativeSaves + 1);
    }

    /** What a group has committed stands, unless a native reader of its name has saved since. */
    public Bookmarks unlessFollowedBy(Bookmarks savedNatively) {
        return savedNatively.nativeSaves > nativeSaves ? savedNatively : this;
    }

    public static Bookmarks decode(byte[] bytes) {
        return ByteReader.decode(bytes, in -> {
            MalformedException.require(in.u8() == FORMAT, "these are not bookmarks, or a later release wrote them");
            var all = new HashMap<TopicPartition, Bookmark>();
            in.list(
                            Limits.MIB,
                            entry -> Map.entry(
                                    new TopicPartition(entry.string(Names.MAX_LENGTH), entry.u32()),
                                    new Bookmark(
                                            entry.u64(),
                                            entry.optional(ChainHead::read),
                                            entry.string(MAX_NOTE_BYTES))))
                    .forEach(entry -> all.put(entry.getKey(), entry.getValue()));
            return new Bookmarks(all, in.u64());
        });
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(FORMAT).u32(byPartition.size());
        byPartition.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition)))
                .forEachOrdered(entry -> out.string(entry.getKey().topic())
                        .u32(entry.getKey().partition())
                        .i64(entry.getValue().nextOffset())
                        .optional(entry.getValue().batch())
                        .string(entry.getValue().note()));
        out.i64(nativeSaves);
    }
}
