package org.tallystick.serving;

import org.tallystick.ledger.proof.CertifiedCheckpoint;

/** What the stored log has after some height. */
sealed interface ReadResult {
    /** @param isFull a limit ended it, not the end of the log, so reading it again later would give the same */
    record Range(Delivery delivery, boolean isFull) implements ReadResult {}

    /** The next certificate covers a batch that was judged under decisions which the node lacked when the read began. */
    record Withheld(long governanceHeight) implements ReadResult {}

    /** The next batch is trimmed. */
    record Gone(CertifiedCheckpoint proof) implements ReadResult {}
}
