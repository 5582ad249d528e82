package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.Succession;

/**
 * All that a replica needs of its group's last recovery: the number, and the lock that each partition started from.
 * A partition that is not listed started empty, or was created later.
 *
 * @param number 0 if the group has had no recovery
 * @param bases by rising partition
 */
public record RecoveryBases(int number, List<Base> bases) implements Encodable {
    public static final RecoveryBases NONE = new RecoveryBases(0, List.of());

    public record Base(int partition, long view, long height, Digest batchHash) implements Encodable {
        public static Base of(Leaf lock) {
            return new Base(lock.partition(), lock.view(), lock.height(), lock.batchHash());
        }

        /** True for a replica that has this lock or a higher one, or has certified as much as the base holds. */
        public boolean isCoveredBy(Leaf lock, long certifiedHeight) {
            return certifiedHeight >= height || lock.outranks(view, height - 1);
        }

        /** True for a batch that is surely neither the base nor an ancestor of it. */
        public boolean leavesOut(long otherHeight, Digest otherHash) {
            return otherHeight > height || (otherHeight == height && height > 0 && !otherHash.equals(batchHash));
        }

        static Base read(ByteReader in) {
            return new Base(in.u32(), in.u64(), in.u64(), Digest.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).i64(view).i64(height).put(batchHash);
        }
    }

    public RecoveryBases {
        bases = List.copyOf(bases);
        require(number >= 0 && number <= Succession.MAX_RECOVERY, "a recovery's number is out of range");
        require(bases.size() <= Catalog.MAX_PARTITIONS_PER_GROUP + 1, "a recovery lists too many partitions");
        for (int i = 1; i < bases.size(); i++) {
            require(
                    bases.get(i - 1).partition() < bases.get(i).partition(),
                    "a recovery's partitions are out of order");
        }
    }

    public Base of(int partition) {
        var empty = new Base(partition, 0, 0, new Digest(0, 0, 0, 0));
        int index = Collections.binarySearch(bases, empty, Comparator.comparingInt(Base::partition));
        return index < 0 ? empty : bases.get(index);
    }

    /**
     * True for a leaf from before the recovery that lies beyond its base. The log has gone on without it, so a replica
     * must not certify it, whatever proof a liar has kept. Rank alone does not tell, because what an earlier recovery gave up
     * ranks below all that was certified since.
     */
    public boolean givesUp(Leaf leaf) {
        if (Succession.recoveryOf(leaf.view()) >= number) {
            return false;
        }
        Base base = of(leaf.partition());
        return leaf.outranks(base.view(), base.height()) || base.leavesOut(leaf.height(), leaf.batchHash());
    }

    /** True if the view belongs to a later recovery than this. */
    public boolean endsBefore(long view) {
        return Succession.recoveryOf(view) > number;
    }

    public Digest digest() {
        byte[] bytes = encode();
        return Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length);
    }

    public static RecoveryBases read(ByteReader in) {
        return new RecoveryBases(in.u32(), in.list(Catalog.MAX_PARTITIONS_PER_GROUP + 1, Base::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(number).list(bases);
    }
}
