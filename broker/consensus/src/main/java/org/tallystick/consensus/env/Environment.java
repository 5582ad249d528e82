package org.tallystick.consensus.env;

import org.tallystick.ledger.roster.Seat;

/**
 * What the node gives a replica. It holds no state of the protocol.
 *
 * @param boot a random number, new at each start
 */
public record Environment(Seat seat, long boot, Tuning tuning, Clock clock, Effects effects) {
    public int self() {
        return seat.member();
    }

    public long now() {
        return clock.now();
    }

    public long since(long time) {
        return clock.since(time);
    }

    public long wallMillis() {
        return clock.wallMillis();
    }
}
