package org.tallystick.serving;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.tallystick.ledger.wire.ToClient;

/**
 * The clients of failed members choose their next node by chance, so the busiest may meet at one. A shard that then cannot keep up asks
 * a few of them to move on, and serves them until they have. See journal/slow-lines-and-bare-quorums.md.
 */
final class GuestShedding {
    static final long PERIOD_MICROS = NodeDurations.UPKEEP_MICROS;
    static final long LATE_MICROS = 3 * NodeDurations.TURN_MICROS;

    /** Every shard is behind for a while after a failover. */
    static final int SETTLING_PERIODS = 2;

    /** In an overload no other node would do better, so guests are not passed round for ever. */
    static final int MAX_ROUNDS = 4;

    /** A round sheds about this part of the shard's deliveries and acknowledgements. */
    private static final int ROUND_DIVISOR = 10;

    private final int self;
    private final Collection<Session> sessions;
    private long periodEndMicros;
    private int periods;
    private int rounds;
    private int turns;
    private int lateTurns;

    /** Make one for each shard and outage. Use it only on the shard's thread. */
    GuestShedding(int self, Collection<Session> sessions, long nowMicros) {
        this.self = self;
        this.sessions = sessions;
        periodEndMicros = nowMicros + PERIOD_MICROS;
    }

    void onTurn(long postedAtMicros, long nowMicros) {
        turns++;
        lateTurns += nowMicros - postedAtMicros > LATE_MICROS ? 1 : 0;
        if (nowMicros < periodEndMicros || rounds == MAX_ROUNDS) {
            return;
        }
        if (++periods > SETTLING_PERIODS && 2 * lateTurns > turns) {
            rounds++;
            shedTheBusiest();
        }
        sessions.forEach(session -> session.gatheredCount = 0);
        periodEndMicros = nowMicros + PERIOD_MICROS;
        turns = 0;
        lateTurns = 0;
    }

    private void shedTheBusiest() {
        long left = Math.ceilDiv(
                sessions.stream().mapToLong(session -> session.gatheredCount).sum(), ROUND_DIVISOR);
        List<Session> guests = sessions.stream()
                .filter(session -> session.app.member() != self && session.gatheredCount > 0)
                .sorted(Comparator.comparingLong(session -> -session.gatheredCount))
                .toList();
        for (int i = 0; i < guests.size() && left > 0; i++) {
            left -= guests.get(i).gatheredCount;
            guests.get(i).send(new ToClient.Leaving());
        }
    }
}
