package org.tallystick.gateway.wire;

import java.util.stream.Stream;

/** What a gateway tells the others of its cluster about its contact with the exchange, in one byte. */
public enum GatewayStanding {
    /** A quorum confirms its claim to some app. */
    SERVING('S'),
    /** It holds no claim, so it does not know whether it reaches the exchange. */
    IDLE('I'),
    /** It holds claims, and no quorum confirms any of them. Or it has long tried in vain to reach its first member. */
    CUT_OFF('C');

    final byte code;

    GatewayStanding(char code) {
        this.code = (byte) code;
    }

    public static GatewayStanding of(int code) {
        return Stream.of(values()).filter(one -> one.code == code).findFirst().orElse(IDLE);
    }
}
