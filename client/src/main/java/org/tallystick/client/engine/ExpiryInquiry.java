package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Finds out what became of a lane's slices when their ID has expired before they were acknowledged. "Expired" is an easy lie, and
 * a message that was sent again under a new ID on a liar's word could be logged twice. So only a certified checkpoint settles it.
 */
final class ExpiryInquiry implements Survey.Inquiry {
    /** Longer than clocks differ, and than a partition that has the ID's row takes to make the checkpoint. */
    static final long MARGIN_MILLIS = 2 * RowRemoval.GRACE_MILLIS;

    private static final long NEVER = Long.MAX_VALUE;

    private final Context context;
    private final Route route;
    private final Denials denials;
    private final Lane lane;
    private final PublisherId publisher;
    private boolean isAsking;
    private @Nullable FinalSequenceProof proof;
    private long finalSequence;

    /** Since when a quorum has been answering, with the ID expired by this client's clock too. */
    private long answeredSinceMicros = NEVER;

    ExpiryInquiry(Context context, Route route, Denials denials, Lane lane) {
        this.context = context;
        this.route = route;
        this.denials = denials;
        this.lane = lane;
        this.publisher = lane.publisher();
    }

    /** Call it at each refusal. The slices are sent again meanwhile, which is what fetches the receipts of those that are logged. */
    void ask() {
        if (!isAsking) {
            isAsking = true;
            proof = null;
            Survey.run(context, route, this, this::onAnswers);
        }
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.FinalSequenceQuery(id, publisher, lane.partition);
    }

    @Override
    public boolean accept(int member, ToClient answer) throws InvalidProofException {
        FinalSequenceProof shown = answer instanceof ToClient.FinalSequence last ? last.proof() : null;
        if (shown != null && proof == null) {
            InvalidProofException.check(
                    shown.checkpoint().partition() == lane.partition, "the proof is for another partition");
            finalSequence = context.verifier.verify(shown, publisher);
            proof = shown;
        }
        return answer instanceof ToClient.FinalSequence;
    }

    private void onAnswers(int answers) {
        boolean wasAnswered = answers >= context.quorum() && publisher.isExpiredAt(context.wallMillis);
        answeredSinceMicros = wasAnswered ? Math.min(answeredSinceMicros, context.now()) : NEVER;
        FinalSequenceProof found = proof;
        if (found == null) {
            finish();
            return;
        }
        // A revocation removes the row early, and the proof would then show a logged message as absent.
        long governanceHeight = found.checkpoint().batch().header().governanceHeight();
        denials.checkAt(governanceHeight, lane.partition, publisher, (denial, isKnown) -> {
            if (denial != null && isCurrent()) {
                lane.onForbidden(denial);
            } else if (isKnown && isCurrent()) {
                lane.onFinalSequence(finalSequence, found);
            }
            finish();
        });
    }

    private boolean isCurrent() {
        return lane.publisher().equals(publisher);
    }

    private void finish() {
        isAsking = false;
        if (isCurrent() && context.now() - answeredSinceMicros >= MARGIN_MILLIS * Agenda.MILLIS) {
            answeredSinceMicros = NEVER;
            lane.giveUp(
                    Outcomes.unknown(
                            "The publisher ID expired before the acknowledgement came, and no member can prove what became of it"));
        }
    }
}
