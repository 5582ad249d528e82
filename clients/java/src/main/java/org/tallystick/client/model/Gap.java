package org.tallystick.client.model;

import org.tallystick.ledger.proof.CertifiedCheckpoint;

/**
 * Messages that expired before the subscriber read them. It is proven, and reading goes on after it.
 *
 * @param fromOffset the first offset missed. After a start by time it is only a lower bound
 * @param resumeAt the trim point, or the first batch before it that a mirror holds
 * @param possiblyStale whether the checkpoint has a retired key's signature, and too few members answered to rule out a forgery
 */
public record Gap(long fromOffset, Position resumeAt, CertifiedCheckpoint proof, boolean possiblyStale) {
    public Gap(long fromOffset, Position resumeAt, CertifiedCheckpoint proof) {
        this(fromOffset, resumeAt, proof, false);
    }

    public Gap markedAsPossiblyStale() {
        return new Gap(fromOffset, resumeAt, proof, true);
    }

    public TopicPartition topicPartition() {
        return resumeAt.topicPartition();
    }

    /** The first offset that is still kept, by the members or by a mirror. */
    public long toOffset() {
        return resumeAt.nextOffset();
    }

    @Override
    public String toString() {
        return "Offsets " + fromOffset + " to " + (toOffset() - 1) + " of " + topicPartition()
                + " passed the topic's retention before they were read, as a certified checkpoint proves. Reading"
                + " goes on from offset " + toOffset() + "."
                + (possiblyStale ? " Too few members answered to confirm that." : "");
    }
}
