package org.tallystick.consensus.durable;

import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * A {@link CertifiedRange} in its byte form, after a prefix of the reader's choice, which saves copying it into a message.
 *
 * @param sizeBytes the size of its batches, as {@link CertifiedRange#sizeBytes} gives it
 * @param governanceHeight that of its last batch, which is the highest
 */
public record EncodedRange(byte[] bytes, long lastHeight, int sizeBytes, long governanceHeight) {
    public static EncodedRange of(Encodable prefix, CertifiedRange range) {
        int sizeBytes = range.sizeBytes();
        byte[] bytes = new ByteWriter(sizeBytes + 2 * Limits.KIB)
                .put(prefix)
                .put(range)
                .toArray();
        return new EncodedRange(
                bytes, range.last().height(), sizeBytes, range.last().header().governanceHeight());
    }
}
