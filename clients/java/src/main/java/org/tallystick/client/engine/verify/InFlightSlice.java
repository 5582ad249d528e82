package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Refusal;

/** One slice, from being cut until the client has proof of what became of it. Its bytes never change. */
public final class InFlightSlice<M extends OutgoingRecord> {
    /** More than a slice's header, signature, path and tags take. */
    static final int OVERHEAD_BYTES = 1024;

    public final SliceHeader header;
    public final Records records;
    final List<M> messages;

    /** Whether its sequence number lies beyond all that the client knows to be logged or on its way. */
    final boolean maySkip;

    /** The epoch of the client's roster when the slice was cut. */
    final int cutInEpoch;

    /** P8: it is signed again after a recovery, which may yet certify an earlier copy. So each signature is kept. */
    private final List<Signature> signatures = new ArrayList<>(1);

    private @Nullable SliceProof proof;

    /** By reason, one bit for each member that gave it. */
    private int @Nullable [] refusers;

    InFlightSlice(SliceHeader header, Records records, List<M> messages, boolean maySkip, int cutInEpoch) {
        this.header = header;
        this.records = records;
        this.messages = messages;
        this.maySkip = maySkip;
        this.cutInEpoch = cutInEpoch;
    }

    public int costBytes() {
        return records.sizeBytes() + OVERHEAD_BYTES;
    }

    public M firstMessage() {
        return messages.get(0);
    }

    public void forEachMessage(Consumer<M> action) {
        messages.forEach(action);
    }

    /** Whether the application chose its sequence numbers. If so it holds one message, or one run of them. */
    public boolean isPinned() {
        return firstMessage().isPinned();
    }

    public void onSigned(Signature ofItsRequest) {
        signatures.add(ofItsRequest);
    }

    /** Whether that is this slice as this process signed it. Another process with the same session may have signed the same header. */
    boolean isSignedAs(SliceProof logged) {
        return header.equals(logged.header())
                && signatures.contains(logged.authorship().signature());
    }

    /** The checked proof that this very slice is logged, if one has come. It waits here until earlier slices have theirs. */
    public @Nullable SliceProof proof() {
        return proof;
    }

    void onProven(SliceProof verified) {
        proof = verified;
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

    /** How many of its messages have a lower number. A slice that is sent again may reach further than the logged one. */
    int countBelow(long sequence) {
        return (int) Math.min(messages.size(), sequence - header.firstSequence());
    }

    boolean wasRefusedBy(int member, Refusal reason) {
        return refusers != null && (refusers[reason.ordinal()] & 1 << member) != 0;
    }

    void forgetRefusals() {
        refusers = null;
    }

    /** Returns how many members have given this reason. */
    int countRefusal(int member, Refusal reason, MemberSet members) {
        if (refusers == null) {
            refusers = new int[Refusal.values().length];
        }
        refusers[reason.ordinal()] |= 1 << member;
        return Integer.bitCount(refusers[reason.ordinal()] & members.mask());
    }
}
