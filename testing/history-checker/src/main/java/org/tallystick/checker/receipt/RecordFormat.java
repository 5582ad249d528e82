package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.Fingerprint;

/** Finds the key and value in a record, as docs/guides/client.md lays it out. */
final class RecordFormat {
    private static final int MAX_BODY_BYTES = (1024 + 64) * 1024;

    static final int KEY_BYTES = 32;
    private static final int SEALED = 0x80;
    private static final int KEY_ID_AND_SALT_BYTES = 12 + 24;
    private static final int MESSAGE_KEY_DOMAIN = 15;

    private RecordFormat() {}

    /** "Sealed records" in docs/reference/encryption.md. */
    static byte[] open(byte[] record, byte[] key, int partition, byte[] publisherId, long sequence)
            throws InvalidReceiptException {
        var in = new WireInput(record);
        require(in.u8() == SEALED, "bytes are left over");
        in.raw(KEY_ID_AND_SALT_BYTES);
        require(Arrays.equals(in.hash(), WireOutput.hash(MESSAGE_KEY_DOMAIN, key)), "the record names another key");
        try {
            var cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
            cipher.updateAAD(ByteBuffer.allocate(Integer.BYTES + publisherId.length + Long.BYTES)
                    .putInt(partition)
                    .put(publisherId)
                    .putLong(sequence)
                    .array());
            return cipher.doFinal(in.raw(in.remaining()));
        } catch (GeneralSecurityException e) {
            throw new InvalidReceiptException("the key does not open the record");
        }
    }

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
