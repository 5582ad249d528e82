package org.tallystick.cold.objects;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.tallystick.ledger.log.Limits;

final class ObjectBytes {
    /** A channel copies through native memory of the size of each read, and every thread keeps its largest. */
    private static final int STEP_BYTES = 256 * Limits.KIB;

    private ObjectBytes() {}

    /** The JDK's own steps are of 8 KiB. */
    static void write(OutputStream out, byte[] bytes) throws IOException {
        for (int at = 0; at < bytes.length; at += STEP_BYTES) {
            out.write(bytes, at, Math.min(STEP_BYTES, bytes.length - at));
        }
    }

    /** A stream that ends early has failed, and says nothing about the object. */
    static byte[] read(InputStream in, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at += STEP_BYTES) {
            int step = Math.min(STEP_BYTES, length - at);
            if (in.readNBytes(bytes, at, step) < step) {
                throw new IOException("The transfer of an object ended early");
            }
        }
        return bytes;
    }
}
