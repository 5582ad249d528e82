package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The newest head of one partition that any member asked has proved, and that no recovery is known to have given up. */
public final class ProvenHead implements Inquiry {
    private final TrustedRoster trusted;
    private final ChainHead known;

    /** The last recovery that each counted answer names. */
    private final List<Integer> named = new ArrayList<>();

    private final List<CertifiedHeader> proofs = new ArrayList<>();

    public ProvenHead(TrustedRoster trusted, int partition) {
        this(trusted, trusted.genesis(partition));
    }

    /** Proofs of heads up to {@code known} are not worth checking. */
    ProvenHead(TrustedRoster trusted, ChainHead known) {
        this.trusted = trusted;
        this.known = known;
    }

    public ChainHead head() {
        CertifiedHeader newest = newest();
        return newest == null ? known : ChainHead.at(newest.header());
    }

    public Position positionIn(TopicPartition name) {
        CertifiedHeader newest = newest();
        return Position.after(name, head(), newest == null ? 0 : newest.view());
    }

    /** That of the head's batch, or 0 if no member has proved one. */
    public int level() {
        CertifiedHeader newest = newest();
        return newest == null ? 0 : newest.header().level();
    }

    public boolean isCheckpoint() {
        CertifiedHeader newest = newest();
        return newest != null && newest.header().recordCount() == 0;
    }

    /** The number of the last recovery before the head was certified. */
    long recovery() {
        CertifiedHeader newest = newest();
        return newest == null ? 0 : newest.recovery();
    }

    /** True if a recovery gave it up. Its offsets may since hold other messages. */
    public boolean disowns(VerifiedRange range) {
        return trusted.mayBeLost(range.certificate());
    }

    private @Nullable CertifiedHeader newest() {
        return proofs.stream()
                .filter(proof -> !trusted.mayBeLost(proof.certificate()))
                .reduce((one, other) ->
                        other.isLaterThan(one.recovery(), one.header().height()) ? other : one)
                .orElse(null);
    }

    @Override
    public int dissenters() {
        int proven = trusted.recoveryFor(known.partition()).number();
        return (int) named.stream().filter(number -> number > proven).count();
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.HeadProofQuery(id, known.partition());
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        if (!(answer instanceof ToClient.HeadProof reply)) {
            return false;
        }
        CertifiedHeader proof = reply.proof();
        // After a recovery a lower head is kept too, because later answers may show that the higher one is lost.
        if (proof != null
                && (reply.recovery() == 0
                        ? proof.isLaterThan(recovery(), head().height())
                        : proof.isLaterThan(0, known.height()))) {
            InvalidProofException.check(
                    proof.header().partition() == known.partition(), "the proof is for another partition");
            trusted.verifier().verify(proof);
            proofs.add(proof);
        }
        if (!reply.possiblyStale()) {
            named.add(reply.recovery());
        }
        return true;
    }
}
