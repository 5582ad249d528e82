package org.tallystick.client.engine;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/** A subscriber's place in one partition, and the checks that a range must pass to move it. */
final class Cursor {
    final TopicPartition name;
    final int partition;
    final Feed feed;

    /** Where it began, if that is known exactly. */
    @Nullable
    Position origin;

    /** Where the application stands: after the last message that it was given. */
    Start resumeAt;

    boolean isPaused;

    /** Whether it has been replaced, dropped, or stopped by an error. */
    boolean isRetired;

    /** The subscription that the member's deliveries must belong to, once it has confirmed it. */
    long subscriptionId;

    boolean isSubscribed;
    int refusals;

    /** The last batch verified. It is null until the first range has shown that it starts in the right place. */
    private @Nullable ChainHead head;

    /** The height to subscribe after, or -1 while that has to be found out. */
    private long height = -1;

    private long nextOffset;

    Cursor(Context context, Feed feed, TopicPartition name, int partition, Start start) {
        this.feed = feed;
        this.name = name;
        this.partition = partition;
        this.resumeAt = start;
        if (start instanceof Position position) {
            origin = position;
            // The pinned batch is fetched again: that checks the pin at once, and gets the rest of a half-read batch.
            nextOffset = position.nextOffset();
            height = Math.max(0, position.batch().height() - 1);
        } else if (start instanceof Start.Offset offset) {
            nextOffset = offset.offset();
        }
        if (!(start instanceof Start.End) && nextOffset == 0 && !isPinned()) {
            startAt(ChainHead.genesis(context.roster.exchange(), partition));
        }
    }

    private boolean isPinned() {
        return resumeAt instanceof Position position && position.batch().height() > 0;
    }

    boolean isActive() {
        return !isPaused && !isRetired;
    }

    boolean isLocated() {
        return height >= 0;
    }

    long height() {
        return height;
    }

    long nextOffset() {
        return nextOffset;
    }

    /** The time of the last batch verified, or 0. */
    long timeMillis() {
        return head == null ? 0 : head.timeMillis();
    }

    /** Starts after a proven head that lies at or before the wanted offset. */
    void startAt(ChainHead proven) {
        head = proven;
        height = proven.height();
    }

    void startAtEnd(ChainHead proven) {
        startAt(proven);
        nextOffset = proven.nextOffset();
        origin = new Position(name, nextOffset, proven);
        resumeAt = origin;
    }

    /** Takes a member's word for the batch that holds the wanted offset. The first range will show if it is true. */
    void startAtClaimed(long batchHeight) {
        height = batchHeight - 1;
    }

    /** One member's word does not carry over to the next. */
    void forgetClaim() {
        if (head == null && !isPinned()) {
            height = -1;
        }
    }

    /**
     * Verifies a range, and gives out its messages from the wanted offset on.
     *
     * @throws ClientException if the range is genuine but contradicts the saved position
     */
    void advance(Context context, CertifiedRange range, Message.Source source, Consumer<Message> out)
            throws InvalidProofException {
        if (head != null) {
            context.verifier.verifyAfter(head, range);
        } else {
            check(range.first().height() == height + 1, "the batches do not start where they were asked to");
            context.verifier.verify(range);
            checkStart(range.first());
        }
        for (Batch batch : range.batches()) {
            if (batch.head().nextOffset() > nextOffset) {
                unpack(context.roster, batch, source, out);
            }
        }
        startAt(range.last().head());
        refusals = 0;
    }

    private void checkStart(Batch first) throws InvalidProofException {
        if (!(resumeAt instanceof Position position)) {
            check(first.header().firstOffset() <= nextOffset, "it skipped the offset that was asked for");
        } else if (!first.head().equals(position.batch()) || first.header().firstOffset() > nextOffset) {
            throw diverged(position);
        }
    }

    static ClientException diverged(Position position) {
        return new ClientException(
                Failure.DIVERGED,
                "The certified log of " + position.topicPartition() + " does not hold the chain hash saved for offset "
                        + position.nextOffset() + ". The position is damaged or from another exchange, or more members"
                        + " lied than the exchange tolerates. Nothing was read. Keep the position as evidence.");
    }

    private void unpack(Roster roster, Batch batch, Message.Source source, Consumer<Message> out) {
        long offset = batch.header().firstOffset();
        for (Slice slice : batch.slices()) {
            PublisherId publisher = slice.header().publisher();
            int member = publisher.app().member();
            String memberName = member < roster.members().size() ? roster.memberName(member) : "member-" + member;
            long sequence = slice.header().firstSequence();
            for (byte[] record : slice.records().toList()) {
                if (offset == nextOffset) {
                    var after = new Position(name, ++nextOffset, batch.head());
                    out.accept(new Message(after, publisher, memberName, sequence, record, source));
                }
                offset++;
                sequence++;
            }
        }
    }
}
