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
 * @param guestUntilMillis the time at which a guest expires, or {@link #NO_GUEST}
 */
public record AppId(int member, String name, PublicKeys keys, long guestUntilMillis) implements Encodable {
    public static final long NO_GUEST = 0;

    /** The name of the app that carries its member's votes. */
    public static final String COURIER = "authority";

    /** Added to the length of a guest's name. Below level 4 no name is that long, so earlier releases cannot even read a guest. */
    private static final int GUEST = 1 << 15;

    public AppId {
        Names.require(name);
        MalformedException.requireU64(guestUntilMillis);
        MalformedException.require(
                guestUntilMillis == NO_GUEST || !name.equals(COURIER),
                "the name 'authority' carries its member's votes, and cannot be a guest's");
    }

    /** One that is no guest. */
    public AppId(int member, String name, PublicKeys keys) {
        this(member, name, keys, NO_GUEST);
    }

    public boolean isGuest() {
        return guestUntilMillis != NO_GUEST;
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
        return 3
                + (lengthField < GUEST ? lengthField : lengthField - GUEST + Long.BYTES)
                + VerifyingKey.BYTES
                + AgreementKey.BYTES;
    }

    private int lengthField() {
        return isGuest() ? GUEST + name.length() : name.length();
    }

    public static AppId read(ByteReader in) {
        int member = in.u8();
        if (in.peekU16(0) < GUEST) {
            return new AppId(member, in.string(Names.MAX_LENGTH), PublicKeys.read(in));
        }
        var name = new String(in.raw(in.u16() - GUEST), StandardCharsets.US_ASCII);
        var guest = new AppId(member, name, PublicKeys.read(in), in.u64());
        MalformedException.require(guest.isGuest(), "a guest must expire");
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
    }
}
