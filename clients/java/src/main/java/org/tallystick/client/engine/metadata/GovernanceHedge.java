package org.tallystick.client.engine.metadata;

import java.util.BitSet;
import java.util.List;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Fetches the governance log from the other members, so that the one in use can neither hide it nor trickle it (P5, P6).
 *
 * <p>Once in each patience the next member is asked for what follows. It is asked on for as long as it brings batches that the
 * reader lacks. So a member in use that is merely busy costs one wasted range in each patience.
 */
final class GovernanceHedge {
    private static final int RANGE_BYTES = 128 * Limits.KIB;

    private final Route route;
    private final GovernanceReader reader;
    private final Scheduler.Alarm next;
    private final BitSet asked = new BitSet();
    private int turn;

    GovernanceHedge(Scheduler scheduler, Route route, GovernanceReader reader) {
        this.route = route;
        this.reader = reader;
        this.next = scheduler.alarm(this::askNext);
        this.turn = route.members.home();
    }

    void start() {
        if (!next.isSet()) {
            next.setIn(route.delay.patienceMicros());
        }
    }

    void stop() {
        next.cancel();
    }

    private void askNext() {
        List<Integer> members = route.members.all();
        for (int i = 0; i < members.size() && route.reader() != null; i++) {
            turn = (turn + 1) % members.size();
            int member = members.get(turn);
            if (!asked.get(member) && !route.uses(route.linkTo(member))) {
                fetch(route.linkTo(member));
                return;
            }
        }
    }

    private void fetch(Link link) {
        long height = reader.height();
        asked.set(link.member);
        link.askPastTheGate(
                id -> new ToNode.Fetch(id, Catalog.GOVERNANCE_PARTITION, height, Long.MAX_VALUE >>> 2, RANGE_BYTES),
                answer -> {
                    asked.clear(link.member);
                    // The reader may have forgotten the log meanwhile.
                    if (answer == null || !reader.isWaiting() || reader.height() < height) {
                        return;
                    }
                    CertifiedRange range = answer instanceof ToClient.Fetched fetched ? fetched.range() : null;
                    if (range == null) {
                        reader.onNothingMore();
                        return;
                    }
                    InvalidProofException.check(
                            range.partition() == Catalog.GOVERNANCE_PARTITION
                                    && range.first().height() == height + 1,
                            "the batches do not start where they were asked to");
                    if (reader.onFetched(link, range) && !route.uses(link)) {
                        fetch(link);
                    }
                });
    }
}
