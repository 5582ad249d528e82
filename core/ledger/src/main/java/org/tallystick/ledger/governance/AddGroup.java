package org.tallystick.ledger.governance;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;

/** A record of the governance log that adds the next group. Any app may submit it: the members' consent is in the charter. */
public record AddGroup(Charter charter) implements Encodable {
    static final int TYPE = 2;

    static boolean isTypeOf(byte[] record) {
        return record.length > 0 && record[0] == TYPE;
    }

    /** Why the group must not be added now, whoever has signed, or null. The log goes by this from level 3 on, and clients always. */
    public @Nullable String objectionIn(Catalog catalog) {
        if (charter.reusesAKeyOf(catalog.roster())) {
            return "one of its keys is already in the roster, or has been retired. Make and sign another charter";
        }
        // A liar's proposal gains it nothing, since a group takes every member's consent.
        Roster roster = catalog.roster();
        return catalog.decisions()
                .pendingChanges()
                .filter(change -> change.replacesAMemberOf(roster) || change.addsASeatTo(roster))
                .findFirst()
                .map(change -> (change.addsASeatTo(roster)
                                ? "a seat for " + change.holder().name()
                                        + " has been proposed, which would have no node there"
                                : "the replacement of " + roster.memberName(change.member())
                                        + " has been proposed, and would leave it its node there")
                        + ". Enact that first, or reject it")
                .orElse(null);
    }

    public static AddGroup read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        return new AddGroup(Charter.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(charter);
    }
}
