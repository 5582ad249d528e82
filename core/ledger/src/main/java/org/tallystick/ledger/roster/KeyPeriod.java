package org.tallystick.ledger.roster;

import org.tallystick.ledger.crypto.VerifyingKey;

/** A node's signing key, and the first and last epoch in which the roster listed it. */
public record KeyPeriod(VerifyingKey key, int from, int through) {
    static final int UNENDED = Integer.MAX_VALUE;

    public boolean isCurrent() {
        return through == UNENDED;
    }
}
