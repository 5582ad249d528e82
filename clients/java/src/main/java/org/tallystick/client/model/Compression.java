package org.tallystick.client.model;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.zstd.ZstdDecompressor;
import net.jpountz.lz4.LZ4Factory;
import org.tallystick.ledger.codec.MalformedException;

/** How a record's body is packed. The ordinal is the record's first byte. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD;

    /** A message that is sent again under its number must have the same bytes, so these compressors must not change. */
    byte[] compress(byte[] plain) {
        return switch (this) {
            case NONE -> plain;
            case LZ4 -> LZ4Factory.safeInstance().fastCompressor().compress(plain);
            case ZSTD -> Zstd.compress(plain);
        };
    }

    /**
     * The input may be hostile, so the output never grows beyond the length that the caller has already bounded. It uses no native code:
     * the sender chooses the compression, and could otherwise stop every reader whose machine cannot load that.
     */
    byte[] decompress(byte[] packed, int plainLength) {
        byte[] plain = new byte[plainLength];
        int length;
        try {
            length = switch (this) {
                case NONE -> throw new IllegalStateException("There is nothing to unpack");
                case LZ4 -> LZ4Factory.safeInstance().safeDecompressor().decompress(packed, plain);
                case ZSTD -> new ZstdDecompressor().decompress(packed, 0, packed.length, plain, 0, plainLength);
            };
        } catch (RuntimeException e) {
            // The libraries report damage by several kinds of exception.
            throw new MalformedException("a compressed record cannot be unpacked");
        }
        MalformedException.require(length == plainLength, "a compressed record is not of its stated length");
        return plain;
    }
}
