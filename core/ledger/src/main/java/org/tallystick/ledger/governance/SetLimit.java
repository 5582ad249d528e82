package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;

/**
 * Changes an agreed limit. It always takes a quorum, and leaves existing topics as they are.
 *
 * @param member the one that it is for, or empty for all who have no value of their own
 */
public record SetLimit(Limit limit, String member, long value) implements Change {
    static final int TYPE = 19;

    public SetLimit {
        if (!member.isEmpty()) {
            Names.require(member);
        }
        MalformedException.require(value >= 0 && value <= Retention.UNLIMITED, "a limit is out of range");
        MalformedException.require(!limit.isRate() || value >= Limits.KIB, "a rate must be at least 1 KiB a second");
    }

    @Override
    public String subject() {
        return "limit " + limit.label() + (member.isEmpty() ? " for all members" : " of member " + member);
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withMembers(
                member.isEmpty() ? Stream.empty() : Stream.of(member),
                () -> ChangeEffect.of(
                        null,
                        List.of(new Difference(
                                subject(),
                                limit.describe(catalog.rules().limit(limit, member)),
                                limit.describe(value))),
                        () -> catalog.rules().set(limit, member, value)));
    }

    static SetLimit read(ByteReader in) {
        in.skip(1);
        return new SetLimit(in.oneOf(Limit.values()), in.string(Names.MAX_LENGTH), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(limit.ordinal()).string(member).i64(value);
    }
}
