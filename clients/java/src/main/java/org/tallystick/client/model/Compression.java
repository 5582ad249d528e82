package org.tallystick.client.model;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.tallystick.ledger.codec.MalformedException;

/** How a record's body is packed. The ordinal is the record's first byte. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD;

    byte[] compress(byte[] plain) {
        return switch (this) {
            case NONE -> plain;
            case LZ4 -> LZ4Factory.safeInstance().fastCompressor().compress(plain);
            case ZSTD -> Zstd.compress(plain);
        };
    }

    /** The input may be hostile, so the output never grows beyond the length that the caller has already bounded. */
    byte[] decompress(byte[] packed, int plainLength) {
        byte[] plain = new byte[plainLength];
        try {
            long length = switch (this) {
                case NONE -> throw new IllegalStateException("There is nothing to unpack");
                case LZ4 -> LZ4Factory.safeInstance().safeDecompressor().decompress(packed, plain);
                case ZSTD -> Zstd.decompress(plain, packed);
            };
            MalformedException.require(length == plainLength, "a compressed record is not of its stated length");
            return plain;
        } catch (LZ4Exception | ZstdException | IndexOutOfBoundsException e) {
            throw new MalformedException("a compressed record cannot be unpacked");
        }
    }
}
