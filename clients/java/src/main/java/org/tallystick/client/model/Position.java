package org.tallystick.client.model;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.roster.Names;

/**
 * Where to go on reading a partition. It pins the chain hash, so a subscriber that resumes from it notices if the history
 * before it is not the one that it read.
 *
 * @param batch the chain's head at the batch that holds the last message read; more of that batch may be unread
 * @param view that of a certificate which covers the batch, and so states its recovery. Once the batch is trimmed its hash cannot
 *     be compared with the log, and only this shows whether a later recovery has given it up
 * @param beforeCheckpoints if the batch is a checkpoint, the same offset at the last batch with messages. Reading goes on from there
 *     if a recovery has lost nothing but the checkpoints
 */
public record Position(
        TopicPartition topicPartition,
        long nextOffset,
        ChainHead batch,
        long view,
        @Nullable Position beforeCheckpoints)
        implements Start, Encodable {
    private static final int FORMAT = 2;
    private static final int FORMAT_AT_CHECKPOINT = 3;

    public Position {
        MalformedException.require(
                nextOffset >= 0 && nextOffset <= batch.nextOffset() && (batch.height() > 0 || batch.nextOffset() == 0),
                "a position lies outside its batch");
        MalformedException.requireU64(view);
        MalformedException.require(
                beforeCheckpoints == null
                        || (nextOffset == batch.nextOffset()
                                && beforeCheckpoints.batch.height() < batch.height()
                                && beforeCheckpoints.batch.partition() == batch.partition()
                                && beforeCheckpoints.batch.nextOffset() == nextOffset
                                && beforeCheckpoints.equals(
                                        after(topicPartition, beforeCheckpoints.batch, beforeCheckpoints.view))),
                "a position's checkpoints do not follow its last message");
    }

    public Position(TopicPartition topicPartition, long nextOffset, ChainHead batch, long view) {
        this(topicPartition, nextOffset, batch, view, null);
    }

    /** The same, knowing that only checkpoints lie between that batch and its own. */
    public Position following(ChainHead earlier, long earlierView) {
        return new Position(topicPartition, nextOffset, batch, view, after(topicPartition, earlier, earlierView));
    }

    /** After the last message up to this head. */
    public static Position after(TopicPartition topicPartition, ChainHead head, long view) {
        return new Position(topicPartition, head.nextOffset(), head, view);
    }

    /** The same for a head from before any recovery. One from after a recovery would be taken for lost once it is trimmed. */
    public static Position after(TopicPartition topicPartition, ChainHead head) {
        return after(topicPartition, head, 0);
    }

    /** Reads what {@link #encode} wrote. */
    public static Position decode(byte[] bytes) {
        return ByteReader.decode(bytes, in -> {
            int format = in.u8();
            MalformedException.require(format == FORMAT || format == FORMAT_AT_CHECKPOINT, "not a saved position");
            var position = new Position(
                    new TopicPartition(in.string(Names.MAX_LENGTH), in.u32()), in.u64(), ChainHead.read(in), in.u64());
            return format == FORMAT ? position : position.following(ChainHead.read(in), in.u64());
        });
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(beforeCheckpoints == null ? FORMAT : FORMAT_AT_CHECKPOINT)
                .string(topicPartition.topic())
                .u32(topicPartition.partition());
        out.i64(nextOffset).put(batch).i64(view);
        if (beforeCheckpoints != null) {
            out.put(beforeCheckpoints.batch).i64(beforeCheckpoints.view);
        }
    }
}
