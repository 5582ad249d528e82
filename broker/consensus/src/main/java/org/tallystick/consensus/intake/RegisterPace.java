package org.tallystick.consensus.intake;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Slows one member's busiest registers down as their room runs short. Each write stays for the topic's retention, so an app that had used
 * its room up could not save for weeks. Clients merge the writes that wait, so a slower pace takes fewer bytes and loses none.
 *
 * <p>It only ever delays a write for a second, and only at a home. A session's first write is not delayed, so no takeover is.
 */
final class RegisterPace {
    /**
     * Once the registers hold this many times the room that is left, they may write that much in one retention. So they level off there.
     * See journal/bugs/bug-stress-205.md.
     */
    private static final int HELD_PER_ROOM = 2;

    private record Writer(RowKey row, long session) {
        Writer(Slice slice) {
            this(slice.rowKey(), slice.session());
        }
    }

    private final Environment env;
    private final Catalog catalog;
    private final DiskShares shares;
    private final TokenBucket debt = TokenBucket.ofTime(0);

    /** Those that have written lately, the earliest first. */
    private final SequencedMap<Writer, Long> wroteAt = new LinkedHashMap<>();

    RegisterPace(Environment env, Catalog catalog, DiskShares shares) {
        this.env = env;
        this.catalog = catalog;
        this.shares = shares;
    }

    boolean admits(Slice slice) {
        if (debt.timeToFill(env.now()) <= Timings.RATE_BURST_MICROS) {
            return true;
        }
        forgetTheQuiet();
        return !wroteAt.containsKey(new Writer(slice));
    }

    /** Positions, offsets and gateways' claims all have app-wide IDs. */
    void onLogged(Slice slice) {
        if (!shares.holdsRegisters(slice) || !slice.publisher().isAppWide()) {
            return;
        }
        double bytesPerRetention = (double) HELD_PER_ROOM * Math.max(1, shares.registerRoomBytes(slice));
        if (shares.registerBytes(slice.member()) >= bytesPerRetention) {
            String lasting = TopicCreationRules.registersOf(catalog.roster().memberName(slice.member()));
            catalog.historyOf(slice.partition())
                    .map(TopicHistory::latest)
                    .filter(topic -> topic.name().equals(lasting))
                    .ifPresent(topic -> charge(slice, topic.retention().millis() * 1e3 / bytesPerRetention));
        }
    }

    private void charge(Slice slice, double microsPerByte) {
        double mostMicros = (double) (Timings.MAX_REGISTER_DEBT_MICROS - debt.timeToFill(env.now()));
        debt.spendExactly(env.now(), Math.min(mostMicros, slice.sizeBytes() * microsPerByte));
        forgetTheQuiet();
        wroteAt.putLast(new Writer(slice), env.now());
    }

    private void forgetTheQuiet() {
        while (!wroteAt.isEmpty() && env.since(wroteAt.firstEntry().getValue()) >= Timings.REGISTER_GAP_MICROS) {
            wroteAt.pollFirstEntry();
        }
    }
}
