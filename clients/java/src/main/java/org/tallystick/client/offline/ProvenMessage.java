package org.tallystick.client.offline;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.Roster;

/**
 * One message of a receipt or an export.
 *
 * @param member the name of the one that held the publisher's seat then
 * @param record opened, if the file came with its key
 * @param isSealed true if it is still encrypted
 * @param isSigned false if its publisher could disown it
 */
public record ProvenMessage(
        TopicPartition place,
        long offset,
        BatchHeader batch,
        String member,
        PublisherId publisher,
        long sequence,
        byte[] record,
        boolean isSealed,
        boolean isSigned) {
    /** @param receipt one that has been verified under that roster */
    public static ProvenMessage of(Receipt receipt, Roster latest) {
        return new ProvenMessage(
                receipt.topicPartition(),
                receipt.offset(),
                receipt.proof().batch().header(),
                receipt.publisherMember(latest),
                receipt.publisher(),
                receipt.sequence(),
                receipt.plain(),
                receipt.isSealed(),
                receipt.isSigned(latest));
    }

    public RecordOrigin origin() {
        return new RecordOrigin(batch.partition(), publisher, sequence);
    }

    /** @throws MalformedException unless that key opens it */
    public ProvenMessage openedWith(byte[] key) {
        byte[] plain = SealedRecord.decode(ByteBuffer.wrap(record)).open(key, origin());
        return new ProvenMessage(place, offset, batch, member, publisher, sequence, plain, false, isSigned);
    }

    /** Empty if it is sealed, or if its publisher logged bytes that are not a record. */
    public Optional<Content> content() {
        try {
            return isSealed ? Optional.empty() : Optional.of(Content.decode(record));
        } catch (MalformedException undecodable) {
            return Optional.empty();
        }
    }
}
