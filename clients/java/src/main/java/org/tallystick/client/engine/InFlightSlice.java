package org.tallystick.client.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** One slice, from being cut until the client has proof of what became of it. Its bytes never change. */
final class InFlightSlice extends IntrusiveQueue.Item<InFlightSlice> {
    /** More than a slice's header, signature, path and tags take. */
    static final int OVERHEAD_BYTES = 1024;

    final Sequencer sequencer;
    final SliceHeader header;
    final Records records;
    final List<PendingMessage> messages;

    /** Whether its sequence number lies beyond all that the client knows to be logged or on its way. */
    final boolean maySkip;

    /** Null until its request is signed. */
    @Nullable
    Submission submission;

    /** Whether the member in use has it, for all that the client knows. */
    boolean isSent;

    long waitingSinceMicros;

    long cutAtMicros;
    /** It went past {@link CongestionWindow}'s window, and takes no place in it. */
    boolean isExtra;

    /** The proof that it is logged, kept until the slices before it have theirs. */
    ToClient.@Nullable Logged logged;

    /** By reason, one bit for each member that gave it. */
    private int @Nullable [] refusers;

    InFlightSlice(
            Sequencer sequencer, SliceHeader header, Records records, List<PendingMessage> messages, boolean maySkip) {
        this.sequencer = sequencer;
        this.header = header;
        this.records = records;
        this.messages = messages;
        this.maySkip = maySkip;
    }

    int costBytes() {
        return records.sizeBytes() + OVERHEAD_BYTES;
    }

    /** Whether the application chose its sequence numbers. If so it holds one message, or one run of them. */
    boolean isPinned() {
        return messages.get(0).sequence != null;
    }

    boolean startsWithin(SliceHeader other) {
        return other.firstSequence() <= header.firstSequence() && header.firstSequence() < other.nextSequence();
    }

    /**
     * Whether another logged slice shows that this one never was and never will be logged: it holds this one's first
     * number, or it brought a later session in before that number. A slice further on shows nothing, as this one may
     * lie before it in the log.
     */
    boolean isRuledOutBy(SliceHeader other) {
        return !other.equals(header)
                && (startsWithin(other)
                        || (other.session() > header.session() && other.nextSequence() <= header.firstSequence()));
    }

    boolean wasRefusedBy(int member, Refusal reason) {
        return refusers != null && (refusers[reason.ordinal()] & 1 << member) != 0;
    }

    /** Returns how many members have given this reason. */
    int countRefusal(int member, Refusal reason) {
        if (refusers == null) {
            refusers = new int[Refusal.values().length];
        }
        refusers[reason.ordinal()] |= 1 << member;
        return Integer.bitCount(refusers[reason.ordinal()]);
    }
}
