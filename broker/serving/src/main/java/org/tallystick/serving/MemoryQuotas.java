package org.tallystick.serving;

import java.util.HashMap;
import java.util.Map;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Seat;

/**
 * Shares out the memory for what connections want to hear of: their subscriptions and their publisher IDs (P9). A member's apps
 * may hold thousands of connections, so the limits for one connection would allow gigabytes. One credential gets a quarter of its
 * member's share. Thread-safe.
 */
final class MemoryQuotas {
    static final int SUBSCRIPTION_BYTES = 128;
    /** For each partition in a question that waits for the replica. */
    static final int ASKED_PARTITION_BYTES = 32;
    /** With the longest name. */
    static final int PUBLISHER_ID_BYTES = Limits.KIB;

    private static final long OWN_MEMBER_BYTES = 256L * Limits.MIB;
    private static final int CREDENTIALS_PER_SHARE = 4;

    private final int ownMember;
    private final long[] byMember;
    /** By text, which a hash table bears even if a liar makes it collide. */
    private final Map<String, Long> byCredential = new HashMap<>();

    MemoryQuotas(Seat seat) {
        ownMember = seat.member();
        byMember = new long[seat.size()];
    }

    /** One connection's access to its credential's share. */
    final class Account {
        private final int member;
        private final String credential;
        private final long memberLimit;

        private Account(AppId app) {
            member = app.member();
            credential = member + " " + app.keys().signing();
            memberLimit = member == ownMember ? OWN_MEMBER_BYTES : OWN_MEMBER_BYTES / AdmissionController.GUEST_DIVISOR;
        }

        boolean tryTake(long bytes) {
            synchronized (MemoryQuotas.this) {
                boolean hasRoom = byMember[member] + bytes <= memberLimit
                        && byCredential.getOrDefault(credential, 0L) + bytes <= memberLimit / CREDENTIALS_PER_SHARE;
                if (hasRoom) {
                    add(bytes);
                }
                return hasRoom;
            }
        }

        void release(long bytes) {
            synchronized (MemoryQuotas.this) {
                add(-bytes);
            }
        }

        private void add(long bytes) {
            byMember[member] += bytes;
            byCredential.merge(credential, bytes, (before, more) -> before + more == 0 ? null : before + more);
        }
    }

    Account accountOf(AppId app) {
        return new Account(app);
    }
}
