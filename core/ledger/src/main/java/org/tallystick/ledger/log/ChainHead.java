package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/** The end of a partition's chain: all that is needed to tell whether a batch comes next. */
public record ChainHead(
        int partition, long height, long nextOffset, long timeMillis, long governanceHeight, Digest hash)
        implements Encodable {
    public static ChainHead genesis(Digest exchange, int partition) {
        return new ChainHead(
                partition,
                0,
                0,
                0,
                0,
                Sha256.hash(Sha256.Domain.GENESIS, out -> out.put(exchange).u32(partition)));
    }

    public static ChainHead at(BatchHeader header) {
        return at(header, header.hash());
    }

    /** For a header whose hash is known. */
    public static ChainHead at(BatchHeader header, Digest hash) {
        return new ChainHead(
                header.partition(),
                header.height(),
                header.nextOffset(),
                header.timeMillis(),
                header.governanceHeight(),
                hash);
    }

    public boolean isFollowedBy(BatchHeader next) {
        return next.parent().equals(hash)
                && leadsTo(
                        next.partition(),
                        next.height(),
                        next.firstOffset(),
                        next.timeMillis(),
                        next.governanceHeight());
    }

    /** All that {@link #isFollowedBy} asks besides the hash. */
    boolean leadsTo(int itsPartition, long itsHeight, long firstOffset, long itsTimeMillis, long itsGovernanceHeight) {
        return itsPartition == partition
                && itsHeight == height + 1
                && firstOffset == nextOffset
                && itsTimeMillis >= timeMillis
                && itsGovernanceHeight >= governanceHeight;
    }

    public static ChainHead read(ByteReader in) {
        return new ChainHead(in.u32(), in.u64(), in.u64(), in.u64(), in.u64(), Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partition)
                .i64(height)
                .i64(nextOffset)
                .i64(timeMillis)
                .i64(governanceHeight)
                .put(hash);
    }
}
