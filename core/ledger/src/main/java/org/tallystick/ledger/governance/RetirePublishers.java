package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.Names;

/**
 * Ends named publisher IDs for good, so that partitions can forget them. For one app, that is its member's own affair. For
 * every app it takes a quorum, since it also binds whoever holds the seat next.
 *
 * @param app a name, or {@link #EVERY_APP}
 */
public record RetirePublishers(String member, String app, long firstInstance, long lastInstance) implements Change {
    public static final String EVERY_APP = "*";

    static final int TYPE = 24;

    public RetirePublishers {
        Names.require(member);
        if (!app.equals(EVERY_APP)) {
            Names.require(app);
        }
        MalformedException.require(
                0 <= firstInstance && firstInstance <= lastInstance && lastInstance < PublisherId.INSTANCES,
                "instances go from 0 to 2^62 - 1, and the first must not be above the last");
    }

    @Override
    public String subject() {
        return "named publisher IDs " + firstInstance + " to " + lastInstance + " of "
                + (app.equals(EVERY_APP) ? "every app of " + member : "app " + member + "/" + app);
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withMembers(
                Stream.of(member),
                () -> ChangeEffect.of(
                        app.equals(EVERY_APP) ? null : member,
                        List.of(new Difference(subject(), "as they are", "retired for ever")),
                        () -> catalog.retire(this)));
    }

    static RetirePublishers read(ByteReader in) {
        in.skip(1);
        return new RetirePublishers(in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(member).string(app).i64(firstInstance).i64(lastInstance);
    }
}
