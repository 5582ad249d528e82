package org.tallystick.client.engine.verify;

import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.SliceProof;

/** One record, with the checked proof that a certified batch holds it. A receipt can be made from nothing else (P1). */
public final class LoggedRecord {
    final byte[] bytes;
    final MerklePath path;
    final SliceProof slice;

    LoggedRecord(byte[] bytes, MerklePath path, SliceProof slice) {
        this.bytes = bytes;
        this.path = path;
        this.slice = slice;
    }

    /** The number of the last recovery before its batch was certified, or 0. */
    public long recovery() {
        return slice.batch().recovery();
    }

    public BatchHeader batch() {
        return slice.batch().header();
    }
}
