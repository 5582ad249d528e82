package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.tallystick.ledger.evidence.Evidence;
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
final class ForkReporter {
    private static final long PAUSE_MICROS = 2 * Scheduler.SECONDS;

    private final ClientContext clientContext;
    private final EvidenceSet evidenceSet = new EvidenceSet();
    private long nextAtMicros = Long.MIN_VALUE;

    ForkReporter(ClientContext clientContext) {
        this.clientContext = clientContext;
    }

    /** For a range that did not join on to what the subscriber knows at that height. Mostly it is a mere forgery. */
    void investigate(Route route, long height, CertifiedRange stranger) {
        if (height == 0 || clientContext.now() < nextAtMicros) {
            return;
        }
        try {
            clientContext.verifier.verify(stranger);
        } catch (InvalidProofException forgery) {
            return;
        }
        nextAtMicros = clientContext.now() + PAUSE_MICROS;
        var seen = new ArrayList<>(List.of(LeafVotes.of(stranger)));
        QuorumQuery.run(
                clientContext,
                route,
                id -> new ToNode.Fetch(id, stranger.partition(), height - 1, height, 1),
                (member, answer) -> {
                    if (answer instanceof ToClient.Fetched fetched && fetched.range() != null) {
                        LeafVotes theirs = LeafVotes.of(fetched.range());
                        seen.forEach(other -> Evidence.between(clientContext.verifier, route.group, other, theirs)
                                .ifPresent(found -> keep(route, found)));
                        seen.add(theirs);
                    }
                    return true;
                },
                clientContext.members().size(),
                answers -> {});
    }

    private void keep(Route route, ProvenOffence found) {
        if (evidenceSet.add(found)) {
            clientContext.scheduler.later(() -> {
                clientContext.options.listener().onEvidence(found);
                report(route, found, members -> {});
            });
        }
    }

    /** @param whenDone hears how many members have said that they took it */
    void report(Route route, ProvenOffence found, IntConsumer whenDone) {
        QuorumQuery.run(
                clientContext,
                route,
                id -> new ToNode.Accuse(id, found.evidence()),
                (member, answer) -> answer instanceof ToClient.Pong,
                clientContext.members().size(),
                whenDone);
    }
}
