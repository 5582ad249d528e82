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
    private boolean possiblyStale;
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

    /** What a client can say of a contradicted position while too few members answer to rule out a later recovery. */
    public static ClientException divergedWithoutAQuorum(Position position) {
        var error = new ClientException(
                Failure.DIVERGED,
                "The log of " + position.topicPartition()
                        + ", as far as the members within reach show it, does not hold"
                        + " the chain hash pinned at offset " + position.nextOffset() + ". Most likely a recovery gave"
                        + " those messages up, or the position is damaged. But too few members answered to rule out a later"
                        + " recovery that has brought them back. Nothing after it was read. Keep the position, and try it"
                        + " again once a quorum answers (see `tally status` and `tally recover list`).",
                position);
        error.possiblyStale = true;
        return error;
    }

    /** @param recordHashes of the slice that holds the number, verified like its proof */
    public static ClientException conflict(
            String message, SliceProof holder, List<Digest> recordHashes, RecordSealer sealer) {
        var error = new ClientException(Failure.SEQUENCE_CONFLICT, message, holder);
        error.recordHashes = List.copyOf(recordHashes);
        error.sealer = sealer;
        return error;
    }

    /** True if that is the failure, or is why the members have refused a message whose outcome is unknown. */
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

    /** For {@link Failure#DIVERGED}, the position that the log does not hold. */
    public Optional<Position> position() {
        return proof instanceof Position position ? Optional.of(position) : Optional.empty();
    }

    /** For {@link Failure#DIVERGED}, true if too few members answered to rule out a later recovery that has brought the position back. */
    public boolean possiblyStale() {
        return possiblyStale;
    }

    public Optional<Gap> gap() {
        return proof instanceof Gap gap ? Optional.of(gap) : Optional.empty();
    }
}
