package org.tallystick.consensus.inspect;

import org.tallystick.ledger.log.Submission;

/** A slice that this node knows to come from its publisher. Only the {@link Inspector} makes one. */
public final class Authentic {
    private final Submission submission;
    private final boolean isSigned;

    Authentic(Submission submission, boolean isSigned) {
        this.submission = submission;
        this.isSigned = isSigned;
    }

    public Submission submission() {
        return submission;
    }

    /** True if the signature was checked, so that every honest member will accept it. A tag convinces this node alone. */
    public boolean isSigned() {
        return isSigned;
    }
}
