package org.tallystick.client.offline;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.io.IOException;
import java.io.InputStream;
import org.tallystick.ledger.codec.ByteReader;

/** Reads a long file in parts that each follow their length. A file that ends too early is malformed. */
final class PartReader {
    private final InputStream in;
    private long position;

    PartReader(InputStream in) {
        this.in = in;
    }

    long position() {
        return position;
    }

    byte[] next() throws IOException {
        int length = ByteReader.decode(take(Integer.BYTES), ByteReader::u32);
        require(length <= ProofFiles.MAX_BYTES, "a part is too long");
        return take(length);
    }

    byte[] take(int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        require(bytes.length == length, "the file ends too early");
        position += length;
        return bytes;
    }
}
