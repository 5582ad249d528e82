package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberListener;
import org.tallystick.ledger.evidence.EvidenceSet;
import org.tallystick.ledger.evidence.LeafVotes;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Turns a certified batch that contradicts the subscriber's own history into evidence. A subscriber keeps no certificates,
 * so it asks every member for theirs: each branch of a fork was attested by honest members, who still serve it.
 */
public final class ForkReporter {

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final MemberListener listener;
    private final EvidenceSet evidenceSet = new EvidenceSet();
    private long nextAtMicros = Long.MIN_VALUE;

    public ForkReporter(Scheduler scheduler, TrustedRoster trusted, MemberListener listener) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.listener = listener;
    }

    /** For a range that did not join on to what the subscriber knows at that height. Mostly it is a mere forgery. */
    void investigate(Route route, long height, CertifiedRange stranger) {
        if (height == 0 || scheduler.now() < nextAtMicros) {
            return;
        }
        try {
            trusted.verify(stranger);
        } catch (InvalidProofException forgery) {
            return;
        }
        nextAtMicros = scheduler.now() + SLOW_RETRY_MICROS;
        var seen = new ArrayList<>(List.of(LeafVotes.of(stranger)));
        QuorumQuery.run(
                route,
                id -> new ToNode.Fetch(id, stranger.partition(), height - 1, height, 1),
                (member, answer) -> {
                    if (answer instanceof ToClient.Fetched fetched && fetched.range() != null) {
                        LeafVotes theirs = LeafVotes.of(fetched.range());
                        seen.forEach(other -> trusted.evidenceBetween(route.group, other, theirs)
                                .ifPresent(found -> keep(route, found)));
                        seen.add(theirs);
                    }
                    return true;
                },
                trusted.members::size,
                answers -> {});
    }

    private void keep(Route route, ProvenOffence found) {
        if (evidenceSet.add(found)) {
            scheduler.later(() -> {
                listener.onEvidence(found);
                report(route, found, count -> {});
            });
        }
    }

    /** @param whenDone hears how many members have said that they took it */
    public void report(Route route, ProvenOffence found, IntConsumer whenDone) {
        QuorumQuery.run(
                route,
                id -> new ToNode.Accuse(id, found.evidence()),
                (member, answer) -> answer instanceof ToClient.EvidenceAccepted,
                trusted.members::size,
                whenDone);
    }
}
