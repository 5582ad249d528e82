package org.tallystick.ledger.codec;

import java.util.List;

/** Bytes from a peer, client or disk that do not follow the format. Reject them; never stop the node for them. */
public sealed class MalformedException extends RuntimeException permits UnknownVersionException {
    private static final long serialVersionUID = 1;

    public MalformedException(String problem) {
        super(problem);
    }

    /** For a constructor, which must refuse what {@link ByteReader#u64} does. */
    public static void requireU64(long value) {
        require(value >>> 62 == 0, "a 64-bit number is out of range");
    }

    /** Likewise for {@link ByteReader#u32}. */
    public static void requireU32(int value) {
        require(value >= 0, "a 32-bit number is out of range");
    }

    /** Likewise for {@link ByteReader#list}. */
    public static void requireAtMost(int maxCount, List<?> items) {
        require(items.size() <= maxCount, "a list is too long");
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }
}
