package org.tallystick.client.engine.publish;

import org.tallystick.client.engine.metadata.DenialChecker;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.ProvenAbsence;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.PublisherId;

/** Asks the members for a {@link ProvenAbsence} when a partition's slices are refused because their ID has expired. */
final class ExpiryResolver {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final DenialChecker denials;
    private final PublisherIds ids;
    private final Sequencer<PendingMessage> sequencer;
    private final PublisherId publisher;
    private boolean isAsking;

    /**
     * Since when a quorum has had a checkpoint after the expiry. If that brings neither proof nor receipt, they have been trimmed. A
     * member that still expects the checkpoint marks its answer, so no outage or halt counts, however long.
     */
    private long answeredSinceMicros = Scheduler.NEVER;

    ExpiryResolver(
            Scheduler scheduler,
            TrustedRoster trusted,
            Route route,
            DenialChecker denials,
            PublisherIds ids,
            Sequencer<PendingMessage> sequencer) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.denials = denials;
        this.ids = ids;
        this.sequencer = sequencer;
        this.publisher = sequencer.publisher();
    }

    /** False once the partition has moved on to another ID. */
    boolean isCurrent() {
        return sequencer.publisher().equals(publisher);
    }

    /** Call it at each refusal. The slices are sent again meanwhile, which is what fetches the receipts of those that are logged. */
    void ask() {
        if (!isAsking) {
            isAsking = true;
            var absence = new ProvenAbsence(trusted, publisher, sequencer.partition);
            QuorumQuery.run(route, absence, answers -> onAnswers(absence, answers));
        }
    }

    /** Call it at a refusal that this client's clock does not explain. The partition's own time may. */
    void askForTime() {
        if (!isAsking) {
            isAsking = true;
            var newest = new ProvenHead(trusted, sequencer.partition);
            QuorumQuery.run(route, newest, answers -> {
                if (answers >= route.members.quorum()) {
                    onTime(newest.head().timeMillis());
                    return;
                }
                // An app that may not read is shown no head, but it is shown a checkpoint that has expired its ID.
                var absence = new ProvenAbsence(trusted, publisher, sequencer.partition);
                QuorumQuery.run(
                        route, absence, any -> onTime(Math.max(newest.head().timeMillis(), absence.timeMillis())));
            });
        }
    }

    private void onTime(long certifiedMillis) {
        isAsking = false;
        ids.onCertifiedTime(sequencer.partition, certifiedMillis);
        if (isCurrent() && sequencer.pipelinedCount() > 0 && publisher.isExpiredAt(certifiedMillis)) {
            ask();
        }
    }

    private void onAnswers(ProvenAbsence absence, int answers) {
        boolean wasAnswered = answers >= route.members.quorum()
                && publisher.isExpiredAt(ids.timeIn(sequencer.partition, scheduler.wallMillis()));
        answeredSinceMicros = wasAnswered ? Math.min(answeredSinceMicros, scheduler.now()) : Scheduler.NEVER;
        if (!absence.isShown()) {
            // No checkpoint is made for an app that has lost its right.
            denials.check(sequencer.partition, Right.PUBLISH, publisher, sequencer, sequencer::onForbidden);
            finish();
            return;
        }
        denials.checkAt(route.group, absence.governanceHeight(), sequencer.partition, publisher, (denial, catalog) -> {
            if (denial != null && isCurrent()) {
                sequencer.onForbidden(denial);
            } else if (catalog != null) {
                sequencer.onAbsent(absence, catalog);
            } else {
                // The proof is there, and only the governance log is missing. That is an outage like any other.
                answeredSinceMicros = Scheduler.NEVER;
            }
            finish();
        });
    }

    private void finish() {
        isAsking = false;
        if (isCurrent() && scheduler.now() - answeredSinceMicros >= PublisherIds.MARGIN_MILLIS * Scheduler.MILLIS) {
            answeredSinceMicros = Scheduler.NEVER;
            sequencer.giveUpAsExpired(
                    ClientException.outcomeUnknown(
                            "The publisher ID expired before the acknowledgement came, and no member can prove any more what became of it"));
        }
    }
}
