package org.tallystick.client.model;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;

/** Any failure that the client reports. A future fails with it as the cause. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;
    private final transient @Nullable Object proof;
    private @Nullable Failure refusal;
    private transient @Nullable List<Digest> recordHashes;
    private transient RecordSealer sealer = RecordSealer.NONE;

    public ClientException(Failure failure, String message) {
        this(failure, message, null);
    }

    /** @param proof a verified slice or sequence proof */
    public ClientException(Failure failure, String message, @Nullable Encodable proof) {
        super(message);
        this.failure = failure;
        this.proof = proof;
    }

    public ClientException(Gap gap) {
        super(gap.toString());
        this.failure = Failure.GAP;
        this.proof = gap;
    }

    /** @param message without content */
    public ClientException(Message message, String whyUnreadable) {
        super("The message " + message + " cannot be opened: " + whyUnreadable + ".");
        this.failure = Failure.UNREADABLE;
        this.proof = message;
    }

    public static ClientException closed() {
        return new ClientException(Failure.CLOSED, "The client, publisher or subscriber has been closed.");
    }

    public static ClientException outcomeUnknown(String why) {
        return new ClientException(
                Failure.OUTCOME_UNKNOWN,
                why + ". The message may be in the log, or may get there later, at most once. Sending it as a new"
                        + " message could publish it twice.");
    }

    /** An unknown outcome, where members have refused a message that was sent, and one of them may have kept it. */
    public static ClientException refusedWithoutProof(Failure refusal, String message) {
        var error = new ClientException(Failure.OUTCOME_UNKNOWN, message);
        error.refusal = refusal;
        return error;
    }

    /** What a fenced publisher can say of a message whose number the application has chosen. */
    public static ClientException fencedResend(ClientException fenced) {
        var error = new ClientException(
                Failure.OUTCOME_UNKNOWN,
                "Another process has used this publisher ID, and its session outranks this one's, so this publisher has stopped."
                        + " Sessions rank by the members' clocks. The log may hold the message already. If no other process"
                        + " runs under this ID, make a new publisher, and send it again under the same number to find out.",
                (Encodable) fenced.proof);
        error.refusal = Failure.FENCED;
        return error;
    }

    /** What a client can say of a contradicted position while too few members answer. */
    public static ClientException unconfirmed(Position position) {
        return new ClientException(
                Failure.UNCONFIRMED,
                "The position at offset " + position.nextOffset() + " of " + position.topicPartition()
                        + " is not confirmed. The members within reach show a log that does not hold it, but too few have"
                        + " answered to tell whether a recovery has kept its messages. Nothing after it has been read. Keep the"
                        + " position. A running subscriber goes on by itself, or says that it has diverged, once they answer"
                        + " (see `tally status` and `tally recover list`).",
                position);
    }

    /** @param recordHashes of the slice that holds the number, verified like its proof */
    public static ClientException conflict(
            String message, SliceProof holder, List<Digest> recordHashes, RecordSealer sealer) {
        var error = new ClientException(Failure.SEQUENCE_CONFLICT, message, holder);
        error.recordHashes = List.copyOf(recordHashes);
        error.sealer = sealer;
        return error;
    }

    /** True if that is the failure, or is what has ended a message whose outcome is unknown. */
    public boolean isDueTo(Failure reason) {
        return failure == reason || refusal == reason;
    }

    public Failure failure() {
        return failure;
    }

    /** For a conflict or a fencing, the verified slice that the log holds instead. */
    public Optional<SliceProof> evidence() {
        return proof instanceof SliceProof slice ? Optional.of(slice) : Optional.empty();
    }

    /** For a conflict, the hash of each record in the {@link #evidence}. Otherwise it is empty. */
    public List<Digest> recordHashes() {
        return recordHashes == null ? List.of() : recordHashes;
    }

    /** For a conflict, whether that record of the {@link #evidence} is what {@link Content#encode} has made here, encrypted or not. */
    public boolean evidenceHolds(int index, byte[] encoded) {
        return sealer.match(
                        RecordOrigin.of(evidence().orElseThrow().header(), index),
                        encoded,
                        recordHashes().get(index))
                != null;
    }

    /** For {@link Failure#UNREADABLE}, the message's place and publisher. It has no content. */
    public Optional<Message> unreadable() {
        return proof instanceof Message message ? Optional.of(message) : Optional.empty();
    }

    /** Stands in for {@link #evidence} or a receipt once the slice has expired. */
    public Optional<SequenceProof> expiredEvidence() {
        return proof instanceof SequenceProof sequence ? Optional.of(sequence) : Optional.empty();
    }

    /** For {@link Failure#ID_EXPIRED}, a certified time that the partition has reached. The next ID must expire after it. */
    public OptionalLong certifiedTimeMillis() {
        return proof instanceof FinalSequenceProof absence
                ? OptionalLong.of(absence.checkpoint().batch().header().timeMillis())
                : OptionalLong.empty();
    }

    /** For {@link Failure#ID_EXPIRED} of that ID, the first sequence number that it never used in the partition. */
    public OptionalLong finalSequence(PublisherId publisher) {
        return proof instanceof FinalSequenceProof absence
                ? OptionalLong.of(absence.rows()
                        .entryOf(publisher)
                        .map(SequenceEntry::nextSequence)
                        .orElse(0L))
                : OptionalLong.empty();
    }

    /** The position that has {@linkplain Failure#DIVERGED diverged}, is {@linkplain Failure#UNCONFIRMED unconfirmed} or cannot be verified. */
    public Optional<Position> position() {
        return proof instanceof Position position ? Optional.of(position) : Optional.empty();
    }

    /** True for {@link Failure#UNCONFIRMED}. */
    public boolean possiblyStale() {
        return failure == Failure.UNCONFIRMED;
    }

    public Optional<Gap> gap() {
        return proof instanceof Gap gap ? Optional.of(gap) : Optional.empty();
    }
}
