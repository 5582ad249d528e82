package org.tallystick.client.model;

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
 */
public record Position(TopicPartition topicPartition, long nextOffset, ChainHead batch, long view)
        implements Start, Encodable {
    private static final int FORMAT = 2;

    public Position {
        MalformedException.require(
                nextOffset >= 0 && nextOffset <= batch.nextOffset() && (batch.height() > 0 || batch.nextOffset() == 0),
                "a position lies outside its batch");
        MalformedException.requireU64(view);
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
            MalformedException.require(in.u8() == FORMAT, "not a saved position");
            return new Position(
                    new TopicPartition(in.string(Names.MAX_LENGTH), in.u32()), in.u64(), ChainHead.read(in), in.u64());
        });
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(FORMAT).string(topicPartition.topic()).u32(topicPartition.partition());
        out.i64(nextOffset).put(batch).i64(view);
    }
}
