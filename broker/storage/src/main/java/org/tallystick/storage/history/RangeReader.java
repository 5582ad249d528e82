package org.tallystick.storage.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.CertifiedBatch;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.SoundStart;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.state.LogBounds;

/** Puts ranges together from blocks. Only the methods that salvage, and {@link #soundStart}, return anything that fails a checksum. */
public final class RangeReader {
    private final BlockLocator blocks;

    public RangeReader(BlockLocator blocks) {
        this.blocks = blocks;
    }

    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        try {
            return gather(partition, afterHeight, Long.MAX_VALUE, softLimitBytes)
                    .map(RawRange::decode);
        } catch (MalformedException e) {
            throw BlockLocator.damaged(partition, afterHeight + 1, e);
        }
    }

    /** The rest of a damaged block, if its hashes lead to its certificate. The caller must check that certificate's signatures. */
    public Optional<CertifiedRange> salvage(int partition, long afterHeight) {
        return salvage(partition, afterHeight, RawRange::decode);
    }

    /** The same rest, whatever its certificate is. The caller must find another that proves it. */
    public List<Batch> salvageBatches(int partition, long afterHeight) {
        return salvage(partition, afterHeight, RawRange::decodeBatches).orElse(List.of());
    }

    /** The batches before a block's damage, if its headers lead to its certificate. The caller must check that too. */
    public Optional<SoundStart> soundStart(int partition, long afterHeight) {
        return salvage(partition, afterHeight, RawRange::decodeSoundStart);
    }

    private <T> Optional<T> salvage(int partition, long afterHeight, Function<RawRange, T> decode) {
        try {
            for (Block block : blocks.holding(partition, afterHeight + 1, BlockLocator.MAX_COPIES)) {
                try {
                    return Optional.of(decode.apply(block.salvage(afterHeight)));
                } catch (MalformedException e) {
                    // The damage lies in that rest. There may be another copy.
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            throw BlockLocator.damaged(partition, afterHeight + 1, e);
        }
    }

    public Optional<CertifiedBatch> readBatch(int partition, long height) {
        try {
            return gather(partition, height - 1, height, 1).map(RawRange::decodeFirst);
        } catch (MalformedException e) {
            throw BlockLocator.damaged(partition, height, e);
        }
    }

    public Optional<EncodedRange> readEncoded(int partition, long afterHeight, long untilHeight, int softLimitBytes) {
        return gather(partition, afterHeight, untilHeight, softLimitBytes)
                .map(raw -> new EncodedRange(raw.batches(), raw.certificate()));
    }

    public Optional<BatchLocation> locate(int partition, long height) {
        try {
            return blocks.storeState.bounds(partition).holds(height)
                    ? blocks.use(partition, height, block -> block.locate(height))
                    : Optional.empty();
        } catch (BlockLocator.TrimmedException e) {
            return Optional.empty();
        }
    }

    Optional<RawRange> gather(int partition, long afterHeight, long untilHeight, int softLimitBytes) {
        LogBounds bounds = blocks.storeState.bounds(partition);
        var batches = new ArrayList<ByteBuffer>();
        long bytesLeft = Math.min(softLimitBytes, Limits.MAX_RANGE_BYTES);
        RawRange last = null;
        Queue<Block> ahead = fetch(bounds, afterHeight, untilHeight, bytesLeft);
        for (long reached = afterHeight; bounds.holds(reached + 1); reached = afterHeight + batches.size()) {
            var room = new Block.Room(bytesLeft, Limits.MAX_RANGE_BATCHES - batches.size(), untilHeight, last == null);
            RawRange next = last == null || (reached < untilHeight && room.holds(BatchHeader.BYTES, 1))
                    ? rangeFrom(partition, reached, room, ahead)
                    : null;
            if (next == null) {
                break;
            }
            batches.addAll(next.batches());
            bytesLeft -= next.batchBytes();
            last = next;
        }
        return last == null ? Optional.empty() : Optional.of(new RawRange(batches, last.certificate()));
    }

    /** It looks twice as far as this range can go, so that the next one is on its way from the disk as well. */
    private Queue<Block> fetch(LogBounds bounds, long afterHeight, long untilHeight, long bytes) {
        var ahead = new ArrayDeque<Block>();
        int partition = bounds.head().partition();
        if (bounds.holds(afterHeight + 1)
                && !blocks.isKnownToBeCold(partition, afterHeight + 1)
                && blocks.storeState
                        .recentBlockHolding(partition, afterHeight + 1)
                        .isEmpty()) {
            long toHeight = Math.min(untilHeight, afterHeight + 2 * Limits.MAX_RANGE_BATCHES);
            try {
                ahead.addAll(blocks.archive.fetch(
                        partition,
                        afterHeight + 1,
                        toHeight,
                        2 * bytes,
                        bounds.skippedTo(),
                        bounds.head().height()));
            } catch (IOException e) {
                // Looking up each block by itself reports it.
            }
        }
        return ahead;
    }

    private @Nullable RawRange rangeFrom(int partition, long afterHeight, Block.Room room, Queue<Block> ahead) {
        Block likely = ahead.poll();
        try {
            if (likely != null) {
                return likely.read(afterHeight, room);
            }
        } catch (IOException | MalformedException e) {
            // It may have been moved, or there may be another copy.
            ahead.clear();
        }
        try {
            return blocks.use(partition, afterHeight + 1, block -> Optional.ofNullable(block.read(afterHeight, room)))
                    .orElse(null);
        } catch (BlockLocator.TrimmedException e) {
            return null;
        } catch (DamagedHistoryException e) {
            if (room.needsSome()) {
                throw e;
            }
            // What came before is good. The reader hears of the damage when it asks for more.
            return null;
        }
    }
}
