package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/**
 * One link of a partition's hash chain. It names no view, so a batch keeps its hash when a new leader proposes it again.
 * It names no exchange either: the chain starts from {@link ChainHead#genesis}, which does.
 *
 * @param height counts from 1
 * @param governanceHeight the state of the governance log that the batch was judged under
 */
public record BatchHeader(
        int group,
        int epoch,
        int partition,
        long height,
        long firstOffset,
        int recordCount,
        int sliceCount,
        long timeMillis,
        long governanceHeight,
        Digest slicesRoot,
        Digest parent)
        implements Encodable {
    /** The partition that is the governance log. */
    public static final int GOVERNANCE_PARTITION = 0;

    public static final int BYTES = 112;

    public BatchHeader {
        requireU32(epoch | partition | recordCount);
        requireU64(height | firstOffset | timeMillis | governanceHeight);
    }

    /** The chain hash at this batch. */
    public Digest hash() {
        return Sha256.hash(Sha256.Domain.BATCH_HEADER, this);
    }

    public long nextOffset() {
        return firstOffset + recordCount;
    }

    public static BatchHeader read(ByteReader in) {
        return new BatchHeader(
                in.u16(),
                in.u32(),
                in.u32(),
                in.u64(),
                in.u64(),
                in.u32(),
                in.u16(),
                in.u64(),
                in.u64(),
                Digest.read(in),
                Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group)
                .u32(epoch)
                .u32(partition)
                .i64(height)
                .i64(firstOffset)
                .u32(recordCount)
                .u16(sliceCount);
        out.i64(timeMillis).i64(governanceHeight).put(slicesRoot).put(parent);
    }
}
