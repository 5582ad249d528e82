package org.tallystick.client.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.ProofCache;

/**
 * How a client picks members. Start from {@link #DEFAULT}.
 *
 * @param home the member to prefer; if null, the one that issued the credential
 * @param homeOnly never to talk to another member. Nothing then shows whether it withholds data, and its refusals stand
 * @param proofs checked proofs to share with other clients; if null, the client keeps its own
 * @param requestTimeout for finding a topic, creating one, and other questions
 */
public record ClientOptions(
        @Nullable Integer home,
        boolean homeOnly,
        @Nullable ProofCache proofs,

        Duration requestTimeout,
        MemberListener listener) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(null, false, null, Duration.ofSeconds(30), MemberListener.NONE);

    /** Members sign one envelope for many partitions, so a hit comes within milliseconds of the miss, or never. */
    private static final int SIGNATURES_REMEMBERED = 256;

    public ProofCache proofsOrNew() {
        return proofs != null ? proofs : new ProofCache(SIGNATURES_REMEMBERED);
    }

    public ClientOptions withHome(int member) {
        return new ClientOptions(member, homeOnly, proofs, requestTimeout, listener);
    }

    /**
     * Off by default. It shows what one member serves, and needs no other within reach. It is off because that member
     * can then withhold data unnoticed, its refusals stand, and nothing takes over when it fails. Turn it on to examine
     * one member, or where no other can be reached. The gain was not measured, and no journal entry is about this
     * switch. journal/bugs/bug-new-client-7.md names one wait that it spares.
     */
    public ClientOptions withOnlyMember(int member) {
        return new ClientOptions(member, true, proofs, requestTimeout, listener);
    }

    /**
     * Off by default. Clients that share a cache check each signature once between them, and no check's outcome
     * changes. It is off because only the application knows which clients share a process. Turn it on where many do.
     * With 17,200 clients, a message and its four deliveries cost 126 to 215 microseconds of CPU with it, and 1,776
     * without. Those runs were at different rates, 30,000 to 50,000 a second against 5,000, so the gain was not
     * measured by itself. See journal/cheap-clients.md.
     */
    public ClientOptions withProofs(ProofCache proofs) {
        return new ClientOptions(home, homeOnly, proofs, requestTimeout, listener);
    }

    public ClientOptions withRequestTimeout(Duration requestTimeout) {
        return new ClientOptions(home, homeOnly, proofs, requestTimeout, listener);
    }

    public ClientOptions withListener(MemberListener listener) {
        return new ClientOptions(home, homeOnly, proofs, requestTimeout, listener);
    }
}
