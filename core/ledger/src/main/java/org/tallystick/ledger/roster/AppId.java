package org.tallystick.ledger.roster;

import java.nio.charset.StandardCharsets;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * An application of one member. Both of its keys are part of its identity, so not even its own member can speak for it:
 * a credential with another key names another app.
 *
 * <p>A <b>guest</b> is an outsider's app. No list of apps covers it, so it has only what its member has granted it. Its expiry is part of its
 * identity too, so its credential and each of its slices are signed with it, and neither can pass for a full app's.
 *
 * <p>A guest's <b>renewal</b> has the keys of an earlier credential, and also states the expiry of the first one. Its publishers go on
 * with that credential's sequence numbers (P4).
 *
 * @param guestUntilMillis the time at which a guest expires, or {@link #NO_GUEST}
 * @param firstUntilMillis the same as {@code guestUntilMillis}, unless this is a renewal
 */
public record AppId(int member, String name, PublicKeys keys, long guestUntilMillis, long firstUntilMillis)
        implements Encodable {
    public static final long NO_GUEST = 0;

    /** The name of the app that carries its member's votes. */
    public static final String COURIER = "authority";

    /** Added to the length of a guest's name. Below level 4 no name is that long, so earlier releases cannot even read a guest. */
    private static final int GUEST = 1 << 15;

    /** Added too for a renewal, which no release before level 5 can read. */
    private static final int RENEWAL = 1 << 14;

    public AppId {
        Names.require(name);
        MalformedException.requireU64(guestUntilMillis);
        MalformedException.require(
                guestUntilMillis == NO_GUEST || !name.equals(COURIER),
                "the name 'authority' carries its member's votes, and cannot be a guest's");
        MalformedException.requireU64(firstUntilMillis);
        MalformedException.require(
                (guestUntilMillis == NO_GUEST) == (firstUntilMillis == NO_GUEST), "only a guest can renew a guest");
    }

    /** One that is no renewal. */
    public AppId(int member, String name, PublicKeys keys, long guestUntilMillis) {
        this(member, name, keys, guestUntilMillis, guestUntilMillis);
    }

    /** One that is no guest. */
    public AppId(int member, String name, PublicKeys keys) {
        this(member, name, keys, NO_GUEST);
    }

    public boolean isGuest() {
        return guestUntilMillis != NO_GUEST;
    }

    public boolean isRenewal() {
        return firstUntilMillis != guestUntilMillis;
    }

    /** The app of the first credential, which is this one unless it is a renewal. */
    public AppId first() {
        return isRenewal() ? new AppId(member, name, keys, firstUntilMillis) : this;
    }

    /** Only a guest ever has. */
    public boolean hasExpiredBy(long timeMillis) {
        return isGuest() && timeMillis >= guestUntilMillis;
    }

    public int sizeBytes() {
        return sizeBytes(lengthField());
    }

    /** Of the app that comes next. */
    public static int peekSizeBytes(ByteReader in) {
        return sizeBytes(in.peekU16(1));
    }

    private static int sizeBytes(int lengthField) {
        int expiries = Integer.bitCount(lengthField & (GUEST | RENEWAL));
        return 3 + lengthField % RENEWAL + expiries * Long.BYTES + VerifyingKey.BYTES + AgreementKey.BYTES;
    }

    private int lengthField() {
        return name.length() + (isGuest() ? GUEST : 0) + (isRenewal() ? RENEWAL : 0);
    }

    public static AppId read(ByteReader in) {
        int member = in.u8();
        if (in.peekU16(0) < GUEST) {
            return new AppId(member, in.string(Names.MAX_LENGTH), PublicKeys.read(in));
        }
        int lengthField = in.u16();
        boolean isRenewal = (lengthField & RENEWAL) != 0;
        var name = new String(in.raw(lengthField % RENEWAL), StandardCharsets.US_ASCII);
        PublicKeys keys = PublicKeys.read(in);
        long untilMillis = in.u64();
        var guest = new AppId(member, name, keys, untilMillis, isRenewal ? in.u64() : untilMillis);
        MalformedException.require(guest.isGuest(), "a guest must expire");
        MalformedException.require(guest.isRenewal() == isRenewal, "a renewal must have another expiry");
        return guest;
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member)
                .u16(lengthField())
                .raw(name.getBytes(StandardCharsets.US_ASCII))
                .put(keys);
        if (isGuest()) {
            out.i64(guestUntilMillis);
        }
        if (isRenewal()) {
            out.i64(firstUntilMillis);
        }
    }
}
