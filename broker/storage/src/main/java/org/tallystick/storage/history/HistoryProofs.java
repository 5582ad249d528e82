package org.tallystick.storage.history;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.state.LogBounds;
import org.tallystick.storage.state.StoreState;

/** Checkpoints, the state at the trim point, and paths in the history tree. All are worked out from blocks when asked. */
public final class HistoryProofs {
    private final BlockLocator blocks;
    private final StoreState storeState;

    private interface Attempt<T> {
        Optional<T> within(LogBounds bounds) throws BlockLocator.TrimmedException;
    }

    public HistoryProofs(BlockLocator blocks) {
        this.blocks = blocks;
        this.storeState = blocks.storeState;
    }

    public Optional<CertifiedCheckpoint> checkpoint(int partition) {
        return untilNotOvertaken(partition, this::checkpointIn);
    }

    public Optional<CertifiedCheckpoint> ownCheckpoint(int partition) {
        return untilNotOvertaken(partition, this::ownCheckpointIn);
    }

    public Optional<LogStart> logStart(int partition) {
        return untilNotOvertaken(partition, bounds -> {
            long start = bounds.start().height();
            if (start == 0 || !bounds.holds(start + 1)) {
                return Optional.empty();
            }
            BlockStart state = blocks.stateAfter(partition, start);
            return checkpointIn(bounds)
                    .map(trim -> new LogStart(
                            trim, state.history(), state.sequences().entries()));
        });
    }

    public Optional<SequenceTable> sequencesBefore(int partition, long height) {
        return untilNotOvertaken(
                partition,
                bounds -> bounds.holds(height)
                        ? Optional.of(blocks.stateAfter(partition, height - 1).sequences())
                        : Optional.empty());
    }

    public Optional<InclusionProof> proveHistory(int partition, long height, long size) {
        return untilNotOvertaken(partition, bounds -> {
            if (!bounds.holds(height) || size < height || size > bounds.head().height()) {
                return Optional.empty();
            }
            return Optional.of(
                    HistoryStretch.pathOf(height, size, at -> blocks.use(partition, at, HistoryProofs::stretchOf)));
        });
    }

    private static HistoryStretch stretchOf(Block block) throws IOException {
        return new HistoryStretch(
                block.start().history(),
                block.readAll().batches().stream()
                        .map(batch -> BatchHeader.read(new ByteReader(batch)).hash())
                        .toList());
    }

    private Optional<CertifiedCheckpoint> checkpointIn(LogBounds bounds) throws BlockLocator.TrimmedException {
        return bounds.peersCheckpoint() != null ? Optional.of(bounds.peersCheckpoint()) : ownCheckpointIn(bounds);
    }

    private Optional<CertifiedCheckpoint> ownCheckpointIn(LogBounds bounds) throws BlockLocator.TrimmedException {
        long height = bounds.checkpointHeight();
        if (!bounds.holds(height)) {
            return Optional.empty();
        }
        var nearest = new Block.Room(0, 0, height, true);
        return Optional.of(blocks.use(
                bounds.head().partition(),
                height,
                block -> CertifiedCheckpoint.of(
                        Objects.requireNonNull(block.read(height - 1, nearest)).decode(), 0)));
    }

    private <T> Optional<T> untilNotOvertaken(int partition, Attempt<T> attempt) {
        while (true) {
            try {
                return attempt.within(storeState.bounds(partition));
            } catch (BlockLocator.TrimmedException overtaken) {
                // The trim point has moved, so answer for the new one.
            } catch (MalformedException e) {
                throw BlockLocator.damaged(partition, storeState.startHeight(partition) + 1, e);
            }
        }
    }
}
