package org.tallystick.client.model;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
 * @param savedBy which of those saves set each partition's. One that a reader has only copied from the group's commits is not in it
 */
public record Bookmarks(Map<TopicPartition, Bookmark> byPartition, long nativeSaves, Map<TopicPartition, Long> savedBy)
        implements Encodable {
    public static final Bookmarks NONE = new Bookmarks(Map.of(), 0);
    public static final int MAX_NOTE_BYTES = 4096;
    private static final int FORMAT = 3;

    /**
     * @param batch pins the history that was read. Kafka's consumers commit only an offset
     * @param view as in a {@link Position}, or 0 if there is no batch
     * @param fromTimeMillis if not 0, reading starts at that time, which the log may have yet to reach. Only without a batch
     * @param note the application's own text
     * @param beforeCheckpoints as in a {@link Position}, with its view. Only with a batch
     */
    public record Bookmark(
            long nextOffset,
            @Nullable ChainHead batch,
            long view,
            long fromTimeMillis,
            String note,
            @Nullable ChainHead beforeCheckpoints,
            long viewBeforeCheckpoints) {
        private static final int OFFSET = 0;
        private static final int POSITION = 1;
        private static final int TIME = 2;
        private static final int POSITION_AT_CHECKPOINT = 3;

        /** All of a reader's bookmarks are one value, so one that could not be read back would take the others with it. */
        public Bookmark {
            if (nextOffset >>> 61 != 0) {
                throw new IllegalArgumentException(nextOffset + " is not an offset");
            }
            if (note.getBytes(StandardCharsets.UTF_8).length > MAX_NOTE_BYTES) {
                throw new IllegalArgumentException("A bookmark's note may have " + MAX_NOTE_BYTES + " bytes");
            }
        }

        public Bookmark(long nextOffset, @Nullable ChainHead batch, long view, long fromTimeMillis, String note) {
            this(nextOffset, batch, view, fromTimeMillis, note, null, 0);
        }

        /** For a bare offset, or a batch from before any recovery. {@link #at} does for any position. */
        public Bookmark(long nextOffset, @Nullable ChainHead batch, String note) {
            this(nextOffset, batch, 0, 0, note);
        }

        public static Bookmark at(Position position, String note) {
            Position earlier = position.beforeCheckpoints();
            return earlier == null
                    ? new Bookmark(position.nextOffset(), position.batch(), position.view(), 0, note)
                    : new Bookmark(
                            position.nextOffset(),
                            position.batch(),
                            position.view(),
                            0,
                            note,
                            earlier.batch(),
                            earlier.view());
        }

        /** @param offset where that time lies now. Kafka's consumers start there */
        public static Bookmark atTime(long timeMillis, long offset) {
            return new Bookmark(offset, null, 0, Math.max(0, timeMillis), "");
        }

        private static Bookmark read(ByteReader in) {
            long nextOffset = in.u64();
            int kind = in.u8();
            MalformedException.require(kind <= POSITION_AT_CHECKPOINT, "not a bookmark");
            if (kind == POSITION_AT_CHECKPOINT) {
                return new Bookmark(
                        nextOffset,
                        ChainHead.read(in),
                        in.u64(),
                        0,
                        in.string(MAX_NOTE_BYTES),
                        ChainHead.read(in),
                        in.u64());
            }
            return new Bookmark(
                    nextOffset,
                    kind == POSITION ? ChainHead.read(in) : null,
                    kind == POSITION ? in.u64() : 0,
                    kind == TIME ? in.u64() : 0,
                    in.string(MAX_NOTE_BYTES));
        }

        private void write(ByteWriter out) {
            out.i64(nextOffset);
            if (batch != null) {
                out.u8(beforeCheckpoints == null ? POSITION : POSITION_AT_CHECKPOINT)
                        .put(batch)
                        .i64(view);
            } else if (fromTimeMillis != 0) {
                out.u8(TIME).i64(fromTimeMillis);
            } else {
                out.u8(OFFSET);
            }
            out.string(note);
            if (batch != null && beforeCheckpoints != null) {
                out.put(beforeCheckpoints).i64(viewBeforeCheckpoints);
            }
        }

        public Start startIn(TopicPartition partition) {
            if (batch != null) {
                var position = new Position(partition, nextOffset, batch, view);
                return beforeCheckpoints == null
                        ? position
                        : position.following(beforeCheckpoints, viewBeforeCheckpoints);
            }
            return fromTimeMillis == 0 ? Start.offset(nextOffset) : new Start.Time(fromTimeMillis, nextOffset);
        }
    }

    public Bookmarks {
        byPartition = Map.copyOf(byPartition);
        savedBy = Map.copyOf(savedBy);
    }

    public Bookmarks(Map<TopicPartition, Bookmark> byPartition, long nativeSaves) {
        this(byPartition, nativeSaves, Map.of());
    }

    public Bookmarks with(Map<TopicPartition, Bookmark> newer) {
        var all = new HashMap<>(byPartition);
        all.putAll(newer);
        return new Bookmarks(all, nativeSaves, savedBy);
    }

    public Bookmarks asNextNativeSave() {
        return new Bookmarks(byPartition, nativeSaves + 1, savedBy);
    }

    /** Like {@link #with}, for those that the latest native save sets. */
    public Bookmarks withSaved(Map<TopicPartition, Bookmark> newer) {
        var saves = new HashMap<>(savedBy);
        newer.keySet().forEach(partition -> saves.put(partition, nativeSaves));
        return new Bookmarks(with(newer).byPartition, nativeSaves, saves);
    }

    /** Without what only a native reader's own register needs. */
    public Bookmarks plain() {
        return new Bookmarks(byPartition, nativeSaves);
    }

    /**
     * What a group has committed in a partition stands, unless a native reader of its name has saved that partition since. The
     * reader's copies of the others may be older than a commit, because nothing orders a commit and a reader's first save.
     */
    public Bookmarks unlessFollowedBy(Bookmarks savedNatively) {
        if (savedNatively.nativeSaves <= nativeSaves) {
            return this;
        }
        var standing = new HashMap<>(byPartition);
        standing.keySet().removeIf(partition -> savedNatively.savedBy.getOrDefault(partition, 0L) > nativeSaves);
        return savedNatively.with(standing);
    }

    public static Bookmarks decode(byte[] bytes) {
        return ByteReader.decode(bytes, in -> {
            MalformedException.require(in.u8() == FORMAT, "these are not bookmarks, or a later release wrote them");
            var all = new LinkedHashMap<TopicPartition, Bookmark>();
            in.list(
                            Limits.MIB,
                            entry -> Map.entry(
                                    new TopicPartition(entry.string(Names.MAX_LENGTH), entry.u32()),
                                    Bookmark.read(entry)))
                    .forEach(entry -> all.put(entry.getKey(), entry.getValue()));
            long nativeSaves = in.u64();
            var savedBy = new HashMap<TopicPartition, Long>();
            if (in.remaining() > 0) {
                all.keySet().forEach(partition -> savedBy.put(partition, in.u64()));
                savedBy.values().removeIf(save -> save == 0);
            }
            return new Bookmarks(all, nativeSaves, savedBy);
        });
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(FORMAT).u32(byPartition.size());
        var entries = byPartition.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition)))
                .toList();
        entries.forEach(entry -> {
            out.string(entry.getKey().topic()).u32(entry.getKey().partition());
            entry.getValue().write(out);
        });
        out.i64(nativeSaves);
        if (!savedBy.isEmpty()) {
            entries.forEach(entry -> out.i64(savedBy.getOrDefault(entry.getKey(), 0L)));
        }
    }
}
