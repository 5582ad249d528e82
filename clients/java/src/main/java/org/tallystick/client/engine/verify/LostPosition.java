package org.tallystick.client.engine.verify;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * Judges a position whose batch a recovery has given up. A position does not say whether that batch held messages. If it was only a
 * checkpoint, the kept log may hold all that was read (P6), and the batch in which its messages reach the position's offset shows that.
 */
public final class LostPosition {
    private final TrustedRoster trusted;
    private final Position position;
    private final KeptHead kept;
    private final long recovery;

    private LostPosition(TrustedRoster trusted, Position position, KeptHead kept) {
        this.trusted = trusted;
        this.position = position;
        this.kept = kept;
        recovery = LeaderSchedule.recoveryOf(position.view());
    }

    /** Null unless the position may lie at a checkpoint that a recovery has given up, and names no batch before that. */
    public static @Nullable LostPosition of(TrustedRoster trusted, Position position) {
        ChainHead batch = position.batch();
        KeptHead kept = trusted.keptOf(batch.partition());
        return kept != null
                        && position.beforeCheckpoints() == null
                        && position.nextOffset() == batch.nextOffset()
                        && batch.height() > 0
                        && kept.mayGiveUp(position.view(), batch.height(), batch.hash())
                ? new LostPosition(trusted, position, kept)
                : null;
    }

    /** For a position before which the log had no message. */
    public Position atGenesis() {
        return Position.after(
                position.topicPartition(), trusted.genesis(position.batch().partition()));
    }

    /** Whether the range begins with the kept log's batch of the last offset that was read. */
    public boolean isJudgedBy(VerifiedRange range) {
        return range.firstBatchHolds(position.nextOffset() - 1) && !trusted.mayBeLost(range.certificate());
    }

    /**
     * Returns the same place in the kept log. P2: all that a quorum votes for after it has certified a batch extends that batch, until the
     * next recovery. Without such a certificate the batch may be a lock that a later view abandoned, with as many other messages.
     *
     * @throws ClientException unless the position's messages are proven to be kept
     */
    public Position placeIn(VerifiedRange range) {
        ChainHead last = range.batches().get(0).head();
        if (last.nextOffset() != position.nextOffset() || !mayPrecedeIt(last, range.view())) {
            throw diverged();
        }
        if (LeaderSchedule.recoveryOf(range.view()) != recovery || range.view() > position.view()) {
            throw unverifiable();
        }
        return Position.after(position.topicPartition(), last, range.view());
    }

    /** Why reading ends if that batch has expired. */
    public ClientException expired() {
        return Cursor.trimmedInDoubt(position);
    }

    /** False also for a batch that was first logged after the loss. */
    private boolean mayPrecedeIt(ChainHead batch, long coveringView) {
        return batch.height() < position.batch().height()
                && LeaderSchedule.recoveryOf(kept.earliestViewOf(coveringView, batch.height())) <= recovery;
    }

    public ClientException diverged() {
        return Cursor.diverged(position);
    }

    private ClientException unverifiable() {
        return new ClientException(
                Failure.UNVERIFIABLE,
                "A recovery gave up the batch that is pinned at offset " + position.nextOffset() + " of "
                        + position.topicPartition()
                        + ". It has kept as many messages, but nothing proves any more that they are the same. Nothing after"
                        + " the position was read. See `tally recover list`. To miss nothing, start from an earlier position.",
                position);
    }
}
