package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.tallystick.ledger.evidence.Case;
import org.tallystick.ledger.evidence.Dossier;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.Testimony;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Turns a certified batch that contradicts the subscriber's own history into evidence. A subscriber keeps no certificates,
 * so it asks every member for theirs: each branch of a fork was attested by honest members, who still serve it.
 */
final class Forks {
    private static final long PAUSE_MICROS = 2 * Agenda.SECONDS;

    private final Context context;
    private final Dossier dossier = new Dossier();
    private long nextAtMicros = Long.MIN_VALUE;

    Forks(Context context) {
        this.context = context;
    }

    /** For a range that did not join on to what the subscriber knows at that height. Mostly it is a mere forgery. */
    void investigate(Route route, long height, CertifiedRange stranger) {
        if (height == 0 || context.now() < nextAtMicros) {
            return;
        }
        try {
            context.verifier.verify(stranger);
        } catch (InvalidProofException forgery) {
            return;
        }
        nextAtMicros = context.now() + PAUSE_MICROS;
        var seen = new ArrayList<>(List.of(Testimony.of(stranger)));
        Survey.run(
                context,
                route,
                id -> new ToNode.Fetch(id, stranger.partition(), height - 1, height, 1),
                (member, answer) -> {
                    if (answer instanceof ToClient.Fetched fetched && fetched.range() != null) {
                        Testimony theirs = Testimony.of(fetched.range());
                        seen.forEach(other -> Evidence.between(context.verifier, route.group, other, theirs)
                                .ifPresent(found -> keep(route, found)));
                        seen.add(theirs);
                    }
                    return true;
                },
                context.members().size(),
                answers -> {});
    }

    private void keep(Route route, Case found) {
        if (dossier.add(found)) {
            context.agenda.later(() -> {
                context.options.listener().onEvidence(found);
                report(route, found, members -> {});
            });
        }
    }

    /** @param whenDone hears how many members have said that they took it */
    void report(Route route, Case found, IntConsumer whenDone) {
        Survey.run(
                context,
                route,
                id -> new ToNode.Accuse(id, found.evidence()),
                (member, answer) -> answer instanceof ToClient.Pong,
                context.members().size(),
                whenDone);
    }
}
