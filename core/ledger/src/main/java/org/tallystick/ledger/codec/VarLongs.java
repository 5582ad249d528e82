package org.tallystick.ledger.codec;

/** Numbers that are usually small, seven bits to a byte. */
public final class VarLongs {
    private VarLongs() {}

    public static void write(ByteWriter out, long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out.u8((int) (rest & 0x7f) | 0x80);
        }
        out.u8((int) rest);
    }

    public static long read(ByteReader in) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = in.u8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number is too long");
    }

    /** With the bounds of {@link ByteReader#u64}. */
    public static long readU64(ByteReader in) {
        long value = read(in);
        MalformedException.require(value >>> 62 == 0, "a number is too large");
        return value;
    }

    public static int readUpTo(ByteReader in, int most) {
        long value = read(in);
        MalformedException.require(value >= 0 && value <= most, "a number is too large");
        return (int) value;
    }
}
