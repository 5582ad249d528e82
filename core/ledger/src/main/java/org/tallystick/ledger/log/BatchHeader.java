package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.nio.ByteBuffer;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.UnknownVersionException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/**
 * One link of a partition's hash chain. It names no view, so a batch keeps its hash when a new leader proposes it again.
 * It names no exchange either: the chain starts from {@link ChainHead#genesis}, which does.
 *
 * @param level the {@link FormatLevel} whose rules the batch was judged under
 * @param height counts from 1
 * @param governanceHeight the state of the governance log that the batch was judged under
 */
public record BatchHeader(
        int group,
        int level,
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

    private static final int EPOCH_BITS = 24;

    public BatchHeader {
        if (level > FormatLevel.LATEST) {
            throw new UnknownVersionException("a batch is of format level " + level
                    + ", and this release reads levels up to " + FormatLevel.LATEST);
        }
        require(level >= FormatLevel.FIRST && epoch >>> EPOCH_BITS == 0, "a batch's level or epoch is out of range");
        requireU32(epoch | partition | recordCount);
        requireU64(height | firstOffset | timeMillis | governanceHeight);
    }

    /** The two share four bytes. Level 1 had no such field, so it is written as 0. */
    public int levelAndEpoch() {
        return level == FormatLevel.FIRST ? epoch : level << EPOCH_BITS | epoch;
    }

    public static int levelIn(int levelAndEpoch) {
        int written = levelAndEpoch >>> EPOCH_BITS;
        require(written != FormatLevel.FIRST, "level 1 must be written as 0");
        return Math.max(written, FormatLevel.FIRST);
    }

    public static int epochIn(int levelAndEpoch) {
        return levelAndEpoch & ((1 << EPOCH_BITS) - 1);
    }

    BatchHeader atLevel(int other) {
        return new BatchHeader(
                group,
                other,
                epoch,
                partition,
                height,
                firstOffset,
                recordCount,
                sliceCount,
                timeMillis,
                governanceHeight,
                slicesRoot,
                parent);
    }

    /** The chain hash at this batch. */
    public Digest hash() {
        Sha256 sha = Sha256.local();
        write(sha.start(Sha256.Domain.BATCH_HEADER));
        return sha.finish();
    }

    public long nextOffset() {
        return firstOffset + recordCount;
    }

    public static BatchHeader read(ByteReader in) {
        return in.fixed(BYTES, BatchHeader::at);
    }

    /** Whether a header that began there would name that place. */
    public static boolean mayBeginAt(ByteBuffer bytes, int from, int partition, long height) {
        return bytes.getInt(from + 6) == partition && bytes.getLong(from + 10) == height;
    }

    /** The constructor checks the ranges. */
    private static BatchHeader at(byte[] bytes, int from) {
        int levelAndEpoch = BigEndian.getInt(bytes, from + 2);
        return new BatchHeader(
                BigEndian.getU16(bytes, from),
                levelIn(levelAndEpoch),
                epochIn(levelAndEpoch),
                BigEndian.getInt(bytes, from + 6),
                BigEndian.getLong(bytes, from + 10),
                BigEndian.getLong(bytes, from + 18),
                BigEndian.getInt(bytes, from + 26),
                BigEndian.getU16(bytes, from + 30),
                BigEndian.getLong(bytes, from + 32),
                BigEndian.getLong(bytes, from + 40),
                Digest.at(bytes, from + 48),
                Digest.at(bytes, from + 80));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group)
                .u32(levelAndEpoch())
                .u32(partition)
                .i64(height)
                .i64(firstOffset)
                .u32(recordCount)
                .u16(sliceCount);
        out.i64(timeMillis).i64(governanceHeight);
        slicesRoot.write(out);
        parent.write(out);
    }
}
