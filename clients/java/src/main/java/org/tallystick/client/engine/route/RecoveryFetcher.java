package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Has a member that names an unknown recovery show the authorities' signatures. All routes of a client share one. */
final class RecoveryFetcher {
    private record Fetch(int group, Link link, Scheduler.Alarm ask, List<Runnable> waiting) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Map<Link, Fetch> fetches = new LinkedHashMap<>(0);

    RecoveryFetcher(Scheduler scheduler, TrustedRoster trusted) {
        this.scheduler = scheduler;
        this.trusted = trusted;
    }

    boolean owesProof(int group, Link link) {
        return link.recovery()
                > Math.max(link.recoveryShown, trusted.recoveryOf(group).number());
    }

    /** Calls back once any member has proved that recovery, or this one has failed to. */
    void fetch(int group, Link link, Runnable then) {
        Fetch fetch = fetches.get(link);
        if (fetch == null) {
            fetch = new Fetch(group, link, scheduler.alarm(() -> ask(group, link)), new ArrayList<>());
            // A proof lists every partition, so those who were asked before get a head start.
            fetch.ask.setIn(QUIET_MICROS
                    * fetches.values().stream()
                            .filter(other -> other.group == group)
                            .count());
            fetches.put(link, fetch);
        }
        fetch.waiting.add(then);
    }

    private void ask(int group, Link link) {
        int named = link.recovery();
        link.ask(ToNode.RecoveryQuery::new, answer -> {
            SignedRecovery proof = answer instanceof ToClient.RecoveryProof shown ? shown.proof() : null;
            link.forbidsRecoveryProof =
                    answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN;
            if (proof != null) {
                link.recoveryShown = named;
                trusted.learnRecovery(group, link.member, proof);
            }
            for (Fetch fetch : List.copyOf(fetches.values())) {
                if (fetch.link.equals(link) || !owesProof(fetch.group, fetch.link)) {
                    fetches.remove(fetch.link);
                    fetch.ask.cancel();
                    fetch.waiting.forEach(scheduler::later);
                }
            }
        });
    }
}
