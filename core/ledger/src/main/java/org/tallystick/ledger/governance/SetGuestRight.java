package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Names;

/** Gives the guests with one name a right that their member has, or takes it back. That is the member's own affair. */
public record SetGuestRight(String member, String app, String topic, Right right, boolean isGranted) implements Change {
    static final int TYPE = 40;

    public SetGuestRight {
        Names.require(member);
        Names.require(app);
        Names.require(topic);
    }

    @Override
    public int level() {
        return FormatLevel.FOURTH;
    }

    @Override
    public String subject() {
        return "right of guest " + member + "/" + app + " to " + right.verb() + " topic " + topic;
    }

    /** A grant can be taken back whatever has become of its topic. */
    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        GuestRights guests = catalog.guests();
        boolean wasGranted = guests.isGranted(member, app, topic, right);
        ChangeEffect effect = ChangeEffect.of(
                member,
                List.of(new Difference(subject(), wordFor(wasGranted), wordFor(isGranted))),
                () -> guests.set(this));
        if (!isGranted) {
            return wasGranted ? effect : ChangeEffect.impossible("no " + subject() + " is granted");
        }
        String whyVoid = whyVoidIn(catalog);
        String objection = whyVoid != null ? whyVoid : guests.objectionToRoomFor(this);
        return objection == null ? effect : ChangeEffect.impossible(objection);
    }

    /** Why this grant counts for nothing now, or null if it counts. Room matters only to a grant that is still to be made. */
    public @Nullable String whyVoidIn(Catalog catalog) {
        return catalog.withMembers(
                        Stream.of(member),
                        () -> catalog.withTopic(topic, found -> {
                            String objection = objectionIn(found, catalog);
                            return objection == null
                                    ? ChangeEffect.of(member, List.of(), () -> {})
                                    : ChangeEffect.impossible(objection);
                        }))
                .objection();
    }

    SetGuestRight takenBack() {
        return new SetGuestRight(member, app, topic, right, false);
    }

    private static String wordFor(boolean isGranted) {
        return isGranted ? "granted" : "none";
    }

    private @Nullable String objectionIn(Topic found, Catalog catalog) {
        if (app.equals(Courier.NAME) || catalog.revocations().heightOf(member, app, null) != Revocations.NEVER) {
            return "no guest of " + member + " can have the name '" + app + "', which is reserved or revoked";
        } else if (found.isEncrypted()) {
            return "the topic " + topic + " is encrypted, and a guest is handed no keys";
        } else if (TopicCreationRules.holdsRegisters(found)) {
            return "the topic " + topic + " holds apps' saved positions. A guest has topics of its own for those";
        } else if (!found.access().of(right).includesAnAppOf(member)) {
            return member + " may not " + right.verb() + " the topic " + topic + " itself";
        } else if (!catalog.guests().admitsGuestsOf(member, found, Long.MAX_VALUE)) {
            return "the topic " + topic + " belongs to " + found.owner()
                    + ", which has not allowed other members' guests there. It can, with `tally topic guests " + topic
                    + " --allow`";
        }
        return null;
    }

    static SetGuestRight read(ByteReader in) {
        in.skip(1);
        return new SetGuestRight(
                in.string(Names.MAX_LENGTH),
                in.string(Names.MAX_LENGTH),
                in.string(Names.MAX_LENGTH),
                in.oneOf(Right.values()),
                in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE)
                .string(member)
                .string(app)
                .string(topic)
                .u8(right.ordinal())
                .bool(isGranted);
    }
}
