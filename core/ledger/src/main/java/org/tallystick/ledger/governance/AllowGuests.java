package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Names;

/**
 * Says whether other members than its owner may pass their rights in a topic on to their guests. That is the owner's own affair, except that
 * it narrows no access alone outside its namespace.
 */
public record AllowGuests(String topic, boolean areAllowed) implements Change {
    static final int TYPE = 41;

    public AllowGuests {
        Names.require(topic);
    }

    @Override
    public int level() {
        return FormatLevel.FOURTH;
    }

    @Override
    public String subject() {
        return "other members' guests in topic " + topic;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        GuestRights guests = catalog.guests();
        return catalog.withTopic(
                topic,
                found -> found.isEncrypted()
                        ? ChangeEffect.impossible("the topic " + topic + " is encrypted, and a guest is handed no keys")
                        : ChangeEffect.of(
                                areAllowed || !found.isCommon() ? found.owner() : null,
                                List.of(new Difference(
                                        subject(),
                                        wordFor(guests.areAllowedIn(topic, Long.MAX_VALUE)),
                                        wordFor(areAllowed))),
                                () -> guests.set(this)));
    }

    private static String wordFor(boolean areAllowed) {
        return areAllowed ? "allowed" : "forbidden";
    }

    static AllowGuests read(ByteReader in) {
        in.skip(1);
        return new AllowGuests(in.string(Names.MAX_LENGTH), in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).bool(areAllowed);
    }
}
