package org.tallystick.ledger.roster;

import java.util.stream.Stream;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * A node's signing key, and the first and last epoch in which the roster listed it.
 *
 * @param number picks the range of the counters that it signs. It is one more than that of the node's key before it, so other nodes'
 *     changes use up no range. A key that came in at level 1 has its first epoch
 */
public record KeyPeriod(VerifyingKey key, int from, int through, int number) {
    /** A counter has no room for further ranges. */
    public static final int LAST_NUMBER = 1023;

    static final int UNENDED = Integer.MAX_VALUE;

    /** For the key that a node was founded or chartered with. */
    static KeyPeriod first(VerifyingKey key) {
        return new KeyPeriod(key, 0, UNENDED, 0);
    }

    /** The placeholder that follows this key when its member leaves in that epoch, and then this key, ended. */
    Stream<KeyPeriod> vacatedIn(int epoch) {
        return Stream.of(
                new KeyPeriod(Member.NO_KEY, epoch, UNENDED, Math.min(number + 1, LAST_NUMBER)),
                new KeyPeriod(key, from, epoch - 1, number));
    }

    public boolean isCurrent() {
        return through == UNENDED;
    }
}
