package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * Names one key of an encrypted topic, and tells its owner how to derive that again. Any 12 bytes are one, as they were before level 4.
 *
 * @param salt random, so that no two grants have one key, even if only one of them is logged
 * @param step the key's place in its grant's chain. The grant itself names step 0
 */
public record TopicKeyId(Version version, Series series, long salt, int step) implements Encodable {
    public static final int BYTES = 12;

    /** The first bit. */
    public enum Version {
        /** The grant has one key. The salt has 64 bits, and the step is left out. */
        SINGLE(0),
        /** From level 4. The grant has a chain of keys, of which each gives the earlier ones. The salt has 48 bits. */
        CHAINED(0xffff);

        public final int lastStep;

        Version(int lastStep) {
            this.lastStep = lastStep;
        }
    }

    private static final int CHAINED_BIT = 0x8000;

    /**
     * The keys that follow from one seed.
     *
     * @param generation how many authority keys the owner had before the one that the seed follows from
     * @param recovery the number of group 0's last recovery
     */
    public record Series(int generation, int recovery) implements Encodable {
        public static Series read(ByteReader in) {
            return new Series(in.u16(), in.u16());
        }

        @Override
        public void write(ByteWriter out) {
            out.u16(generation).u16(recovery);
        }
    }

    /** For a new grant. */
    public static TopicKeyId of(Version version, Series series, long randomBits) {
        return new TopicKeyId(version, series, version == Version.SINGLE ? randomBits : randomBits >>> Short.SIZE, 0);
    }

    /** Another key of the same grant. */
    public TopicKeyId at(int otherStep) {
        return otherStep == step ? this : new TopicKeyId(version, series, salt, otherStep);
    }

    public static TopicKeyId read(ByteReader in) {
        int first = in.u16();
        var series = new Series(first & ~CHAINED_BIT, in.u16());
        long rest = in.i64();
        return (first & CHAINED_BIT) == 0
                ? of(Version.SINGLE, series, rest)
                : of(Version.CHAINED, series, rest).at((int) rest & Version.CHAINED.lastStep);
    }

    @Override
    public void write(ByteWriter out) {
        if (version == Version.SINGLE) {
            out.put(series).i64(salt);
        } else {
            out.u16(CHAINED_BIT | series.generation).u16(series.recovery).i64((salt << Short.SIZE) | step);
        }
    }
}
