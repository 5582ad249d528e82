package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;

/**
 * Raises the exchange's {@link FormatLevel} by one, for good. A node that does not know the new level stops, so it takes every
 * member's approval.
 *
 * @param isByQuorum whether a quorum is enough, so that one member cannot hold the others back for ever
 */
public record SetLevel(int target, boolean isByQuorum) implements Change {
    static final int TYPE = 31;

    public SetLevel {
        MalformedException.require(
                target >= FormatLevel.FIRST && target <= FormatLevel.MAX, "a level must be from 1 to 127");
    }

    @Override
    public String subject() {
        return "format level";
    }

    @Override
    public int level() {
        return FormatLevel.SECOND;
    }

    @Override
    public boolean needsAllMembers() {
        return !isByQuorum;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        int present = catalog.level();
        if (target != present + 1) {
            return ChangeEffect.impossible(
                    "the exchange is at level " + present + ", and can go only to level " + (present + 1));
        }
        String after = target + (isByQuorum ? ", even if that stops the nodes of members who have not approved" : "");
        return ChangeEffect.of(
                null, List.of(new Difference(subject(), String.valueOf(present), after)), () -> catalog.voteIn(target));
    }

    static SetLevel read(ByteReader in) {
        in.skip(1);
        return new SetLevel(in.u8(), in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(target).bool(isByQuorum);
    }
}
