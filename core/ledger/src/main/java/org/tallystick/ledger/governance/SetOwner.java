package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.Names;

/**
 * Passes the topic of a former member to a present one. It always takes a quorum. The publishers and readers stay as they are, and the
 * keys of an encrypted topic stay its {@link Topic#creator}'s, since no secret may rest on a quorum.
 */
public record SetOwner(String topic, String owner) implements Change {
    static final int TYPE = 33;

    public SetOwner {
        Names.require(topic);
        Names.require(owner);
    }

    @Override
    public String subject() {
        return "the owner of topic " + topic;
    }

    @Override
    public int level() {
        return FormatLevel.FOURTH;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withMembers(
                Stream.of(owner),
                () -> catalog.withTopic(topic, found -> {
                    if (catalog.roster().memberNames().contains(found.owner())) {
                        return ChangeEffect.impossible("its owner " + found.owner()
                                + " is a member, and only a former member's topic can pass to another");
                    }
                    var differences = new ArrayList<>(List.of(new Difference(subject(), found.owner(), owner)));
                    endedGrants(catalog)
                            .forEach(ended -> differences.add(new Difference(ended.subject(), "void", "none")));
                    return ChangeEffect.of(null, differences, () -> {
                        endedGrants(catalog).forEach(catalog.guests()::set);
                        catalog.change(topic, latest -> latest.passedTo(owner));
                    });
                }));
    }

    /** A member's guests need no permission in its own topics, so these would count again once it has this one. */
    public List<SetGuestRight> voidGrantsOfTheHeir(Catalog catalog) {
        return catalog.guests().revivedByPassing(topic, owner);
    }

    private List<SetGuestRight> endedGrants(Catalog catalog) {
        return catalog.has(LevelRule.HEIRS_LOSE_VOID_GRANTS)
                ? voidGrantsOfTheHeir(catalog).stream()
                        .map(SetGuestRight::takenBack)
                        .toList()
                : List.of();
    }

    static SetOwner read(ByteReader in) {
        in.skip(1);
        return new SetOwner(in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).string(owner);
    }
}
