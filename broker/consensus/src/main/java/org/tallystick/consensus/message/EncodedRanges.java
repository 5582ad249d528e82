package org.tallystick.consensus.message;

import java.util.AbstractList;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;

/** Ranges as they came from the store. A reply passes their bytes on, which spares decoding and hashing them. */
public final class EncodedRanges extends AbstractList<CertifiedRange> {
    private final List<byte[]> encoded;

    public EncodedRanges(List<byte[]> encoded) {
        this.encoded = encoded;
    }

    @Override
    public CertifiedRange get(int index) {
        return ByteReader.decode(encoded.get(index), CertifiedRange::read);
    }

    @Override
    public int size() {
        return encoded.size();
    }

    long sizeBytes() {
        return encoded.stream().mapToLong(bytes -> bytes.length).sum();
    }

    void write(ByteWriter out) {
        out.u32(encoded.size());
        encoded.forEach(out::raw);
    }
}
