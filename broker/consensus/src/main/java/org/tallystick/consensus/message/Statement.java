package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;
import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.KeyPeriod;

/** Something a node says only once its disk backs it, inside a signed {@link Envelope}. */
public sealed interface Statement extends Encodable {
    record Vote(Phase phase, BundleId bundle, LeafSet leaves) implements Statement {
        @Override
        public void write(ByteWriter out) {
            phase.writeStatement(bundle, leaves, out);
        }
    }

    /**
     * Asks for a later view, without leaving the present one.
     *
     * @param blames true if the leader has failed, so that any view up to this one will do; false for a planned change
     */
    record AskView(int partition, long view, boolean blames) implements Statement {
        public AskView {
            requireU32(partition);
            requireU64(view);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(3).u32(partition).i64(view).bool(blames);
        }
    }

    /** PBFT's VIEW-CHANGE: "I will never again vote below this view, and this is my lock." */
    record ViewChange(long view, Leaf lock, List<Echo> echoes) implements Statement {
        public ViewChange {
            requireU64(view);
            requireAtMost(Group.MAX_SIZE, echoes);
        }

        public int partition() {
            return lock.partition();
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(4).i64(view).put(lock).list(echoes);
        }
    }

    /** The short form of a {@link ViewChange}: "I will never again vote below this view, and my lock is no higher than this." */
    record LockHeight(int partition, long view, long height) implements Statement {
        public LockHeight {
            requireU32(partition);
            requireU64(view);
            requireU64(height);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(6).u32(partition).i64(view).i64(height);
        }
    }

    /** "This view is above any that I had asked for when I heard of this member's start with this nonce." */
    record Echo(int member, long boot) implements Encodable {
        static Echo read(ByteReader in) {
            return new Echo(in.u8(), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(member).i64(boot);
        }
    }

    /**
     * Opens every envelope. Peers keep the one that supersedes the others, so that they can show a node that its disk is an old one.
     *
     * @param start the number that the signer's disk has given to this boot, from 1 up. No clock has a part in it
     */
    record Progress(long counter, long boot, long start) implements Statement {
        /** Each key of a node has a range of counters above the last one's, so a retired key can show nothing against a later. */
        private static final int RANGE_BITS = 52;

        private static final long LATEST_MILLIS = (1L << RANGE_BITS) / 1024;

        /** Within a key's range of start numbers, each recovery has a range above the last one's. */
        private static final int STARTS_BITS = 32;

        public Progress {
            requireU64(counter);
            requireU64(start);
        }

        /** The starts that sign counters of this one's range, and know this recovery, have higher numbers. */
        public static long startsAbove(long counter, int recovery) {
            return (counter >> RANGE_BITS << RANGE_BITS) + ((long) recovery << STARTS_BITS);
        }

        public static long counterAt(int keyNumber, long wallMillis) {
            return ((long) keyNumber << RANGE_BITS) + Math.clamp(wallMillis, 0, LATEST_MILLIS) * 1000;
        }

        /** The time that a counter from {@link #counterAt} stands for. */
        public static long millisOf(long counter) {
            return counter % (1L << RANGE_BITS) / 1000;
        }

        /**
         * The later range of starts comes first, and then the higher counter. A recovery excuses a start that does not know of it,
         * so that start's envelope must not take the place of a vote in the recovery's views (P7).
         */
        public boolean supersedes(Progress other) {
            long range = start >> STARTS_BITS;
            long otherRange = other.start >> STARTS_BITS;
            return range == otherRange ? counter > other.counter : range > otherRange;
        }

        public boolean suits(KeyPeriod key) {
            return Math.max(counter, start) >> RANGE_BITS <= key.number();
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(5).i64(counter).i64(boot).i64(start);
        }
    }

    static Statement read(ByteReader in) {
        int type = in.u8();
        return switch (type) {
            case 0, 1, 2 -> new Vote(Phase.values()[type], BundleId.read(in), LeafSet.read(in));
            case 3 -> new AskView(in.u32(), in.u64(), in.bool());
            case 4 -> new ViewChange(in.u64(), Leaf.read(in), in.list(Group.MAX_SIZE, Echo::read));
            case 5 -> new Progress(in.u64(), in.i64(), in.u64());
            case 6 -> new LockHeight(in.u32(), in.u64(), in.u64());
            default -> throw new MalformedException("unknown kind of statement");
        };
    }
}
