package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.roster.Names;

/** Says who has one right to a topic. Within its own namespace a member may narrow that alone. */
public record SetAccess(String topic, Right right, AppSet apps) implements Change {
    static final int TYPE = 17;

    public SetAccess {
        Names.require(topic);
    }

    @Override
    public String subject() {
        return right.holders() + " of topic " + topic;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withMembers(
                apps.members(),
                () -> catalog.withTopic(topic, found -> {
                    if (right == Right.READ && found.isEncrypted()) {
                        return ChangeEffect.impossible("the topic is encrypted, so only " + found.creator()
                                + " can change its readers, with `tally topic readers`");
                    }
                    AppSet before = found.access().of(right);
                    return ChangeEffect.of(
                            !found.isCommon() && apps.isWithin(before) ? found.owner() : null,
                            List.of(new Difference(subject(), before.toString(), apps.toString())),
                            () -> catalog.change(
                                    topic, latest -> latest.with(latest.access().with(right, apps))));
                }));
    }

    static SetAccess read(ByteReader in) {
        in.skip(1);
        return new SetAccess(in.string(Names.MAX_LENGTH), in.oneOf(Right.values()), AppSet.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).u8(right.ordinal()).put(apps);
    }
}
