package org.tallystick.config;

import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Names;

/**
 * Where a mirror listens, and the app as which it must prove itself. Its word never counts, so that only keeps others from learning what is read.
 */
public record MirrorAddress(Address address, String member, String app) {
    public MirrorAddress {
        Names.require(member);
        Names.require(app);
    }

    /** @param text such as {@code customs/mirror@mirror-1.example.org:7500} */
    public static MirrorAddress parse(String text) {
        int slash = text.indexOf('/');
        int at = text.indexOf('@');
        MalformedException.require(0 < slash && slash < at, "a mirror is named as MEMBER/APP@HOST:PORT");
        return new MirrorAddress(
                Address.parse(text.substring(at + 1)), text.substring(0, slash), text.substring(slash + 1, at));
    }

    @Override
    public String toString() {
        return member + "/" + app + "@" + address;
    }
}
