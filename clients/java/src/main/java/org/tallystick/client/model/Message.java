package org.tallystick.client.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

/**
 * A verified message. Its record is decoded on first use, so a batch of records that unpack to a mebibyte each costs
 * memory only as the application reads them. It shares its bytes with the rest of its slice, so to keep one of many for
 * long, keep its {@link #content}.
 */
public final class Message {
    private static final Content NO_CONTENT = new Content(null, null, List.of(), null);

    private final Position after;
    private final PublisherId publisher;
    private final Roster roster;
    private final int epoch;
    private final int level;
    private final @Nullable Slice slice;
    private final long sequence;
    private final ByteBuffer record;
    private final Source source;

    /** What its content is decoded from. It is the record, unless the topic is encrypted. */
    private final ByteBuffer plain;

    private final boolean isOpened;

    // A race only decodes twice, because a Content is safely published by its final fields.
    private @Nullable Content content;

    /** The member that served a message, and whether it said that it was cut off from the quorum. */
    public record Source(int member, boolean possiblyStale) {}

    /**
     * One that no slice backs, as an app's own tests may need.
     *
     * @param epoch that of its batch
     */
    public Message(
            Position after,
            PublisherId publisher,
            Roster roster,
            int epoch,
            long sequence,
            ByteBuffer record,
            Source source) {
        this(after, publisher, roster, epoch, FormatLevel.LATEST, null, sequence, record, source);
    }

    /** @param index that of the record in the slice */
    public Message(
            Position after,
            Slice slice,
            int index,
            Roster roster,
            int epoch,
            int level,
            ByteBuffer record,
            Source source) {
        this(after, slice.publisher(), roster, epoch, level, slice, slice.firstSequence() + index, record, source);
    }

    private Message(
            Position after,
            PublisherId publisher,
            Roster roster,
            int epoch,
            int level,
            @Nullable Slice slice,
            long sequence,
            ByteBuffer record,
            Source source) {
        this.after = after;
        this.publisher = publisher;
        this.roster = roster;
        this.epoch = epoch;
        this.level = level;
        this.slice = slice;
        this.sequence = sequence;
        this.record = record;
        this.source = source;
        this.plain = record;
        this.isOpened = false;
    }

    private Message(Message sealed, byte[] plain) {
        this.after = sealed.after;
        this.publisher = sealed.publisher;
        this.roster = sealed.roster;
        this.epoch = sealed.epoch;
        this.level = sealed.level;
        this.slice = sealed.slice;
        this.sequence = sealed.sequence;
        this.record = sealed.record;
        this.source = sealed.source;
        this.plain = ByteBuffer.wrap(plain);
        this.isOpened = true;
    }

    /** @throws MalformedException if its record is not encrypted */
    public SealedRecord sealedRecord() {
        return SealedRecord.decode(record);
    }

    /** Whether it is of an encrypted topic, and has been opened. */
    public boolean isOpened() {
        return isOpened;
    }

    /** The same message of an encrypted topic, with what its record opens as. */
    public Message openedAs(byte[] plain) {
        return new Message(this, plain);
    }

    public TopicPartition topicPartition() {
        return after.topicPartition();
    }

    public String topic() {
        return topicPartition().topic();
    }

    public int partition() {
        return topicPartition().partition();
    }

    public long offset() {
        return after.nextOffset() - 1;
    }

    /** The {@link FormatLevel} of its batch. */
    public int level() {
        return level;
    }

    /** The certified time of its batch. */
    public long timeMillis() {
        return after.batch().timeMillis();
    }

    /** The hash of its batch's header, which covers the partition's whole history up to the end of that batch. */
    public Digest chainHash() {
        return after.batch().hash();
    }

    /** Save this once the message is dealt with, to go on from the next one. */
    public Position positionAfter() {
        return after;
    }

    public PublisherId publisher() {
        return publisher;
    }

    /** The name of the member that issued the publisher's credential. Its seat may have gone to another since. */
    public String publisherMember() {
        int member = publisher.app().member();
        return member < roster.members().size() ? roster.memberNameIn(epoch, member) : "member-" + member;
    }

    /** The name that the member gave the app. It is that member's word. */
    public String publisherApp() {
        return publisher.app().name();
    }

    public long sequence() {
        return sequence;
    }

    /** The one in which its publisher signed it. Under one ID it never falls in a partition. */
    public long session() {
        return slice == null ? 0 : slice.session();
    }

    /**
     * Checks the publisher's signature, which a subscriber otherwise leaves out. If this is false, the message is still in the log and
     * from that publisher, but it has no valid receipt, so the publisher could disown it before an outsider. Call it before you act on a
     * message that you may have to prove. It costs one check of a signature for all the messages that were sent in one request.
     */
    public boolean isSigned() {
        return slice != null && slice.authorship().provesPublisher(slice.header(), epoch, roster, RosterProof.CHECKED);
    }

    public int sourceMember() {
        return source.member();
    }

    /** No quorum has confirmed its source's word. The exchange may hold newer messages. This one is certified, but a recovery may have lost it, or thieves of retired keys may have forged it. */
    public boolean possiblyStale() {
        return source.possiblyStale();
    }

    /** A copy of the bytes that the log holds. */
    public byte[] record() {
        return new ByteReader(record).raw(recordBytes());
    }

    /** A copy of what its content is decoded from. That is the {@link #record}, unless the topic is encrypted. */
    public byte[] plainRecord() {
        return new ByteReader(plain).raw(plain.remaining());
    }

    /** The memory that its bytes take. */
    @SuppressWarnings("ReferenceEquality")
    public int heldBytes() {
        return record.remaining() + (plain == record ? 0 : plain.remaining());
    }

    /** About the further memory that it takes once its content has been asked for. This call unpacks nothing. */
    public int unpackedBytes() {
        return Content.unpackedBytesOf(plain);
    }

    public int recordBytes() {
        return record.remaining();
    }

    /** False if the publisher logged bytes that are not a record. Such a message has no key, value or headers. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isDecodable() {
        return content() != NO_CONTENT;
    }

    public byte @Nullable [] key() {
        return content().key();
    }

    public byte @Nullable [] value() {
        return content().value();
    }

    /** The value as UTF-8, and empty if there is none. */
    public String text() {
        byte[] value = value();
        return value == null ? "" : new String(value, StandardCharsets.UTF_8);
    }

    public List<Header> headers() {
        return content().headers();
    }

    /**
     * Decodes the content anew, and does not keep it.
     *
     * @throws MalformedException unless it {@link #isDecodable}
     */
    public Content decode() {
        return Content.decode(plain);
    }

    public Content content() {
        Content decoded = content;
        if (decoded == null) {
            try {
                decoded = decode();
            } catch (MalformedException e) {
                decoded = NO_CONTENT;
            }
            content = decoded;
        }
        return decoded;
    }

    @Override
    public String toString() {
        return topicPartition() + "@" + offset() + " from " + publisherMember() + "/" + publisherApp();
    }
}
