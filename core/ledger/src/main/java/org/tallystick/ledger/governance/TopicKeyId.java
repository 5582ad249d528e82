package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * Names one key of an encrypted topic, and tells its owner how to derive that again.
 *
 * @param salt random, so that no two grants have one key, even if only one of them is logged
 */
public record TopicKeyId(Series series, long salt) implements Encodable {
    public static final int BYTES = 12;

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

    public static TopicKeyId read(ByteReader in) {
        return new TopicKeyId(Series.read(in), in.i64());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(series).i64(salt);
    }
}
