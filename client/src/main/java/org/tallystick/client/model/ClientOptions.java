package org.tallystick.client.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;

/**
 * How a client picks members and checks them. Start from {@link #DEFAULT}.
 *
 * @param home the member to prefer; if null, the one that issued the credential
 * @param homeOnly never to talk to another member. Nothing then shows whether it withholds data, and its refusals stand
 * @param signatures checked signatures to share with other clients; if null, the client keeps its own
 * @param requestTimeout for finding a topic, creating one, and other questions
 */
public record ClientOptions(
        @Nullable Integer home,
        boolean homeOnly,
        @Nullable SignatureCache signatures,
        Duration requestTimeout,
        MemberListener listener) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(null, false, null, Duration.ofSeconds(30), MemberListener.NONE);

    /** Members sign one envelope for many partitions, so a hit comes within milliseconds of the miss, or never. */
    private static final int SIGNATURES_REMEMBERED = 256;

    public SignatureCache signaturesOrNew() {
        return signatures != null ? signatures : new SignatureCache(SIGNATURES_REMEMBERED);
    }

    public ClientOptions withHome(int member) {
        return new ClientOptions(member, homeOnly, signatures, requestTimeout, listener);
    }

    public ClientOptions withOnlyMember(int member) {
        return new ClientOptions(member, true, signatures, requestTimeout, listener);
    }

    public ClientOptions withSignatures(SignatureCache signatures) {
        return new ClientOptions(home, homeOnly, signatures, requestTimeout, listener);
    }

    public ClientOptions withRequestTimeout(Duration requestTimeout) {
        return new ClientOptions(home, homeOnly, signatures, requestTimeout, listener);
    }

    public ClientOptions withListener(MemberListener listener) {
        return new ClientOptions(home, homeOnly, signatures, requestTimeout, listener);
    }
}
