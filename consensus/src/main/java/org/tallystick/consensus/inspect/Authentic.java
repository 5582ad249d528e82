package org.tallystick.consensus.inspect;

import org.tallystick.ledger.log.Submission;

/** A slice whose credential and signature are right. Only the {@link Inspector} makes one. */
public final class Authentic {
    private final Submission submission;

    Authentic(Submission submission) {
        this.submission = submission;
    }

    public Submission submission() {
        return submission;
    }
}
