package org.tallystick.client.engine;

import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The newest head of one partition that any member asked has proved. */
final class ProvenHead implements Survey.Inquiry {
    private final Context context;
    private ChainHead head;
    private long recovery;

    ProvenHead(Context context, int partition) {
        this(context, ChainHead.genesis(context.roster.exchange(), partition));
    }

    /** Proofs of heads up to {@code known} are not worth checking. */
    ProvenHead(Context context, ChainHead known) {
        this.context = context;
        this.head = known;
    }

    ChainHead head() {
        return head;
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.HeadProofQuery(id, head.partition());
    }

    @Override
    public boolean accept(int member, ToClient answer) throws InvalidProofException {
        if (!(answer instanceof ToClient.HeadProof reply)) {
            return false;
        }
        CertifiedHeader proof = reply.proof();
        if (proof != null && proof.isLaterThan(recovery, head.height())) {
            InvalidProofException.check(
                    proof.header().partition() == head.partition(), "the proof is for another partition");
            context.verifier.verify(proof);
            head = ChainHead.at(proof.header());
            recovery = proof.recovery();
        }
        return true;
    }
}
