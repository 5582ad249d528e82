package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Names;

/** Says which of a member's apps may create topics for it. That is its own affair. */
public record SetCreators(String member, AppSet apps) implements Change {
    static final int TYPE = 21;

    public SetCreators {
        Names.require(member);
        MalformedException.require(
                apps.isWithin(AppSet.of(member)), "only a member's own apps can create topics for it");
    }

    @Override
    public String subject() {
        return "apps that create topics for " + member;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withMembers(
                Stream.of(member),
                () -> ChangeEffect.of(
                        member,
                        List.of(new Difference(
                                subject(), catalog.rules().creatorsOf(member).toString(), apps.toString())),
                        () -> catalog.rules().setCreators(member, apps)));
    }

    static SetCreators read(ByteReader in) {
        in.skip(1);
        return new SetCreators(in.string(Names.MAX_LENGTH), AppSet.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(member).put(apps);
    }
}
