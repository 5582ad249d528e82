package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.Fingerprint;

/** Finds the key and value in a record, as docs/guides/client.md lays it out. */
final class RecordFormat {
    private static final int MAX_BODY_BYTES = (1024 + 64) * 1024;

    private RecordFormat() {}

    /** Returns {@link Fingerprint#ofContent}. */
    static long contentOf(byte[] record) throws InvalidReceiptException {
        var body = new WireInput(unpack(new WireInput(record)));
        if (body.bool()) {
            body.raw(8); // the timestamp
        }
        byte[] key = optionalBytes(body);
        for (int headers = body.u16(); headers > 0; headers--) {
            body.raw(body.u16());
            optionalBytes(body);
        }
        byte[] value = optionalBytes(body);
        require(body.remaining() == 0, "bytes are left over in the record");
        return Fingerprint.ofContent(key, value);
    }

    private static byte[] unpack(WireInput in) throws InvalidReceiptException {
        int compression = in.u8();
        if (compression == 0) {
            return in.raw(in.remaining());
        }
        int length = in.u32();
        require(
                compression <= 2 && length <= MAX_BODY_BYTES,
                "the record's compression is unknown, or it is too large");
        byte[] packed = in.raw(in.remaining());
        try {
            byte[] body = compression == 1
                    ? LZ4Factory.safeInstance().safeDecompressor().decompress(packed, length)
                    : Zstd.decompress(packed, length);
            require(body.length == length, "the record unpacks to the wrong length");
            return body;
        } catch (LZ4Exception | ZstdException e) {
            throw new InvalidReceiptException("the record does not unpack: " + e.getMessage());
        }
    }

    private static byte @Nullable [] optionalBytes(WireInput in) throws InvalidReceiptException {
        return in.bool() ? in.raw(in.u32()) : null;
    }
}
