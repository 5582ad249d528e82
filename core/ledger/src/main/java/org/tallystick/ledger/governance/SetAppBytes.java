package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;

/**
 * Holds one app to a part of its member's {@link Limit#RETAINED_BYTES}. That is its member's own affair.
 *
 * @param app or {@link #EACH_APP}
 */
public record SetAppBytes(String member, String app, long bytes) implements Change {
    /** Stands for each of the member's apps that has no cap of its own. */
    public static final String EACH_APP = "*";

    static final int TYPE = 28;

    public SetAppBytes {
        Names.require(member);
        if (!app.equals(EACH_APP)) {
            Names.require(app);
        }
        MalformedException.require(bytes >= Limits.MIB && bytes <= Retention.UNLIMITED, "a cap must be at least 1 MiB");
    }

    @Override
    public int level() {
        return FormatLevel.SECOND;
    }

    @Override
    public String subject() {
        return "retained bytes of app " + member + "/" + app;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        AgreedLimits limits = catalog.rules();
        var difference = new Difference(
                subject(),
                Limit.RETAINED_BYTES.describe(limits.bytesOf(member, app)),
                Limit.RETAINED_BYTES.describe(bytes));
        return catalog.withMembers(
                Stream.of(member),
                () -> ChangeEffect.of(member, List.of(difference), () -> limits.setBytes(member, app, bytes)));
    }

    static SetAppBytes read(ByteReader in) {
        in.skip(1);
        return new SetAppBytes(in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(member).string(app).i64(bytes);
    }
}
