package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * All that a replica or a client needs of a group's last recovery: the number, and the lock that each partition started from.
 * A partition that is not listed started empty, or was created later.
 *
 * @param number 0 if the group has had no recovery
 * @param bases by rising partition
 * @param earlier the recoveries that the bases descend from, latest first, each without earlier ones of its own. What those gave
 *     up can lie below a base, where the base alone does not tell it from an ancestor
 * @param governanceHeight in group 0, the highest that any base names, if the governance log's own base is lower. Otherwise 0
 * @param keyEpoch the last epoch that had brought a new key into the group. Keys that were retired by then count for nothing in its views
 */
public record RecoveryBases(
        int number, List<Base> bases, List<RecoveryBases> earlier, long governanceHeight, int keyEpoch)
        implements Encodable {
    /** For the last recovery, and again for all earlier ones together, so that a survey fits a frame. */
    public static final int MAX_BASES = Catalog.MAX_HOSTED_PER_GROUP + 1;

    public static final RecoveryBases NONE = new RecoveryBases(0, List.of());

    /**
     * @param doubted how many of the batches just below it may have certified rivals, because retired keys may have made it up. No
     *     proof from before the recovery counts at those heights, and the base's own certificate covers them
     */
    public record Base(int partition, long view, long height, Digest batchHash, int doubted) implements Encodable {
        public Base(int partition, long view, long height, Digest batchHash) {
            this(partition, view, height, batchHash, 0);
        }

        public Leaf leaf() {
            return new Leaf(partition, view, height, batchHash);
        }

        public static Base of(Leaf lock) {
            return new Base(lock.partition(), lock.view(), lock.height(), lock.batchHash());
        }

        /** True for a replica that has this lock or a higher one, or has certified as much as the base holds. */
        public boolean isCoveredBy(Leaf lock, long certifiedHeight) {
            return certifiedHeight >= height || lock.outranks(view, height - 1);
        }

        /** True for a batch that is surely neither the base nor an ancestor of it, or that is doubted. */
        public boolean leavesOut(long otherHeight, Digest otherHash) {
            return otherHeight > height
                    || (otherHeight == height && height > 0 && !otherHash.equals(batchHash))
                    || (otherHeight < height && otherHeight >= height - doubted);
        }

        static Base read(ByteReader in) {
            return new Base(in.u32(), in.u64(), in.u64(), Digest.read(in), in.u16());
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).i64(view).i64(height).put(batchHash).u16(doubted);
        }
    }

    public RecoveryBases {
        bases = List.copyOf(bases);
        earlier = List.copyOf(earlier);
        require(number >= 0 && number <= LeaderSchedule.MAX_RECOVERY, "a recovery's number is out of range");
        require(
                bases.size() <= MAX_BASES
                        && earlier.stream().mapToInt(RecoveryBases::weight).sum() <= MAX_BASES,
                "a recovery lists too many partitions");
        for (int i = 0; i < earlier.size(); i++) {
            require(
                    earlier.get(i).number < (i == 0 ? number : earlier.get(i - 1).number)
                            && earlier.get(i).earlier.isEmpty(),
                    "a recovery's earlier ones are out of order");
        }
        for (int i = 1; i < bases.size(); i++) {
            require(
                    bases.get(i - 1).partition() < bases.get(i).partition(),
                    "a recovery's partitions are out of order");
        }
    }

    public RecoveryBases(int number, List<Base> bases, List<RecoveryBases> earlier) {
        this(number, bases, earlier, 0, 0);
    }

    public RecoveryBases(int number, List<Base> bases) {
        this(number, bases, List.of());
    }

    /** What it takes up of {@link #MAX_BASES} as an earlier recovery. */
    public int weight() {
        return Math.max(1, bases.size());
    }

    /** The bases of that recovery alone, if it is this one or one of the earlier ones. */
    public Optional<RecoveryBases> only(long wanted) {
        return wanted == number
                ? Optional.of(new RecoveryBases(number, bases))
                : earlier.stream().filter(other -> other.number == wanted).findFirst();
    }

    /** This recovery alone. The other partitions count as having started empty, which gives up all that their true bases did (P2). */
    public RecoveryBases restrictedTo(IntPredicate isListed) {
        return new RecoveryBases(
                number,
                bases.stream().filter(base -> isListed.test(base.partition())).toList());
    }

    /** Null if the group has had no recovery. */
    public @Nullable KeptHead keptOf(int partition) {
        List<Base> line = basesAfter(partition, 0);
        return number == 0
                ? null
                : new KeptHead(
                        number,
                        line.stream().map(Base::leaf).toList(),
                        line.stream().map(Base::doubted).toList());
    }

    public Base of(int partition) {
        var empty = new Base(partition, 0, 0, new Digest(0, 0, 0, 0));
        int index =
                bases.isEmpty() ? -1 : Collections.binarySearch(bases, empty, Comparator.comparingInt(Base::partition));
        return index < 0 ? empty : bases.get(index);
    }

    /**
     * True for a leaf from before the recovery that lies beyond its base. The log has gone on without it, so a replica
     * must not certify it, whatever proof a liar has kept. Rank alone does not tell, because what an earlier recovery gave up
     * ranks below all that was certified since.
     */
    public boolean givesUp(Leaf leaf) {
        // It is asked twice for every batch, so the usual answer must cost no stream.
        return number > LeaderSchedule.recoveryOf(leaf.view())
                && basesAfter(leaf.partition(), leaf.view()).stream()
                        .anyMatch(base -> leaf.outranks(base.view(), base.height())
                                || base.leavesOut(leaf.height(), leaf.batchHash()));
    }

    /** Thieves of retired keys can name any view up to its anchor's for a lost batch, so the anchor must be kept too (P2). */
    public boolean givesUp(QuorumProof proof) {
        return givesUp(proof.leaf()) || givesUp(proof.anchorLeaf());
    }

    /**
     * The bases that a batch of that view must lead to: the last recovery's, then that of the recovery in whose views this base
     * lies, and so on back to the view. A recovery that is passed over does not count, since a later one has undone it here.
     */
    public List<Base> basesAfter(int partition, long view) {
        long since = LeaderSchedule.recoveryOf(view);
        if (number <= since) {
            return List.of();
        }
        var line = new ArrayList<>(List.of(of(partition)));
        for (RecoveryBases other : earlier) {
            if (other.number > since
                    && other.number
                            == LeaderSchedule.recoveryOf(
                                    line.get(line.size() - 1).view())) {
                line.add(other.of(partition));
            }
        }
        return line;
    }

    /**
     * True if a word about that view rests on a key that was retired before this recovery. No honest node has used such a key in its
     * views. It may have leaked, and the recovery may have lost the rekey checkpoint that would otherwise rule it out (P2, P6).
     */
    public boolean disowns(long view, int keysThrough) {
        return keysThrough < keyEpoch && LeaderSchedule.recoveryOf(view) >= number;
    }

    /** True if the view belongs to a later recovery than this. */
    public boolean endsBefore(long view) {
        return LeaderSchedule.recoveryOf(view) > number;
    }

    /** True if the proof, or its anchor, belongs to a later recovery than this. */
    public boolean endsBefore(QuorumProof proof) {
        return endsBefore(Math.max(proof.leaf().view(), proof.anchorLeaf().view()));
    }

    public Digest digest() {
        byte[] bytes = encode();
        return Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length);
    }

    public static RecoveryBases read(ByteReader in) {
        return new RecoveryBases(
                in.u32(),
                in.list(MAX_BASES, Base::read),
                in.list(
                        LeaderSchedule.MAX_RECOVERY,
                        rest -> new RecoveryBases(rest.u32(), rest.list(MAX_BASES, Base::read))),
                in.u64(),
                in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(number).list(bases);
        out.list(earlier.stream()
                .<Encodable>map(other -> rest -> rest.u32(other.number).list(other.bases))
                .toList());
        out.i64(governanceHeight).u32(keyEpoch);
    }
}
