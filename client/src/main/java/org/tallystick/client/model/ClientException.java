package org.tallystick.client.model;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.SliceProof;

/** Any failure that the client reports. A future fails with it as the cause. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;
    private final transient @Nullable SliceProof evidence;

    public ClientException(Failure failure, String message) {
        this(failure, message, null);
    }

    public ClientException(Failure failure, String message, @Nullable SliceProof evidence) {
        super(message);
        this.failure = failure;
        this.evidence = evidence;
    }

    public Failure failure() {
        return failure;
    }

    /** For a conflict or a fencing, the verified slice that the log holds instead. */
    public Optional<SliceProof> evidence() {
        return Optional.ofNullable(evidence);
    }
}
