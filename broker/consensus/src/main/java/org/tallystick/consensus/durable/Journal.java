package org.tallystick.consensus.durable;

import java.util.List;

/** The replica's disk. */
public interface Journal {
    /**
     * Returns once the records will survive a power cut. A crash before then keeps all of them or none. A failure
     * throws, and the node must stop: a failed sync is never retried.
     */
    void appendAndSync(List<JournalRecord> records);
}
