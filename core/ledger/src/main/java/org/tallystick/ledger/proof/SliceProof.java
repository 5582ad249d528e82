package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/** Proves that a slice is in the log, and where, without showing its records or its neighbours. */
public record SliceProof(
        SliceHeader header, Authorship authorship, int recordsBefore, MerklePath path, CertifiedHeader batch)
        implements Encodable {
    public static SliceProof of(CertifiedRange range, int batchIndex, int sliceIndex) {
        return of(range.batches().get(batchIndex), CertifiedHeader.of(range, batchIndex), sliceIndex);
    }

    public static SliceProof of(Batch batch, CertifiedHeader proof, int sliceIndex) {
        int recordsBefore = 0;
        for (int i = 0; i < sliceIndex; i++) {
            recordsBefore += batch.slice(i).count();
        }
        Slice slice = batch.slice(sliceIndex);
        return new SliceProof(slice.header(), slice.authorship(), recordsBefore, batch.pathOf(sliceIndex), proof);
    }

    public long firstOffset() {
        return batch.header().firstOffset() + recordsBefore;
    }

    public static SliceProof read(ByteReader in) {
        return new SliceProof(
                SliceHeader.read(in), Authorship.read(in), in.u32(), MerklePath.read(in), CertifiedHeader.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(header).put(authorship).u32(recordsBefore).put(path).put(batch);
    }
}
