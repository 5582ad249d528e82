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
final class ExpiryResolver implements QuorumQuery.Inquiry {
    /** Longer than clocks differ, and than a partition that has the ID's row takes to make the checkpoint. */
    static final long MARGIN_MILLIS = 2 * RowRemoval.GRACE_MILLIS;

    private static final long NEVER = Long.MAX_VALUE;

    private final ClientContext clientContext;
    private final Route route;
    private final DenialChecker denialChecker;
    private final Sequencer sequencer;
    private final PublisherId publisher;
    private boolean isAsking;
    private @Nullable FinalSequenceProof proof;
    private long finalSequence;

    /** Since when a quorum has been answering, with the ID expired by this client's clock too. */
    private long answeredSinceMicros = NEVER;

    ExpiryResolver(ClientContext clientContext, Route route, DenialChecker denialChecker, Sequencer sequencer) {
        this.clientContext = clientContext;
        this.route = route;
        this.denialChecker = denialChecker;
        this.sequencer = sequencer;
        this.publisher = sequencer.publisher();
    }

    /** Call it at each refusal. The slices are sent again meanwhile, which is what fetches the receipts of those that are logged. */
    void ask() {
        if (!isAsking) {
            isAsking = true;
            proof = null;
            QuorumQuery.run(clientContext, route, this, this::onAnswers);
        }
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.FinalSequenceQuery(id, publisher, sequencer.partition);
    }

    @Override
    public boolean accept(int member, ToClient answer) throws InvalidProofException {
        FinalSequenceProof shown = answer instanceof ToClient.FinalSequence last ? last.proof() : null;
        if (shown != null && proof == null) {
            InvalidProofException.check(
                    shown.checkpoint().partition() == sequencer.partition, "the proof is for another partition");
            finalSequence = clientContext.verifier.verify(shown, publisher);
            proof = shown;
        }
        return answer instanceof ToClient.FinalSequence;
    }

    private void onAnswers(int answers) {
        boolean wasAnswered = answers >= clientContext.quorum() && publisher.isExpiredAt(clientContext.wallMillis);
        answeredSinceMicros = wasAnswered ? Math.min(answeredSinceMicros, clientContext.now()) : NEVER;
        FinalSequenceProof found = proof;
        if (found == null) {
            finish();
            return;
        }
        // A revocation removes the row early, and the proof would then show a logged message as absent.
        long governanceHeight = found.checkpoint().batch().header().governanceHeight();
        denialChecker.checkAt(governanceHeight, sequencer.partition, publisher, (denial, isKnown) -> {
            if (denial != null && isCurrent()) {
                sequencer.onForbidden(denial);
            } else if (isKnown && isCurrent()) {
                sequencer.onFinalSequence(finalSequence, found);
            }
            finish();
        });
    }

    private boolean isCurrent() {
        return sequencer.publisher().equals(publisher);
    }

    private void finish() {
        isAsking = false;
        if (isCurrent() && clientContext.now() - answeredSinceMicros >= MARGIN_MILLIS * Scheduler.MILLIS) {
            answeredSinceMicros = NEVER;
            sequencer.giveUp(
                    SendResults.unknown(
                            "The publisher ID expired before the acknowledgement came, and no member can prove what became of it"));
        }
    }
}
