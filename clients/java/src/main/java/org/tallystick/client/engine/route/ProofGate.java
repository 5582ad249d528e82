package org.tallystick.client.engine.route;

import java.util.ArrayDeque;
import org.tallystick.client.engine.verify.RetiredKeys;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/**
 * Everything that a link receives passes here, in order. A proof that rests on {@link RetiredKeys} waits for a {@link RosterCheck}, and
 * only then is verified, under the roster that the check has brought (P2, P10).
 *
 * <p>If no quorum answers, a subscription goes on, marked as unconfirmed (P5). The answer to a question has no such mark, and loses
 * its proof. The governance log does not wait here: a later batch with keys in use proves all before it, so its reader runs the
 * check only if none comes.
 */
final class ProofGate {
    /** Well above a subscriber's window and its stripes together. */
    private static final int MAX_HELD_BYTES = 96 * Limits.MIB;

    /** What a small message is taken to cost in memory beyond its bytes. */
    private static final int OVERHEAD_BYTES = 256;

    private record Held(ToClient message, int bytes) {}

    private final RetiredKeys retiredKeys;
    private final Route route;
    private final Link link;
    private final ArrayDeque<Held> held = new ArrayDeque<>(0);
    private long heldBytes;
    private boolean isChecking;

    ProofGate(RetiredKeys retiredKeys, Route route, Link link) {
        this.retiredKeys = retiredKeys;
        this.route = route;
        this.link = link;
    }

    void offer(ToClient message) {
        if (held.isEmpty() && passAtOnce(message)) {
            return;
        }
        int bytes = OVERHEAD_BYTES
                + (message instanceof ToClient.Deliver deliver ? deliver.range().sizeBytes() : message.encode().length);
        held.add(new Held(message, bytes));
        heldBytes += bytes;
        if (heldBytes > MAX_HELD_BYTES) {
            held.clear();
            link.fail(Reason.SLOW, "it sent more than can wait for a quorum to confirm the roster");
        } else {
            check();
        }
    }

    /** During an outage a subscription does not wait for each check to fail. */
    private boolean passAtOnce(ToClient message) {
        if (!needsAQuorum(message)) {
            link.handle(message, false);
        } else if (!link.answersAQuestion(message) && route.rosterCheck.hasFailedLately()) {
            check();
            link.handle(message, true);
        } else {
            return false;
        }
        return true;
    }

    private boolean needsAQuorum(ToClient message) {
        return retiredKeys.vouchFor(message, route.group)
                && !(message instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == Catalog.GOVERNANCE_PARTITION);
    }

    private void check() {
        if (!isChecking) {
            isChecking = true;
            int covered = held.size();
            route.rosterCheck.run(isCurrent -> release(covered, isCurrent));
        }
    }

    private void release(int covered, boolean isCurrent) {
        for (int i = 0; !held.isEmpty() && !link.isClosed(); i++) {
            ToClient message = held.element().message;
            if (i < covered) {
                boolean isUnconfirmed = !isCurrent && needsAQuorum(message);
                link.handle(
                        isUnconfirmed && link.answersAQuestion(message) ? withoutProof(message) : message,
                        isUnconfirmed);
            } else if (!passAtOnce(message)) {
                break;
            }
            heldBytes -= held.remove().bytes;
        }
        isChecking = false;
        if (!held.isEmpty() && !link.isClosed()) {
            check();
        }
    }

    /** A subscriber that is shown no head and no checkpoint starts from the beginning, and hears of any gap from its subscription. */
    private static ToClient withoutProof(ToClient answer) {
        if (answer instanceof ToClient.HeadProof head) {
            return new ToClient.HeadProof(head.id(), head.partition(), null, head.recovery(), true);
        } else if (answer instanceof ToClient.LatestCheckpoint latest) {
            return new ToClient.LatestCheckpoint(latest.id(), latest.partition(), null, null, latest.recovery());
        }
        return new ToClient.Failed(((ToClient.Answer) answer).id(), 0, QueryError.UNAVAILABLE);
    }
}
