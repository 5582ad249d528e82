package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;

/** Holds one app to less than {@link Limit#APP_RATE}. That is its member's own affair. */
public record SetAppRate(String member, String app, long bytesPerSecond) implements Change {
    static final int TYPE = 20;

    public SetAppRate {
        Names.require(member);
        Names.require(app);
        MalformedException.require(
                bytesPerSecond >= Limits.KIB && bytesPerSecond <= Retention.UNLIMITED,
                "a rate must be at least 1 KiB a second");
    }

    @Override
    public String subject() {
        return "rate of app " + member + "/" + app;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        AgreedLimits agreedLimits = catalog.rules();
        long after = Math.min(bytesPerSecond, agreedLimits.limit(Limit.APP_RATE, member));
        return catalog.withMembers(
                Stream.of(member),
                () -> ChangeEffect.of(
                        member,
                        List.of(new Difference(
                                subject(),
                                Limit.APP_RATE.describe(agreedLimits.rateOf(member, app)),
                                Limit.APP_RATE.describe(after))),
                        () -> agreedLimits.setRate(member, app, bytesPerSecond)));
    }

    static SetAppRate read(ByteReader in) {
        in.skip(1);
        return new SetAppRate(in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(member).string(app).i64(bytesPerSecond);
    }
}
