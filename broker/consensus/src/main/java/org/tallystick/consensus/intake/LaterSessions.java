package org.tallystick.consensus.intake;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Lets a restarted publisher get a slice in. Its older process may always have the next number under way, so once a later session has lost
 * that race twice, every home turns the earlier ones away for a while. No leader is bound by that, so none can be blamed for it.
 *
 * <p>P6: a liar can keep such slices of a process that has died, and show them later. So an ID gives way for a twelfth of the time at most.
 */
final class LaterSessions {
    private static final int MAX_LOSERS_PER_MEMBER = 256;
    private static final int MAX_TURNS_PER_MEMBER = 64;

    /** A single loss is a compare-and-set that has failed. */
    private static final int LOSSES_FOR_A_TURN = 2;

    private record Row(int partition, RowKey key) {}

    private record Loser(long session, long sequence, int losses) {}

    private static final class Turn {
        final long session;
        final long since;

        /** The peers count the losses for themselves, and may find one of these slices not yet passed. */
        int showsLeft = LOSSES_FOR_A_TURN + 1;

        Turn(long session, long since) {
            this.session = session;
            this.since = since;
        }
    }

    private record OfMember(SequencedMap<Row, Loser> losers, Map<Row, Turn> turns) {}

    private final Environment env;
    private final List<OfMember> byIssuer;
    private long lastTurnEndsAt = Long.MIN_VALUE;

    LaterSessions(Environment env) {
        this.env = env;
        this.byIssuer = Stream.generate(() -> new OfMember(new LinkedHashMap<>(), new HashMap<>()))
                .limit(env.seat().size())
                .toList();
    }

    /** Takes a slice whose number is used up. Returns true if its home should show it to the other members. */
    boolean onPassed(Slice slice, long loggedSession) {
        if (slice.session() <= loggedSession || slice.header().previousSession() != loggedSession) {
            return false;
        }
        var row = new Row(slice.partition(), slice.rowKey());
        OfMember own = byIssuer.get(row.key.member());
        if (!hasLostAgain(own.losers, row, slice.header())) {
            return false;
        }
        own.turns.values().removeIf(turn -> env.since(turn.since) > Timings.RELAPSE_MICROS);
        if (!own.turns.containsKey(row) && own.turns.size() < MAX_TURNS_PER_MEMBER) {
            own.turns.put(row, new Turn(slice.session(), env.now()));
            lastTurnEndsAt = env.now() + Timings.GIVE_WAY_MICROS;
        }
        Turn turn = own.turns.get(row);
        return turn != null && turn.showsLeft-- > 0;
    }

    private static boolean hasLostAgain(SequencedMap<Row, Loser> losers, Row row, SliceHeader lost) {
        Loser last = losers.get(row);
        int losses = 1;
        if (last != null && last.session == lost.session()) {
            if (lost.firstSequence() <= last.sequence) {
                return false;
            }
            losses += last.losses;
        }
        losers.putLast(row, new Loser(lost.session(), lost.firstSequence(), losses));
        if (losers.size() > MAX_LOSERS_PER_MEMBER) {
            losers.pollFirstEntry();
        }
        return losses >= LOSSES_FOR_A_TURN;
    }

    /** Whether it is a later session's turn. */
    boolean mustGiveWay(Slice slice) {
        if (env.now() >= lastTurnEndsAt) {
            return false;
        }
        Turn turn = byIssuer.get(slice.rowKey().member()).turns.get(new Row(slice.partition(), slice.rowKey()));
        return turn != null && slice.session() < turn.session && env.since(turn.since) < Timings.GIVE_WAY_MICROS;
    }
}
