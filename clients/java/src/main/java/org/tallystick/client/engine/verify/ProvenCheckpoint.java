package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The newest checkpoint of one partition that any member asked has proved, and whether it extends a saved position. */
public final class ProvenCheckpoint implements Inquiry {
    private final TrustedRoster trusted;
    private final int partition;
    private final @Nullable Position saved;

    /** The last recovery that each counted answer names. */
    private final List<Integer> named = new ArrayList<>();

    private final List<CertifiedCheckpoint> proofs = new ArrayList<>();
    private final List<ExtensionProof> extensions = new ArrayList<>();
    private int contradictions;

    /** The {@link MemberSet#mask} of all who had a seat when any of those came. */
    private int possibleContradictors;

    public ProvenCheckpoint(TrustedRoster trusted, int partition, @Nullable Position saved) {
        this.trusted = trusted;
        this.partition = partition;
        this.saved = saved;
    }

    @Override
    public int dissenters() {
        int proven = trusted.recoveryFor(partition).number();
        return (int) named.stream().filter(number -> number > proven).count();
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.CheckpointQuery(
                id, partition, saved == null ? 0 : saved.batch().height());
    }

    /** The head at the checkpoint's own batch, or genesis. */
    public ChainHead head() {
        CertifiedCheckpoint newest = newest();
        return newest == null
                ? trusted.genesis(partition)
                : ChainHead.at(newest.batch().header());
    }

    /** That of the checkpoint's own batch, or 0 if there is none. */
    public int level() {
        CertifiedCheckpoint newest = newest();
        return newest == null ? 0 : newest.batch().header().level();
    }

    /** After the checkpoint's own batch. */
    public Position positionIn(TopicPartition name) {
        return after(name, head());
    }

    public Position trimPointIn(TopicPartition name) {
        return after(name, trimPoint());
    }

    private Position after(TopicPartition name, ChainHead covered) {
        CertifiedCheckpoint newest = newest();
        long view = newest == null ? 0 : newest.batch().view();
        KeptHead kept = trusted.keptOf(partition);
        return Position.after(name, covered, kept == null ? view : kept.earliestViewOf(view, covered.height()));
    }

    /** The number of the last recovery before the checkpoint was certified. */
    long recovery() {
        CertifiedCheckpoint newest = newest();
        return newest == null ? 0 : newest.batch().recovery();
    }

    private @Nullable CertifiedCheckpoint newest() {
        return proofs.stream()
                .filter(proof -> !trusted.mayBeLost(proof.batch().certificate()))
                .reduce((one, other) -> other.batch().isLaterThan(one.batch().recovery(), heightOf(one)) ? other : one)
                .orElse(null);
    }

    /** Of the batches between the trim point and the checkpoint. */
    public long keptBytes() {
        CertifiedCheckpoint newest = newest();
        return newest == null
                ? 0
                : newest.checkpoint().here().totalBytes()
                        - newest.checkpoint().start().totalBytes();
    }

    public ChainHead trimPoint() {
        CertifiedCheckpoint newest = newest();
        return newest == null ? head() : newest.checkpoint().start().head();
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        if (!(answer instanceof ToClient.LatestCheckpoint reply)) {
            return false;
        }
        named.add(reply.recovery());
        CertifiedCheckpoint proof = reply.proof();
        if (proof == null) {
            return true;
        }
        InvalidProofException.check(proof.partition() == partition, "the checkpoint is of another partition");
        trusted.verifier().verify(proof);
        proofs.add(proof);
        InclusionProof path = reply.path();
        if (saved != null && saved.batch().height() == 0) {
            if (saved.batch().equals(trusted.genesis(partition))) {
                extensions.add(new ExtensionProof(saved, proof, null));
            } else {
                onContradiction();
            }
        } else if (saved != null && path != null) {
            try {
                trusted.verifier()
                        .verifyExtends(
                                proof, saved.batch().height(), saved.batch().hash(), path);
                extensions.add(new ExtensionProof(saved, proof, path));
            } catch (InvalidProofException e) {
                // Either the path is false or the position is, so this alone convicts nobody.
                onContradiction();
            }
        }
        return true;
    }

    private static long heightOf(CertifiedCheckpoint proof) {
        return proof.batch().header().height();
    }

    /** Also if its topic is gone, and the name is now another's. */
    private void onContradiction() {
        contradictions++;
        possibleContradictors |= trusted.members.mask();
    }

    /** Members that have left since may have lied as well. */
    private boolean isContradicted() {
        int leavers = Integer.bitCount(possibleContradictors & ~trusted.members.mask());
        return contradictions - leavers > trusted.members.maxFaulty();
    }

    private boolean isLost(Position position) {
        KeptHead kept = trusted.keptOf(partition);
        ChainHead batch = position.batch();
        return batch.partition() != partition
                || (kept != null
                        && batch.height() > 0
                        && kept.givesUp(LeaderSchedule.recoveryOf(position.view()), batch.height(), batch.hash()));
    }

    /** Completes with the proof, or fails with the reason why the members' answers hold none. */
    public void conclude(
            Position position,
            int answers,
            Function<Position, CompletableFuture<Position>> withLastMessages,
            CompletableFuture<ExtensionProof> result) {
        long height = position.batch().height();
        String where = "offset " + position.nextOffset() + " of " + position.topicPartition();
        CertifiedCheckpoint newest = newest();
        ExtensionProof extension = extensions.stream()
                .filter(found -> !trusted.mayBeLost(found.checkpoint().batch().certificate()))
                .max(Comparator.comparingLong(found -> heightOf(found.checkpoint())))
                .orElse(null);
        if (extension != null) {
            withLastMessages
                    .apply(extension.positionAtCheckpoint())
                    .thenAccept(at -> result.complete(
                            new ExtensionProof(position, extension.checkpoint(), extension.path(), at)));
        } else if (isContradicted() || isLost(position)) {
            result.completeExceptionally(
                    answers >= trusted.members.quorum()
                            ? Cursor.diverged(position)
                            : ClientException.unconfirmed(position));
        } else if (newest != null && newest.checkpoint().start().height() >= height) {
            result.completeExceptionally(new ClientException(
                    Failure.POSITION_EXPIRED,
                    "The batch at " + where + " has passed the topic's retention, so no member can prove it any more."
                            + " Seeking to the position still works, and reports the gap."));
        } else if (answers >= trusted.members.quorum()
                && (newest == null || newest.checkpoint().here().height() < height)) {
            result.completeExceptionally(new ClientException(
                    Failure.NO_CHECKPOINT_YET, "No checkpoint covers " + where + " yet. One is due within a minute."));
        } else {
            result.completeExceptionally(new ClientException(
                    Failure.UNAVAILABLE,
                    "No member gave a proof for " + where + ". Check their status, then try again."));
        }
    }
}
